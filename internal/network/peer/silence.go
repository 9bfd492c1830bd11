package peer

import (
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
)

// Any message shows that its sender runs. If only pongs counted, a busy peer whose pongs are late
// would be declared down in the middle of sending, and its cells would hold elections.
//
// A message does not show that the sender hears this node, or that its disk works. A leader that lacks either
// would keep its followers from replacing it. A sender therefore marks its messages while it sees the recipient
// as down, or while its disk is stalled, and only pongs count from then on. A link that works in one direction is
// thus down at both ends.

const (
	// impairedFlag is that mark. It is added to the kind in the header.
	impairedFlag = 0x80
	// maxPongDelay is how much longer than other messages pongs may be missing. It applies to a peer that
	// does not hear this node, but does not watch it either.
	maxPongDelay = time.Second
)

// Values of silenceState.lastMessage.
const (
	messageNone uint32 = iota
	messageNormal
	messageImpaired
)

type silenceState struct {
	// lastMessage describes the last message since the previous tick.
	lastMessage atomic.Uint32
	// silentFrom is the elapsed time from which IsSilent holds, or 0.
	silentFrom atomic.Int64
	// heardAt is the elapsed time at which the last unimpaired message arrived, or 0. excuseSilence does not change it.
	heardAt atomic.Int64

	// The remaining fields belong to Config.Loop.
	lastMessageAt  time.Duration
	silenceTimeout flow.SilenceTimeout
}

// recordMessage is safe for concurrent use.
func (s *silenceState) recordMessage(isImpaired bool) {
	message := messageNormal
	if isImpaired {
		message = messageImpaired
	}
	if s.lastMessage.Load() != message {
		s.lastMessage.Store(message)
	}
}

// applyMessages dates the messages since the previous tick to that tick, so that a failure is
// detected no later than by pongs alone.
func (s *silenceState) applyMessages(previousTickAt time.Duration) {
	switch s.lastMessage.Swap(messageNone) {
	case messageNormal:
		s.lastMessageAt = previousTickAt
		s.heardAt.Store(int64(previousTickAt))
		s.silentFrom.Store(0)
	case messageImpaired:
		s.lastMessageAt = 0
	}
}

// excuseSilence discounts ownDelay, a time in which this node could not receive.
func (s *peerState) excuseSilence(ownDelay, now time.Duration) {
	s.lastPongAt = min(now, s.lastPongAt+ownDelay)
	s.lastMessageAt = min(now, s.lastMessageAt+ownDelay)
}

// expectMessage runs on each tick on which the peer owes an answer.
func (s *silenceState) expectMessage(minTimeout time.Duration) {
	if heardAt := s.heardAt.Load(); heardAt != 0 {
		s.silentFrom.Store(heardAt + int64(minTimeout-tickJitter))
	}
}

// hasTimedOut reports whether the peer is down. A peer with long round trips gets more than minTimeout.
func (s *peerState) hasTimedOut(minTimeout, now time.Duration) bool {
	timeout := s.silenceTimeout.GetTimeout(minTimeout, now) - tickJitter
	return now-max(s.lastPongAt, s.lastMessageAt) > timeout || now-s.lastPongAt > timeout+maxPongDelay
}

// IsSilent reports whether a watched node has sent no unimpaired message for its shortest silence timeout.
// Unlike IsLive, it allows neither for long round trips nor for the delays of this node, so it is evidence of a failure
// only together with that of another node.
func (e *Endpoint) IsSilent(node directory.NodeID) bool {
	checked := e.getPeer(node)
	silentFrom := time.Duration(checked.silentFrom.Load())
	return silentFrom != 0 && e.config.Clock.GetElapsed() > silentFrom && checked.lastMessage.Load() != messageNormal
}

// GetLastMessageTime returns a lower bound of the elapsed time at which the last unimpaired message of node arrived.
func (e *Endpoint) GetLastMessageTime(node directory.NodeID) time.Duration {
	return time.Duration(e.getPeer(node).heardAt.Load())
}
