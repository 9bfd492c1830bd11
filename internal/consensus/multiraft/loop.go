package multiraft

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/wal"
)

const (
	tickInterval = 50 * time.Millisecond
	// tickPhase puts one tick between any two of package peer, which pings the nodes that it asked about.
	tickPhase = time.Millisecond
	// maxInboxBytes bounds the received messages that wait for one loop.
	maxInboxBytes = 256 << 20
	// maxOutboxBytes is the size at which messages to a peer are sent early.
	maxOutboxBytes     = 1 << 20
	maxPrefetchBytes   = 32 << 10
	maxSpareBatchCount = 32
	maxSpareBatchBytes = 1 << 20
	// lazySendDelay is below the time in which a write reaches a cut.
	lazySendDelay = 3 * time.Millisecond
)

// loop batches the work of its groups. Tasks mark groups as dirty; one flush then
// handles all of them, with one WAL append and one message per peer.
type loop struct {
	host       *Host
	executor   executor.Executor
	confirmer  *Confirmer
	inboxBytes atomic.Int64

	// The remaining fields belong to executor.
	random            *rand.Rand
	groups            []*Group
	groupsByID        map[directory.GroupID]*Group
	tickCount         uint64
	isStalled         bool
	isFlushScheduled  bool
	hasAppendTimer    bool
	dirty, spareDirty []*Group
	outboxes          []*outbox
	received          message
	// batch collects the writes of the current flush.
	batch        *logBatch
	spareBatches []*logBatch
}

type outbox struct {
	node directory.NodeID
	// kind is KindGroup or KindVotes.
	kind   peer.Kind
	buffer []byte
	// isUrgent is set if buffer must be sent with the next flush.
	isUrgent bool
	// The timer is obsolete once the lazy messages that started it are sent.
	hasTimer, isTimerObsolete bool
	handleTimer               func()
}

// logBatch is one append to the WAL. It is reused once it is durable.
type logBatch struct {
	records []wal.Record
	// payloads holds the payloads of update records, and updateBytes is their size with suffixes.
	payloads    []byte
	updateBytes int
	writes      []pendingWrite
	// heldWriteCount writes need not start yet (holdAppend).
	heldWriteCount int
}

// pendingWrite is what follows once the records of a flush are durable.
type pendingWrite struct {
	group *Group
	// responses are dropped if the group has restarted since epoch.
	epoch     uint64
	responses []raftpb.Message
	done      func()
}

func (l *loop) addGroup(id directory.GroupID, image *replicaImage) *Group {
	group := newGroup(l, id, image)
	l.groups, l.groupsByID[id] = append(l.groups, group), group
	l.host.registerGroup(group)
	return group
}

func (l *loop) getNow() time.Duration { return l.host.config.Clock.GetElapsed() }

