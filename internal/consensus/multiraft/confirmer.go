package multiraft

import (
	"time"
	"unsafe"

	"github.com/muralto/cutline/internal/consensus/keylog"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/idmap"
)

// A Confirmer keeps its state for a group for idleTimeout after the last read. That exceeds the time for
// which a forwarded read waits for its result.
const idleTimeout = 3 * time.Second

// Confirmer confirms the reads of all groups for one loop, and answers the probes that arrive at that loop.
// Both use only what the groups have published, so no other thread takes part unless a read must wait
// for an entry to be applied (journal/read-path.md). Its methods and callbacks run on its loop.
type Confirmer struct {
	host *Host
	port *peer.Port
	// bit identifies the Confirmer in applyProgress.waitingConfirmers. Several may share one.
	bit uint64
	// wakeSignal is raised by a consensus loop that has published something for which a read waits.
	wakeSignal *executor.Signal
	tickTimer  executor.Timer
	// finishTask is bound once, so that deferring it does not allocate.
	finishTask func()

	// While isTurnOpen is set, finishTask is deferred and now is the elapsed time of the turn.
	isTurnOpen bool
	now        time.Duration
	// mayAdvance is set by each event of the turn that could finish a read.
	mayAdvance bool

	pendingReads
	polls termPolls

	// replies is scratch space of handleReplies.
	replies   []readReply
	memory    cpucache.Batch
	prober    prober
	responder probeResponder
	// hedgeBudget limits the reads that fail early or bypass their replica.
	hedgeBudget flow.HedgeBudget
	// trackers holds the groups that have a read, or have had one within idleTimeout.
	trackers idmap.Map[directory.GroupID, readTracker]
}

// NewConfirmer returns the Confirmer for the loop of port. It must precede the start of the endpoint.
func (h *Host) NewConfirmer(port *peer.Port) *Confirmer {
	c := &Confirmer{
		host:   h,
		port:   port,
		bit:    1 << (len(h.confirmers) % 64),
		polls:  termPolls{byGroup: make(map[directory.GroupID]*termPoll)},
		prober: prober{firstRound: h.firstReadRound, nextRound: h.firstReadRound},
	}
	c.prober.updateLimits(h.config.Endpoint.GetSpeedStatus(), 0)
	c.hedgeBudget.FloorPerSecond = minReroutesPerSecond
	c.wakeSignal = executor.NewSignal(port.GetLoop(), c.scheduleAdvance)
	c.tickTimer = port.GetLoop().NewTimer(c.handleTick)
	c.prober.holdTimer = port.GetLoop().NewTimer(c.openTurn)
	c.finishTask = c.finishTurn
	for index, kinds := range probeKinds {
		format := probeFormat(index)
		port.Subscribe(kinds.probes, func(from peer.Address, payload []byte) { c.handleProbes(from, payload, format) })
		port.Subscribe(kinds.replies, func(from peer.Address, payload []byte) { c.handleReplies(from, payload, format) })
	}
	h.confirmers = append(h.confirmers, c)
	return c
}

// FindLeader returns the leader that the local replica of the group with id has published, without an access to that
// replica. It returns 0 if none is known, or if c has not observed the latest status.
func (c *Confirmer) FindLeader(id directory.GroupID) directory.NodeID {
	tracker := c.trackers.GetValue(id)
	if tracker == nil || tracker.statusVersion != c.host.statusVersion.Load() || tracker.admission != admissionGranted {
		return 0
	}
	return tracker.leaderNode
}

// GetStallAge returns the silence from which a node of the region counts as stalled.
func (c *Confirmer) GetStallAge() time.Duration { return c.prober.hedgeDelay + flow.MinLateness }

// IsLate reports whether node has recently been slow to answer the probes of c, or is stalled at now. A probe may have
// been lost, so the silence of a node that gets no further probes counts only for maxSilenceAge.
func (c *Confirmer) IsLate(node directory.NodeID, now time.Duration) bool {
	const maxSilenceAge = time.Second
	known := c.prober.getPeer(node)
	isLate := known.isSlow || known.score.GetSilence(now) >= c.GetStallAge()
	return isLate && now-known.sentAt < maxSilenceAge
}

// PrefetchGroup adds to batch what ConfirmReadWith accesses for the group with id.
func (c *Confirmer) PrefetchGroup(batch *cpucache.Batch, id directory.GroupID) {
	if tracker := c.trackers.GetValue(id); tracker != nil {
		cpucache.AddPrefix(batch, tracker, unsafe.Offsetof(tracker.lateness))
	}
}

// ReadRequest describes a read to its Confirmer.
type ReadRequest struct {
	// Done runs once, with Tag. The Machine may have been closed by then.
	Done ReadCallback
	Tag  uint32
	// Key is the only key that the read depends on. The Machine may then lack committed entries that change other keys.
	// The zero value is keylog.AllKeys.
	Key keylog.Hash
	// IsReroutable means that the read could go to another replica, and may end with ErrLate.
	IsReroutable bool
}

