package multiraft

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/consensus/raftnode"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/wal"
)

const (
	tickInterval = 50 * time.Millisecond
	// tickPhase puts one tick between any two of package peer, which pings the nodes that it asked about.
	tickPhase = time.Millisecond
	// maxInboxBytes bounds the received messages that wait for one loop.
	maxInboxBytes = 256 << 20
	// maxBufferedEntries is the number of entries of a received message that need no allocation.
	maxBufferedEntries = 8
)

// loop batches the work of its groups. Events mark groups as dirty, and one flush at the end of
// the turn handles all of them, with one WAL append and one message per peer.
type loop struct {
	host       *Host
	executor   executor.Loop
	port       *peer.Port
	appender   *wal.Appender
	confirmer  *Confirmer
	applier    *parallelApplier
	inboxBytes atomic.Int64

	// The remaining fields belong to executor.
	random                *rand.Rand
	groups                []*Group
	groupsByID            map[directory.GroupID]*Group
	tickCount             uint64
	ticks                 tickSlices
	logBytesAtTick        int64
	isStalled             bool
	isFlushScheduled      bool
	flushTask, finishTask func()
	spareOutput           *raftnode.Output
	dirty, spareDirty     []*Group
	outboxes              []*outbox
	links                 appendLinks
	received              message
	// keyBuffer is the last result of listChangedKeys.
	keyBuffer [][]byte
	// batch collects the writes of the current flush.
	batch                          *logBatch
	submittedBatches, spareBatches []*logBatch
}

func newLoop(host *Host, port *peer.Port) *loop {
	l := &loop{
		host:       host,
		executor:   port.GetLoop(),
		port:       port,
		appender:   host.config.Log.NewAppender(port.GetLoop()),
		applier:    newParallelApplier(),
		random:     rand.New(rand.NewPCG(host.config.Random.Uint64(), host.config.Random.Uint64())),
		groupsByID: make(map[directory.GroupID]*Group),
		received:   message{entryBuffer: make([]raftpb.Entry, maxBufferedEntries)},
		batch:      new(logBatch),
		// Nothing runs on the loop before Start posts the first flush.
		isFlushScheduled: true,
	}
	l.confirmer = host.NewConfirmer(port)
	l.bindTicks()
	l.flushTask = l.flushGroups
	l.finishTask = l.finishOldestBatch
	port.Subscribe(peer.KindGroup, l.handleFrame)
	return l
}

func (l *loop) bindTicks() {
	l.ticks = tickSlices{getNow: l.getNow, tickGroup: l.tickGroup, timer: l.executor.NewTimer(l.ticks.runDueSlices)}
}

func (l *loop) addGroup(id directory.GroupID, image *replicaImage) *Group {
	group := newGroup(l, id, image)
	l.groups = append(l.groups, group)
	l.groupsByID[id] = group
	l.host.registerGroup(group)
	return group
}

func (l *loop) getNow() time.Duration { return l.host.config.Clock.GetElapsed() }

func (l *loop) handleTick() {
	l.ticks.finishTick()
	now := l.getNow()
	l.tickCount++
	if isStalled := l.host.config.IsStalled(); isStalled != l.isStalled {
		l.isStalled = isStalled
		l.host.config.Logger.Warn("disk state changed", "is_stalled", isStalled)
	}
	logBytes := l.host.writtenLogBytes.Load()
	isBusy := logBytes-l.logBytesAtTick >= minDividedTickLogBytes
	l.logBytesAtTick = logBytes
	// The stagger of campaigns requires that all voters of a group without a leader tick at the same time.
	l.ticks.startTick(l.groups, isBusy && !slices.ContainsFunc(l.groups, func(g *Group) bool { return g.leader == 0 }))
	l.links.handleTick(now)
	if l.batch.heldWriteCount > 0 {
		l.scheduleFlush()
	}
}

func (l *loop) tickGroup(group *Group, now time.Duration) {
	if !group.isDeleted() {
		group.handleTick(now)
	}
}

func (l *loop) handlePeerLoss(node directory.NodeID) {
	now := l.getNow()
	for _, group := range l.groups {
		group.handlePeerLoss(node, now)
	}
	// Campaign before the next tick, but after the other followers have seen the loss.
	l.executor.PostAfter(firstCampaignDelay, func() {
		for _, group := range l.groups {
			group.election.campaignIfDue(l.getNow())
		}
	})
}

// handleFrame handles the messages that one loop of a peer has sent. They are all for this loop,
// unless the two nodes have different numbers of loops.
func (l *loop) handleFrame(from peer.Address, payload []byte) {
	if !l.handleOwnMessages(from.Node, payload) {
		l.host.distributeMessages(from.Node, bytes.Clone(payload), l)
	}
}

// enqueuePayload makes the loop handle its messages in payload. It is safe for concurrent use.
func (l *loop) enqueuePayload(from directory.NodeID, payload []byte) {
	if l.inboxBytes.Load() > maxInboxBytes {
		return
	}
	l.inboxBytes.Add(int64(len(payload)))
	l.executor.Post(func() {
		l.inboxBytes.Add(-int64(len(payload)))
		l.handleOwnMessages(from, payload)
	})
}

// handleOwnMessages handles the messages for the groups of l, and reports whether payload has nothing else.
func (l *loop) handleOwnMessages(from directory.NodeID, payload []byte) bool {
	now := l.getNow()
	isComplete := true
	err := splitMessages(payload, func(id directory.GroupID, body []byte) {
		if l.host.getLoop(id) == l {
			l.handleMessage(from, id, body, now)
		} else {
			isComplete = false
		}
	})
	return isComplete && err == nil
}

func (l *loop) handleMessage(from directory.NodeID, id directory.GroupID, body []byte, now time.Duration) {
	received := &l.received
	if err := received.decodeBody(id, body); err != nil {
		l.host.config.Logger.Warn("dropped a malformed group message", "peer", from, "error", err)
		return
	}
	self := l.host.config.Endpoint.GetNodeID()
	if received.getSender().GetNode() != from || received.getRecipient().GetNode() != self {
		return
	}
	if mark, isMark := received.control.(creditMark); isMark {
		l.handleCreditMark(received, mark, now)
	} else if group := l.groupsByID[id]; group != nil && group.replicaID == received.getRecipient() {
		group.handleMessage(received, now)
	} else {
		l.handleAbsentReplica(received, group)
	}
}

func (l *loop) scheduleFlush() {
	if !l.isFlushScheduled {
		l.isFlushScheduled = true
		l.executor.Defer(l.flushTask)
	}
}

func prepareOutputs(groups []*Group) {
	for _, group := range groups {
		group.prepareOutput()
		group.isDirty = false
		if group.isFlushRequested && group.machine != nil {
			group.markDirty()
		}
	}
}

// flushGroups runs the dirty groups until they have nothing left to do without I/O.
func (l *loop) flushGroups() {
	for isFirst := true; isFirst || len(l.dirty) > 0; isFirst = false {
		groups := l.dirty
		l.dirty = l.spareDirty[:0]
		leaderCount := moveLeadersFirst(groups)
		leaders, followers := groups[:leaderCount], groups[leaderCount:]
		prepareOutputs(followers)
		l.applier.startJobs(followers, &l.host.config)
		prepareOutputs(leaders)
		// The sockets and the disk get their work before the loop applies, so that all three overlap.
		l.sendOutboxes()
		l.submitBatch()
		l.applier.finishJobs(leaders)
		applyGroups(leaders)
		applyGroups(followers)
		l.spareDirty = groups
	}
	l.isFlushScheduled = false
}
