package transport

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
)

// LivenessLoopName names the loop that carries pings, votes and reports.
const LivenessLoopName = "liveness"

// A node with largeNodeClientLoopCount client loops has enough cores to give channelShared loops of its own.
// Replication then waits for no turn of a client loop (journal/large-regions.md).
const largeNodeClientLoopCount = 4

// owner is a loop that owns links. Its fields belong to that loop.
type owner struct {
	loop executor.Loop
	// unflushed holds the links that may have something to write at the end of this turn.
	unflushed []*link
	// unsignaled holds the links of other loops to which this turn has added messages.
	unsignaled []*link
	// flushTask is flushLinks, created once so that deferring it does not allocate.
	flushTask       func()
	isFlushDeferred bool
	traffic         trafficCounter
}

func (o *owner) scheduleFlush(scheduled *link) {
	if scheduled.isFlushScheduled {
		return
	}
	scheduled.isFlushScheduled = true
	o.unflushed = append(o.unflushed, scheduled)
	o.deferFlushOnce()
}

func (o *owner) scheduleSignal(scheduled *link) {
	if !slices.Contains(o.unsignaled, scheduled) {
		o.unsignaled = append(o.unsignaled, scheduled)
		o.deferFlushOnce()
	}
}

func (o *owner) deferFlushOnce() {
	if !o.isFlushDeferred {
		o.isFlushDeferred = true
		o.loop.DeferOutput(o.flushTask)
	}
}

func (o *owner) flushLinks() {
	o.isFlushDeferred = false
	for _, signaled := range o.unsignaled {
		signaled.flushSignal.Raise()
	}
	o.unsignaled = o.unsignaled[:0]
	for _, flushed := range o.unflushed {
		flushed.isFlushScheduled = false
		flushed.writeFrames()
	}
	o.unflushed = o.unflushed[:0]
}

// ownerSet holds the owners of a Mesh. It is immutable.
type ownerSet struct {
	byLoop                  map[executor.Loop]*owner
	liveness, calls         *owner
	bulk, consensus, client []*owner
	// shared holds the owners of channelShared.
	shared []*owner
}

func newOwnerSet(loops executor.LoopSet, executors executor.Factory) ownerSet {
	set := ownerSet{byLoop: make(map[executor.Loop]*owner)}
	set.liveness = set.addOwner(executors.NewLoop(LivenessLoopName))
	set.calls = set.addOwner(executors.NewLoop("calls"))
	for range 1 + len(loops.Client) {
		set.bulk = append(set.bulk, set.addOwner(executors.NewLoop("bulk")))
	}
	for _, loop := range loops.Consensus {
		set.consensus = append(set.consensus, set.addOwner(loop))
	}
	for _, loop := range loops.Client {
		set.client = append(set.client, set.addOwner(loop))
	}
	set.shared = set.client
	if len(loops.Client) >= largeNodeClientLoopCount {
		set.shared = nil
		for range len(loops.Client) * 3 / 4 {
			set.shared = append(set.shared, set.addOwner(executors.NewLoop("peers")))
		}
	}
	return set
}

// addOwner returns the existing owner of a loop that has two roles.
func (s *ownerSet) addOwner(loop executor.Loop) *owner {
	if s.byLoop[loop] == nil {
		added := &owner{loop: loop}
		added.flushTask = added.flushLinks
		s.byLoop[loop] = added
	}
	return s.byLoop[loop]
}

// selectOwner returns the owner of the link to remote on channel.
func (s *ownerSet) selectOwner(remote directory.NodeID, channel Channel) *owner {
	switch {
	case channel == channelLiveness:
		return s.liveness
	case channel == channelBulk:
		return s.bulk[int(remote)%len(s.bulk)]
	case channel == channelCalls || len(s.consensus) == 0 || len(s.client) == 0:
		return s.calls
	case channel == channelShared:
		return s.shared[int(remote)%len(s.shared)]
	case channel < firstClientChannel:
		return s.consensus[int(channel-firstConsensusChannel)%len(s.consensus)]
	default:
		return s.client[int(channel-firstClientChannel)%len(s.client)]
	}
}
