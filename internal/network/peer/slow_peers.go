package peer

import (
	"container/list"
	"errors"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
)

const (
	// slowCallDuration is below the 2 s after which the Go client repeats a request, so that its second attempt gets another peer.
	slowCallDuration = 1500 * time.Millisecond
	// slowRoundTrip allows a request two calls within slowCallDuration. It far exceeds the round trips between regions.
	slowRoundTrip = slowCallDuration / 2
	// A call that times out sooner than minSlowTimeout after one round trip shows only a short deadline of its caller.
	minSlowTimeout = 100 * time.Millisecond
	// slowPeerDuration is how long a peer stays slow after a slow call.
	slowPeerDuration = 10 * time.Second
)

// Monitor is the part of Endpoint that reports on pings.
type Monitor interface {
	IsLive(node directory.NodeID) bool
	GetRoundTrip(node directory.NodeID) time.Duration
}

// HasSlowRoundTrip reports whether node is live, although its pongs arrive too late for the attempt of a client.
func HasSlowRoundTrip(monitor Monitor, node directory.NodeID) bool {
	// IsLive also keeps the pings going, without which the round trip would never be measured again.
	return monitor.GetRoundTrip(node) > slowRoundTrip && monitor.IsLive(node)
}

// SlowPeers finds the live nodes that answer one kind of call slowly. A client gives up before such a call times
// out, so without a record that outlasts its request, each of its retries would select the same node.
// It is safe for concurrent use.
type SlowPeers struct {
	monitor Monitor
	clock   clock.Clock

	mutex  sync.Mutex
	byNode map[directory.NodeID]*trackedCalls
}

type trackedCalls struct {
	// startTimes holds the elapsed time of each running call without a wait, oldest first.
	startTimes list.List
	slowUntil  time.Duration
}

// NewSlowPeers returns a SlowPeers without any tracked call.
func NewSlowPeers(monitor Monitor, elapsedClock clock.Clock) *SlowPeers {
	return &SlowPeers{monitor: monitor, clock: elapsedClock, byNode: map[directory.NodeID]*trackedCalls{}}
}

// TrackCall must precede a call to node, whose handler may wait for an event for up to maxWait.
// finishCall takes the error of Endpoint.Call.
func (s *SlowPeers) TrackCall(node directory.NodeID, maxWait time.Duration) (finishCall func(error)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	calls := s.byNode[node]
	if calls == nil {
		calls = new(trackedCalls)
		s.byNode[node] = calls
	}
	startedAt := s.clock.GetElapsed()
	var element *list.Element
	if maxWait == 0 {
		element = calls.startTimes.PushBack(startedAt)
	}
	return func(err error) {
		now := s.clock.GetElapsed()
		delay := now - startedAt - maxWait
		// The deadline of a caller can end a call before slowCallDuration.
		hasTimedOut := errors.Is(err, ErrNoResponse) && delay > minSlowTimeout+s.monitor.GetRoundTrip(node) && s.monitor.IsLive(node)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if element != nil {
			calls.startTimes.Remove(element)
		}
		if delay > slowCallDuration || hasTimedOut {
			calls.slowUntil = now + slowPeerDuration
		}
	}
}

// MarkSlow has the effect of a slow call to node. It must follow a TrackCall for node.
func (s *SlowPeers) MarkSlow(node directory.NodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.byNode[node].slowUntil = s.clock.GetElapsed() + slowPeerDuration
}

// IsSlow reports whether a call should prefer another node to node.
func (s *SlowPeers) IsSlow(node directory.NodeID) bool {
	if HasSlowRoundTrip(s.monitor, node) {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	calls, now := s.byNode[node], s.clock.GetElapsed()
	if calls == nil {
		return false
	}
	oldest := calls.startTimes.Front()
	return now < calls.slowUntil || oldest != nil && now-oldest.Value.(time.Duration) > slowCallDuration
}
