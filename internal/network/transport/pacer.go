package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxUnpacedPeerCount is the number of regional peers of a node in a region of three.
	maxUnpacedPeerCount = 2
	// The interval between rounds limits a node to 4,000 frames/s, for up to 24 peers.
	intervalPerPeer = 250 * time.Microsecond
	// A longer interval adds little to the round trip to another region.
	intervalPerRemotePeer = time.Millisecond
	maxRoundInterval      = 6 * time.Millisecond
	// Pacing starts once it would have saved minSavedFrameCount frames within loadWindow.
	loadWindow         = 4 * time.Millisecond
	minSavedFrameCount = 8
	// pacingBackoff follows pacing that ended at once. A sequential client has a high frame
	// rate too, but deferring its frames only delays it.
	pacingBackoff = 50 * time.Millisecond
)

// FramePacer is a Network that writes its frames in rounds while many peers are busy.
type FramePacer interface {
	// SetMinRoundInterval lengthens the rounds within the region to interval, or to their upper bound if that is
	// less. It does not start rounds.
	SetMinRoundInterval(interval time.Duration)
}

// SetMinRoundInterval implements FramePacer.
func (t *TCP) SetMinRoundInterval(interval time.Duration) {
	t.regionalPacer.minInterval.Store(int64(interval))
}

// pacer bounds the rate of frames on the control connections within this node's region, or on the
// client connections to other regions.
// A frame costs far more than a message in it, and the same traffic spread over more peers
// makes more and smaller frames. So while many peers are busy, their frames are deferred, and
// written in rounds whose interval grows with the number of peers (journal/forwarding.md).
//
// The mutex of a sender is locked before that of its pacer.
type pacer struct {
	intervalPerPeer time.Duration
	minInterval     atomic.Int64

	mutex    sync.Mutex
	isPacing bool
	deferred []*sender
	// The remaining fields describe the load window while isPacing is false. It starts in
	// the future during a backoff.
	windowStartAt         time.Time
	peerCount, frameCount int
}

// deferFrame reports whether a later round writes the frame of s. Otherwise the caller does.
func (p *pacer) deferFrame(s *sender) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isPacing && p.recordFrame(s, time.Now()) {
		interval := p.getRoundInterval(p.peerCount)
		p.isPacing = s.network.startGoroutine(func() { p.runRounds(interval) })
	}
	if p.isPacing {
		p.deferred = append(p.deferred, s)
	}
	return p.isPacing
}

// recordFrame counts a frame of s, and reports whether pacing must start.
func (p *pacer) recordFrame(s *sender, now time.Time) bool {
	if now.Before(p.windowStartAt) {
		return false
	}
	if now.Sub(p.windowStartAt) >= loadWindow {
		p.windowStartAt, p.peerCount, p.frameCount = now, 0, 0
	}
	if !s.countedWindowStartAt.Equal(p.windowStartAt) {
		s.countedWindowStartAt = p.windowStartAt
		p.peerCount++
	}
	p.frameCount++
	return p.peerCount > maxUnpacedPeerCount && p.frameCount-p.peerCount >= minSavedFrameCount
}

func (p *pacer) getRoundInterval(peerCount int) time.Duration {
	interval := max(time.Duration(peerCount)*p.intervalPerPeer, time.Duration(p.minInterval.Load()))
	return min(interval, maxRoundInterval)
}

// runRounds writes the deferred frames until a round has few of them.
func (p *pacer) runRounds(interval time.Duration) {
	var senders []*sender
	startAt := time.Now()
	for isPacing, backoff := true, pacingBackoff; isPacing; backoff = 0 {
		time.Sleep(interval - time.Since(startAt))
		startAt = time.Now()
		p.mutex.Lock()
		senders, p.deferred = p.deferred, senders[:0]
		isPacing = len(senders) > maxUnpacedPeerCount
		p.isPacing, p.windowStartAt, p.peerCount, p.frameCount = isPacing, startAt.Add(backoff), 0, 0
		p.mutex.Unlock()
		for _, s := range senders {
			s.writeDeferredFrame()
		}
		interval = p.getRoundInterval(len(senders))
	}
}