// ConfirmReadWith is ConfirmRead for the loop of c, which must be the caller. id is that of g, and spares the usual read
// any access to g.
func (g *Group) ConfirmReadWith(c *Confirmer, id directory.GroupID, request ReadRequest) {
	c.openTurn()
	tracker := c.trackers.GetValue(id)
	if tracker == nil || tracker.group != g {
		tracker = &readTracker{groupView: groupView{group: g}, groupID: g.id, publishedApplied: &g.appliedIndex}
		c.trackers.SetValue(g.id, tracker)
	}
	c.reads = append(c.reads, pendingRead{})
	read := &c.reads[len(c.reads)-1]
	read.tracker = tracker
	read.round = c.prober.nextRound
	read.arrivedAt = c.now
	read.done = request.Done
	read.tag = request.Tag
	read.key = request.Key
	read.isReroutable = request.IsReroutable
	tracker.lastReadAt = c.now
	if request.IsReroutable {
		c.hedgeBudget.RecordRequest()
	}
	if tracker.refreshView(c.host.statusVersion.Load()) {
		tracker.discardReplies(&c.prober)
	}
	cpucache.PrefetchValue(&tracker.status.sample)
	if c.prober.nextRound <= tracker.quorumRound {
		// A single voter gets no reply.
		c.decidableRound = c.prober.nextRound
		c.mayAdvance = true
	}
}

func (c *Confirmer) openTurn() {
	if !c.isTurnOpen {
		c.isTurnOpen = true
		c.now = c.host.config.Clock.GetElapsed()
		c.port.GetLoop().Defer(c.finishTask)
		if c.prober.format == formatTerms && c.host.hasQuorumReads() {
			c.prober.format = formatSamples
		}
	}
}

func (c *Confirmer) scheduleAdvance() {
	c.openTurn()
	c.mayAdvance = true
}

// finishTurn finishes the reads that the events of the turn allow, and sends the probes for the others.
func (c *Confirmer) finishTurn() {
	c.isTurnOpen = false
	if c.mayAdvance {
		c.mayAdvance = false
		c.advanceReads()
	}
	c.probeNewReads()
	c.prober.sendProbes(c.port, c.now, c.hedgeOverdueReads())
	hasState := c.trackers.GetLength() > 0 || len(c.reads) > 0 || len(c.polls.all) > 0
	if hasState && !c.tickTimer.IsSet() {
		c.tickTimer.Reset(tickInterval)
	}
}

func (c *Confirmer) handleReplies(from peer.Address, payload []byte, format probeFormat) {
	reader := codec.NewReader(payload)
	round := reader.ReadUint()
	if !c.prober.hasSentRound(round) {
		return
	}
	c.scheduleAdvance()
	c.prober.recordReply(from.Node, round, c.now)
	c.decidableRound = max(c.decidableRound, round)
	c.decodeReplies(reader, from.Node, format)
	for index := range c.replies {
		reply := &c.replies[index]
		if tracker := c.trackers.GetValue(reply.group); tracker != nil {
			tracker.handleReply(reply, round)
			tracker.prefetchIndexes(&c.memory)
		}
		if poll := c.polls.byGroup[reply.group]; poll != nil {
			poll.handleReply(reply, round)
		}
	}
	c.memory.PrefetchRanges()
	for index := range c.replies {
		reply := &c.replies[index]
		if tracker := c.trackers.GetValue(reply.group); tracker != nil && reply.sample > tracker.publishedApplied.Load() {
			tracker.status.keys.PrefetchRecords(&c.memory)
		}
	}
	c.memory.PrefetchRanges()
}

// decodeReplies sets c.replies to those of node before the first malformed one, and prefetches their trackers.
func (c *Confirmer) decodeReplies(reader *codec.Reader, node directory.NodeID, format probeFormat) {
	c.replies = c.replies[:0]
	for reader.HasMore() {
		c.replies = append(c.replies, readReply{})
		c.replies[len(c.replies)-1].decode(reader, node, format)
	}
	if reader.Err() != nil && len(c.replies) > 0 {
		c.replies = c.replies[:len(c.replies)-1]
	}
	for index := range c.replies {
		c.PrefetchGroup(&c.memory, c.replies[index].group)
	}
	c.memory.PrefetchRanges()
}

func (c *Confirmer) handleTick() {
	c.scheduleAdvance()
	c.prober.updateLimits(c.host.config.Endpoint.GetSpeedStatus(), c.now)
	c.tickReads()
	c.trackers.DeleteValues(func(_ directory.GroupID, tracker *readTracker) bool {
		return c.now-tracker.lastReadAt >= idleTimeout
	})
	c.expirePolls()
}
