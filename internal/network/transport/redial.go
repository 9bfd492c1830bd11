package transport

import (
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// DialTimeout is the time after which a Connector gives up on a silent address.
	DialTimeout = 2 * time.Second
	// MaxFailureDelay is the time after which a channel without progress causes Handler.HandleChannelFailure.
	MaxFailureDelay = max(stallTimeout, DialTimeout+handshakeTimeout)
	minBackoff      = 5 * time.Millisecond
	maxBackoff      = 80 * time.Millisecond
	// idleDialCount is the number of consecutive dials with no Send in between
	// after which a link stops dialing and forgets that they failed.
	idleDialCount = 25
)

// dialState belongs to the loop of its link.
type dialState struct {
	isDialing bool
	// backoff is the wait after the next failure. No dial starts while backoffTimer is set.
	backoff      time.Duration
	backoffTimer executor.Timer
}

// startDial dials unless a dial or a backoff is in progress, or the link is idle.
func (l *link) startDial() {
	described := l.peer.description.Load()
	if l.isDialing || l.backoffTimer.IsSet() || described == nil || !l.mesh.isRunning.Load() {
		return
	}
	l.isDialing = l.countDial()
	if !l.isDialing {
		return
	}
	local := &l.mesh.local
	offer := Hello{ClusterID: local.ClusterID, Source: local.ID, Destination: l.peer.id, Channel: l.channel}
	l.mesh.connector.Dial(&described.Node, offer, func(err error) {
		l.owner.loop.Post(func() { l.handleDialFailure(err) })
	})
}

// countDial reports whether the link may dial. If not, its next message is accepted and starts a dial.
func (l *link) countDial() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.remainingDialCount == 0 {
		l.isRefusing = false
		return false
	}
	l.remainingDialCount--
	return true
}

func (l *link) handleDialFailure(err error) {
	l.isDialing = false
	// The peer's own dial may have succeeded in the meantime.
	if l.current == nil {
		wasRefusing := l.setRefusing(true)
		l.handleFailure("cannot connect to peer", err)
		l.reportChannelFailure(wasRefusing)
	}
}

// reportChannelFailure follows a failed dial or a stall. A reset is no failure of the channel: an idle connection
// may reveal one long after a partition, and the next dial succeeds.
func (l *link) reportChannelFailure(isPersistent bool) {
	if l.channel != channelLiveness && l.mesh.isRunning.Load() {
		l.mesh.handler.HandleChannelFailure(l.peer.id, l.channel, isPersistent)
	}
}

// handleFailure follows a failed dial, and the end of the current connection.
func (l *link) handleFailure(warning string, err error) {
	l.closeConnections()
	if !l.mesh.isRunning.Load() {
		return
	}
	if l.channel == channelLiveness {
		l.mesh.handler.HandleDisconnect(l.peer.id)
	}
	l.logWarning(warning, "error", err)
	l.backoffTimer.Reset(l.backoff)
	l.backoff = min(max(2*l.backoff, minBackoff), maxBackoff)
}

// setRefusing is safe for concurrent use.
func (l *link) setRefusing(isRefusing bool) (wasRefusing bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wasRefusing = l.isRefusing
	l.isRefusing = isRefusing
	return wasRefusing
}

// resetBackoff accepts messages again, and ends the wait before the next dial. It is safe for concurrent use.
func (l *link) resetBackoff() {
	wasRefusing := l.setRefusing(false)
	if wasRefusing {
		l.owner.loop.Post(func() { l.backoffTimer.Reset(0) })
	}
}

// probeConnection writes an empty frame. A new liveness connection may mean that the peer's machine has
// restarted without closing the others. Only a write reveals that, and a message that did so would be lost.
func (l *link) probeConnection() {
	if l.current != nil {
		l.current.window.isReceiptDue = true
		l.scheduleFlush()
	}
}
