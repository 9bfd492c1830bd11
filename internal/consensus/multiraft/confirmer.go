package multiraft

import (
	"maps"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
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

	// trackers holds active, and those that have had a read within idleTimeout.
	trackers map[directory.GroupID]*readTracker
	active   []*readTracker
	claims   []pendingClaim
	polls    termPolls

	prober    prober
	responder probeResponder
	// rerouteBudget limits the reads that fail early or bypass their replica.
	rerouteBudget flow.RerouteBudget
}

// NewConfirmer returns the Confirmer for the loop of port. It must precede the start of the endpoint.
func (h *Host) NewConfirmer(port *peer.Port) *Confirmer {
	c := &Confirmer{
		host:     h,
		port:     port,
		bit:      1 << (len(h.confirmers) % 64),
		trackers: make(map[directory.GroupID]*readTracker),
		polls:    termPolls{byGroup: make(map[directory.GroupID]*termPoll)},
		prober:   prober{firstRound: h.firstReadRound, nextRound: h.firstReadRound},
	}
	c.rerouteBudget.FloorPerSecond = minReroutesPerSecond
	c.wakeSignal = executor.NewSignal(port.GetLoop(), c.scheduleAdvance)
	c.tickTimer = port.GetLoop().NewTimer(c.handleTick)
	c.prober.holdTimer = port.GetLoop().NewTimer(c.openTurn)
	c.finishTask = c.finishTurn
	port.Subscribe(peer.KindReadProbes, c.handleProbes)
	port.Subscribe(peer.KindReadReplies, c.handleReplies)
	h.confirmers = append(h.confirmers, c)
	return c
}

// ConfirmReadWith is ConfirmRead for the loop of c, which must be the caller and runs done.
// The Machine may have been closed when done runs. readCount is the number of waiting client reads that
// could go to another replica. If that is not 0, done may run with ErrLate before it runs with the result.
func (g *Group) ConfirmReadWith(c *Confirmer, readCount int, done func(error)) {
	c.openTurn()
	tracker := c.trackers[g.id]
	if tracker == nil || tracker.group != g {
		tracker = &readTracker{group: g}
		c.trackers[g.id] = tracker
	}
	read := pendingRead{round: c.prober.nextRound, arrivedAt: c.now, readCount: readCount, done: done}
	tracker.reads = append(tracker.reads, read)
	tracker.lastReadAt = c.now
	c.rerouteBudget.RecordReads(readCount)
	if !tracker.isActive {
		tracker.isActive = true
		c.active = append(c.active, tracker)
	}
	tracker.refreshStatus()
	tracker.addProbes(&c.prober)
	// A single voter needs no reply.
	if len(tracker.status.membership.Voters) <= 1 {
		c.mayAdvance = true
	}
}

func (c *Confirmer) openTurn() {
	if !c.isTurnOpen {
		c.isTurnOpen = true
		c.now = c.host.config.Clock.GetElapsed()
		c.port.GetLoop().Defer(c.finishTask)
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
		c.advanceTrackers()
		c.advanceClaims()
	}
	c.prober.sendProbes(c.port, c.now)
	hasState := len(c.trackers) > 0 || len(c.claims) > 0 || len(c.polls.all) > 0
	if hasState && !c.tickTimer.IsSet() {
		c.tickTimer.Reset(tickInterval)
	}
}

func (c *Confirmer) advanceTrackers() {
	for _, tracker := range c.active {
		cpucache.PrefetchValue(&tracker.group.appliedIndex)
		cpucache.PrefetchValue(&tracker.status.readIndex)
	}
	// A callback may add trackers.
	for index := 0; index < len(c.active); index++ {
		c.active[index].advanceReads(c)
	}
	c.active = slices.DeleteFunc(c.active, func(tracker *readTracker) bool {
		tracker.isActive = len(tracker.reads) > 0
		return !tracker.isActive
	})
}

func (c *Confirmer) handleReplies(from peer.Address, payload []byte) {
	reader := codec.NewReader(payload)
	round := reader.ReadUint()
	if !c.prober.acceptReply(from.Node, round) {
		return
	}
	c.scheduleAdvance()
	for reader.HasMore() {
		reply := decodeReadReply(reader, from.Node)
		if reader.Err() != nil {
			return
		}
		if tracker := c.trackers[reply.group]; tracker != nil {
			tracker.handleReply(reply, round)
		}
		if poll := c.polls.byGroup[reply.group]; poll != nil {
			poll.handleReply(reply, round)
		}
	}
}

func (c *Confirmer) handleTick() {
	c.scheduleAdvance()
	for index := 0; index < len(c.active); index++ {
		c.reportLateReads(c.active[index], c.now)
		c.active[index].handleTick(&c.prober, c.now)
	}
	maps.DeleteFunc(c.trackers, func(_ directory.GroupID, tracker *readTracker) bool {
		return !tracker.isActive && c.now-tracker.lastReadAt >= idleTimeout
	})
	c.expirePolls()
}

// failReads fails the reads of g.
func (c *Confirmer) failReads(g *Group) {
	if tracker := c.trackers[g.id]; tracker != nil && tracker.group == g {
		tracker.expireReads(c.host.config.Clock.GetElapsed())
	}
}