func (l *loop) handleTick() {
	now := l.getNow()
	l.tickCount++
	if isStalled := l.host.config.IsStalled(); isStalled != l.isStalled {
		l.isStalled = isStalled
		l.host.config.Logger.Warn("disk state changed", "is_stalled", isStalled)
	}
	for _, group := range l.groups {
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

// enqueuePayload makes the loop handle its messages in payload. It is safe for concurrent use.
func (l *loop) enqueuePayload(from directory.NodeID, payload []byte) {
	if l.inboxBytes.Load() > maxInboxBytes {
		return
	}
	l.inboxBytes.Add(int64(len(payload)))
	l.executor.Post(func() {
		l.inboxBytes.Add(-int64(len(payload)))
		now := l.getNow()
		// Another core has received the payload.
		cpucache.PrefetchSlice(payload, maxPrefetchBytes)
		// The host has checked that payload splits.
		_ = splitMessages(payload, func(id directory.GroupID, body []byte) {
			if l.host.getLoop(id) == l {
				l.handleMessage(from, id, body, now)
			}
		})
	})
}

func (l *loop) handleMessage(from directory.NodeID, id directory.GroupID, body []byte, now time.Duration) {
	received := &l.received
	if err := received.decodeBody(id, body); err != nil {
		l.host.config.Logger.Warn("dropped a malformed group message", "peer", from, "error", err)
		return
	}
	if received.getSender().GetNode() != from || received.getRecipient().GetNode() != l.host.config.Endpoint.GetNodeID() {
		return
	}
	if group := l.groupsByID[id]; group != nil && group.replicaID == received.getRecipient() {
		group.handleMessage(received, now)
	} else {
		l.handleAbsentReplica(received, group)
	}
}

func (l *loop) scheduleFlush() {
	if !l.isFlushScheduled {
		l.isFlushScheduled = true
		l.executor.Post(l.flushGroups)
	}
}

// flushGroups runs the dirty groups until they have nothing left to do without I/O.
func (l *loop) flushGroups() {
	for isFirst := true; isFirst || len(l.dirty) > 0; isFirst = false {
		groups := l.dirty
		l.dirty = l.spareDirty[:0]
		for _, group := range groups {
			group.prepareOutput()
			group.isDirty = false
			if group.isFlushRequested && group.machine != nil {
				group.markDirty()
			}
		}
		l.submitOutput()
		for _, group := range groups {
			group.prefetchCommitted()
		}
		for _, group := range groups {
			group.applyCommitted()
		}
		l.spareDirty = groups
	}
	l.isFlushScheduled = false
}

func (l *loop) submitOutput() {
	if batch := l.batch; len(batch.writes) > batch.heldWriteCount {
		l.host.writtenLogBytes.Add(int64(batch.updateBytes))
		l.host.config.Log.Append(batch.records, func() { l.executor.Post(func() { l.finishBatch(batch) }) })
		if last := len(l.spareBatches) - 1; last >= 0 {
			l.batch, l.spareBatches = l.spareBatches[last], l.spareBatches[:last]
		} else {
			l.batch = new(logBatch)
		}
	}
	for _, pending := range l.outboxes {
		if pending.isUrgent {
			l.sendOutbox(pending)
		}
	}
}

func (l *loop) finishBatch(batch *logBatch) {
	for _, write := range batch.writes {
		write.group.pendingWriteCount--
		if write.epoch == write.group.epoch {
			write.group.deliverResponses(write.responses)
		}
		if write.done != nil {
			write.done()
		}
	}
	if len(l.spareBatches) < maxSpareBatchCount && cap(batch.payloads) <= maxSpareBatchBytes {
		clear(batch.records)
		clear(batch.writes)
		*batch = logBatch{records: batch.records[:0], payloads: batch.payloads[:0], writes: batch.writes[:0]}
		l.spareBatches = append(l.spareBatches, batch)
	}
}

func (l *loop) sendMessage(group directory.GroupID, kind messageKind, m *raftpb.Message) {
	pending := l.addToOutbox(group, kind, m)
	if pending.isUrgent = true; len(pending.buffer) >= maxOutboxBytes {
		l.sendOutbox(pending)
	}
	l.scheduleFlush()
}

func (l *loop) sendControl(to address, control controlMessage) {
	pending := l.getOutbox(to.recipient.GetNode(), peer.KindGroup)
	pending.buffer = appendControlMessage(pending.buffer, to, control)
	pending.isUrgent = true
	l.scheduleFlush()
}

// sendLazily sends m with the next message to its node, or after lazySendDelay.
func (l *loop) sendLazily(group directory.GroupID, kind messageKind, m *raftpb.Message) {
	pending := l.addToOutbox(group, kind, m)
	if !pending.hasTimer {
		pending.hasTimer, pending.isTimerObsolete = true, false
		l.executor.PostAfter(lazySendDelay, pending.handleTimer)
	}
}

func (l *loop) addToOutbox(group directory.GroupID, kind messageKind, m *raftpb.Message) *outbox {
	node := directory.ReplicaID(m.To).GetNode()
	peerKind := peer.KindGroup
	switch m.Type {
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		peerKind = peer.KindVotes
	}
	pending := l.getOutbox(node, peerKind)
	pending.buffer = appendMessage(pending.buffer, group, kind, m)
	return pending
}

func (l *loop) getOutbox(node directory.NodeID, peerKind peer.Kind) *outbox {
	index := slices.IndexFunc(l.outboxes, func(candidate *outbox) bool {
		return candidate.node == node && candidate.kind == peerKind
	})
	if index < 0 {
		created := &outbox{node: node, kind: peerKind}
		created.handleTimer = func() { l.handleOutboxTimer(created) }
		index, l.outboxes = len(l.outboxes), append(l.outboxes, created)
	}
	return l.outboxes[index]
}

func (l *loop) handleOutboxTimer(pending *outbox) {
	if pending.hasTimer = pending.isTimerObsolete && len(pending.buffer) > 0; pending.hasTimer {
		pending.isTimerObsolete = false
		l.executor.PostAfter(lazySendDelay, pending.handleTimer)
	} else if len(pending.buffer) > 0 {
		l.sendOutbox(pending)
	}
}

func (l *loop) sendOutbox(pending *outbox) {
	l.host.config.Endpoint.Send(pending.node, pending.kind, pending.buffer)
	pending.buffer, pending.isUrgent, pending.isTimerObsolete = pending.buffer[:0], false, true
}
