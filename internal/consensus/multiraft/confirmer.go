package multiraft

import (
	"maps"
	"slices"
	"sync"

	"golang.org/x/sys/cpu"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
)

// maxWaitingReplies bounds the reply messages that wait for the executor of a Confirmer.
const maxWaitingReplies = 4096

// Confirmer confirms the reads of all groups for one serial executor, which need not be
// an event loop of the Host. One round costs one message to each peer (journal/read-path.md).
type Confirmer struct {
	host     *Host
	index    int
	executor executor.Executor
	// runTask and tickTask are bound once, so that posting them does not allocate.
	runTask, tickTask func()

	// mutex guards the fields up to the padding.
	mutex       sync.Mutex
	isScheduled bool
	received    []receivedReplies
	_           cpu.CacheLinePad

	// The remaining fields belong to executor.
	spareReceived []receivedReplies
	// trackers holds active, and those that have become inactive since the last tick.
	trackers map[directory.GroupID]*readTracker
	active   []*readTracker
	// Rounds firstRound to lastRound were started by this Confirmer.
	firstRound, lastRound uint64
	probeMessages         []probeMessage
	isRunDue, hasTimer    bool
	// rerouteBudget limits the reads that fail early or bypass their replica.
	rerouteBudget flow.RerouteBudget
}

type receivedReplies struct {
	from    directory.NodeID
	round   uint64
	encoded []byte
}

type probeMessage struct {
	to      directory.NodeID
	encoded []byte
}

// GetConfirmer returns the Confirmer of owner for all groups. It is safe for concurrent use.
func (g *Group) GetConfirmer(owner executor.Executor) *Confirmer { return g.host.getConfirmer(owner) }

func (h *Host) getConfirmer(owner executor.Executor) *Confirmer {
	h.groupsMutex.Lock()
	defer h.groupsMutex.Unlock()
	previous := h.listConfirmers()
	if index := slices.IndexFunc(previous, func(known *Confirmer) bool { return known.executor == owner }); index >= 0 {
		return previous[index]
	}
	c := &Confirmer{
		host: h, index: len(previous), executor: owner, trackers: make(map[directory.GroupID]*readTracker),
		firstRound: h.firstReadRound, lastRound: h.firstReadRound - 1,
	}
	c.rerouteBudget.FloorPerSecond = minReroutesPerSecond
	c.runTask, c.tickTask = c.runRound, c.handleTick
	h.confirmers.Store(new(append(slices.Clip(previous), c)))
	return c
}

func (h *Host) listConfirmers() []*Confirmer {
	if confirmers := h.confirmers.Load(); confirmers != nil {
		return *confirmers
	}
	return nil
}

// ConfirmReadWith is ConfirmRead for the executor of c, which must be the caller and runs done.
// The Machine may have been closed when done runs. readCount is the number of waiting client reads that
// could go to another replica. If that is not 0, done may run with ErrLate before it runs with the result.
func (g *Group) ConfirmReadWith(c *Confirmer, readCount int, done func(error)) {
	tracker := c.trackers[g.id]
	if tracker == nil || tracker.group != g {
		tracker = &readTracker{group: g, status: g.readStatus.Load()}
		c.trackers[g.id] = tracker
	}
	tracker.reads = append(tracker.reads, pendingRead{
		round: c.lastRound + 1, arrivedAt: c.host.config.Clock.GetElapsed(), readCount: readCount, done: done,
	})
	c.rerouteBudget.RecordReads(readCount)
	tracker.needsRound = true
	if !tracker.isActive {
		tracker.isActive, c.active = true, append(c.active, tracker)
	}
	if !c.isRunDue {
		c.isRunDue = true
		c.scheduleRun(nil)
	}
	if !c.hasTimer {
		c.hasTimer = true
		c.executor.PostAfter(tickInterval, c.tickTask)
	}
}

// scheduleRun posts run, with replies unless that is nil. It is safe for concurrent use.
func (c *Confirmer) scheduleRun(replies *receivedReplies) {
	c.mutex.Lock()
	if replies != nil && len(c.received) < maxWaitingReplies {
		c.received = append(c.received, *replies)
	}
	wasScheduled := c.isScheduled
	c.isScheduled = true
	c.mutex.Unlock()
	if !wasScheduled {
		c.executor.Post(c.runTask)
	}
}

// runRound handles the replies, finishes reads and starts a round for the others.
func (c *Confirmer) runRound() {
	c.mutex.Lock()
	received := c.received
	c.received, c.isScheduled = c.spareReceived, false
	c.mutex.Unlock()
	c.isRunDue = false
	for _, tracker := range c.active {
		cpucache.PrefetchValue(&tracker.group.appliedIndex)
		cpucache.PrefetchValue(&tracker.status.readIndex)
	}
	for _, replies := range received {
		c.handleReplies(replies)
	}
	clear(received)
	c.spareReceived = received[:0]
	// A callback may add trackers.
	for index := 0; index < len(c.active); index++ {
		c.active[index].advanceReads(getConfirmerBit(c.index))
	}
	c.active = slices.DeleteFunc(c.active, func(tracker *readTracker) bool {
		tracker.isActive = len(tracker.reads) > 0
		return !tracker.isActive
	})
	c.startRound()
}

func (c *Confirmer) handleReplies(replies receivedReplies) {
	if replies.round < c.firstRound || replies.round > c.lastRound {
		return
	}
	for reader := codec.NewReader(replies.encoded); reader.HasMore(); {
		reply := decodeReadReply(reader)
		if tracker := c.trackers[reply.group]; tracker != nil && reader.Err() == nil && reply.voter.GetNode() == replies.from {
			tracker.handleReply(reply, replies.round)
		}
	}
}

func (c *Confirmer) startRound() {
	round := c.lastRound + 1
	for _, tracker := range c.active {
		tracker.sendProbes(c)
	}
	for index := range c.probeMessages {
		if message := &c.probeMessages[index]; len(message.encoded) > 0 {
			c.host.config.Endpoint.Send(message.to, peer.KindReadProbes, message.encoded)
			message.encoded, c.lastRound = message.encoded[:0], round
		}
	}
}

func (c *Confirmer) addProbe(probe readProbe) {
	node := probe.recipient.GetNode()
	index := slices.IndexFunc(c.probeMessages, func(message probeMessage) bool { return message.to == node })
	if index < 0 {
		index, c.probeMessages = len(c.probeMessages), append(c.probeMessages, probeMessage{to: node})
	}
	message := &c.probeMessages[index]
	if len(message.encoded) == 0 {
		message.encoded = roundID{confirmerIndex: uint64(c.index), round: c.lastRound + 1}.appendTo(message.encoded)
	}
	message.encoded = probe.appendTo(message.encoded)
}

// handleTick repeats itself while there are trackers.
func (c *Confirmer) handleTick() {
	now := c.host.config.Clock.GetElapsed()
	for index := 0; index < len(c.active); index++ {
		c.reportLateReads(c.active[index], now)
		c.active[index].handleTick(now)
	}
	maps.DeleteFunc(c.trackers, func(_ directory.GroupID, tracker *readTracker) bool { return !tracker.isActive })
	c.scheduleRun(nil)
	if c.hasTimer = len(c.trackers) > 0; c.hasTimer {
		c.executor.PostAfter(tickInterval, c.tickTask)
	}
}

// failReads fails the reads of g.
func (c *Confirmer) failReads(g *Group) {
	if tracker := c.trackers[g.id]; tracker != nil && tracker.group == g {
		tracker.expireReads(c.host.config.Clock.GetElapsed())
	}
}
