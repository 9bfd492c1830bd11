package multiraft

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	// minCheckpointInterval separates a requested or failed checkpoint from the next.
	minCheckpointInterval = 500 * time.Millisecond
	// Applied entries stay in memory for one to two compactionIntervals, for replicas that
	// are slightly behind. Keeping them until a checkpoint slows the garbage collector.
	compactionInterval = time.Second
	// maxReplicatedEntries bounds those of them that all replicas have. Each is a pointer for the collector to follow.
	maxReplicatedEntries = 128
	// A log archives its applied entries beyond maxHeapEntries, which it reaches only while a replica lags.
	maxHeapEntries = 6 * maxReplicatedEntries
	minHeapEntries = 6
	// Entries count as many from 1/largeLogDivisor of the WAL's target size on: 1 MiB by default.
	largeLogDivisor = 1024
	// checkpointLogBytes starts a checkpoint whatever the schedule of the Machine, early enough for it to finish
	// before the replica drops appends.
	checkpointLogBytes = maxAcceptingLogBytes / 2
)

// truncation starts the checkpoints of a replica, and drops the entries that they cover from the WAL and from
// memory. It drops only applied entries. Any other entry may be the copy that a majority relies on, and no
// checkpoint of this replica could replace it.
type truncation struct {
	group *Group

	// copiedUntil is the elapsed time until which a peer may be copying or loading a checkpoint.
	copiedUntil atomic.Int64
	// copyReceiver is the directory.NodeID of the peer that has last extended copiedUntil.
	copyReceiver atomic.Uint64
	// retainedBytes is at least the size of the entries in memory that the checkpoint covers.
	retainedBytes atomic.Int64
	// logBytes is the size of all entries in memory at the last tick.
	logBytes atomic.Int64

	// appendedBytes is the size of the entries that the last successful checkpoint does not cover.
	appendedBytes         int
	isCheckpointRequested bool
	isCheckpointRunning   bool
	nextCheckpointAt      time.Duration
	// A checkpoint is due once the node has written dueLogBytes to the WAL.
	dueLogBytes int64
	flushWait   flushWait
	// loadedBytes is the size of the entries through loadedIndex that followed the checkpoint when it was loaded.
	// appendedBytes omits them. It is 0 once a checkpoint covers them all.
	loadedBytes int
	loadedIndex uint64

	// compactableIndex was applied at least compactionInterval before nextCompactionAt.
	compactableIndex uint64
	nextCompactionAt time.Duration
	// intervalBytes is the size of the entries that were appended in this compactionInterval.
	intervalBytes int
	// replicatedIndex is an index that all replicas have had. The leader sends it in each heartbeat, so
	// that a follower can still supply a lagging replica if it becomes the leader.
	replicatedIndex uint64
}

// recordAppend counts byteCount bytes of new WAL records.
func (t *truncation) recordAppend(byteCount int) {
	t.appendedBytes += byteCount
	t.intervalBytes += byteCount
}

// requestCheckpoint makes a following tick start a checkpoint.
func (t *truncation) requestCheckpoint() {
	t.isCheckpointRequested = true
	t.group.wakeAt = 0
}

// handleMachineLoad restarts the measurement of the log from a loaded checkpoint.
func (t *truncation) handleMachineLoad() {
	g := t.group
	t.appendedBytes, t.loadedBytes, t.loadedIndex = 0, 0, g.getLastEntry().index
	for _, entry := range g.listEntries(g.applied.index+1, t.loadedIndex+1) {
		t.loadedBytes += entry.Size()
	}
}

// handleMachineClose forgets the running checkpoint of the closed Machine, and what it had applied.
func (t *truncation) handleMachineClose() {
	t.isCheckpointRunning = false
	t.compactableIndex = 0
	t.flushWait = flushWait{}
	t.group.hasFailingCheckpoints.Store(false)
}

// scheduleLogRelease makes the group release its WAL records at a random point before
// the WAL reaches its target size. Otherwise all groups would be asked to at once.
func (t *truncation) scheduleLogRelease() {
	g := t.group
	targetBytes := g.host.config.LogTargetBytes
	t.dueLogBytes = g.host.writtenLogBytes.Load() + targetBytes/3 + g.loop.random.Int64N(targetBytes/2+1)
}

func (t *truncation) handleTick(now time.Duration) {
	g := t.group
	defer func() { t.logBytes.Store(g.node.GetLogBytes()) }()
	g.checkFlushWait(now)
	if g.canApply() {
		// A checkpoint has ended the flush backlog that paused apply.
		g.markDirty()
	}
	// The base record of a running checkpoint needs the entries that follow it.
	if t.isCheckpointRunning || g.splits.hasUnsavedChildren() {
		return
	}
	isBranch := g.getStorageState().isBranch()
	// A degraded replica needs the entries that follow the checkpoint that it copies.
	if g.machine != nil && !isBranch && !g.recovery.isDegraded() {
		t.compactReplicatedEntries(now)
	}
	if now < t.nextCheckpointAt {
		return
	}
	hasNewEntries := g.machine != nil && (g.applied.index > g.base.Index || isBranch)
	needsBaseRecord := t.isCheckpointRequested || isBranch || g.host.writtenLogBytes.Load() >= t.dueLogBytes
	if needsBaseRecord {
		t.isCheckpointRequested = false
		t.nextCheckpointAt = now + minCheckpointInterval
	}
	// A checkpoint would make the copy obsolete, so the schedule of the Machine waits.
	isRepairing := g.recovery.isDegraded() && g.recovery.isRunning
	switch {
	case hasNewEntries && (needsBaseRecord || t.appendedBytes >= checkpointLogBytes || !isRepairing && g.machine.NeedsCheckpoint()):
		t.startCheckpoint(needsBaseRecord)
	case needsBaseRecord:
		g.writeBase(nil)
	}
}

func (t *truncation) startCheckpoint(needsBaseRecord bool) {
	g := t.group
	t.isCheckpointRunning = true
	machine := g.machine
	// Unapplied entries keep counting, which bounds the log of a follower that flushes more slowly than its leader.
	coveredBytes := max(0, t.appendedBytes-countUnappliedBytes(g))
	metadata := checkpoint.Metadata{Index: g.applied.index, Term: g.applied.term, Membership: g.GetMembership()}
	machine.Checkpoint(metadata, func(err error) {
		g.loop.executor.Post(func() {
			if g.machine != machine {
				return
			}
			t.isCheckpointRunning = false
			if err != nil {
				t.handleCheckpointFailure(metadata.Index, err)
			} else {
				t.finishCheckpoint(metadata, coveredBytes, needsBaseRecord)
			}
		})
	})
}

func (t *truncation) handleCheckpointFailure(index uint64, err error) {
	g := t.group
	g.logger.Warn("checkpoint failed", "index", index, "error", err)
	t.flushWait.hasFailed = true
	g.hasFailingCheckpoints.Store(true)
	t.requestCheckpoint()
	t.nextCheckpointAt = g.loop.getNow() + minCheckpointInterval
	if errors.Is(err, codec.ErrCorrupt) {
		g.ReportCorruption(err)
	}
}

func (t *truncation) finishCheckpoint(metadata checkpoint.Metadata, coveredBytes int, needsBaseRecord bool) {
	g := t.group
	g.splits.adoptBranchStore()
	g.base = metadata
	t.flushWait = flushWait{}
	g.hasFailingCheckpoints.Store(false)
	t.appendedBytes -= coveredBytes
	if metadata.Index >= t.loadedIndex {
		t.loadedBytes = 0
	}
	// A base record repeats the entries that arrived during the checkpoint, so with many it waits until
	// the WAL needs it. A restart then finds the state of a crash right after the checkpoint.
	if needsBaseRecord || !t.isLargeLog(t.appendedBytes) {
		g.writeBase(nil)
	}
	t.limitRetainedLog()
}

func (t *truncation) compactReplicatedEntries(now time.Duration) {
	appliedIndex := t.group.applied.index
	if t.group.IsLeader() {
		t.replicatedIndex = t.getReplicatedIndex()
	}
	obsoleteIndex := min(t.replicatedIndex, appliedIndex)
	if t.isLargeLog(t.intervalBytes) {
		t.compactLog(obsoleteIndex)
	} else if obsoleteIndex > maxReplicatedEntries {
		t.compactLog(obsoleteIndex - maxReplicatedEntries)
	}
	if now >= t.nextCompactionAt {
		t.compactLog(min(t.compactableIndex, t.replicatedIndex))
		t.compactableIndex = appliedIndex
		t.nextCompactionAt = now + compactionInterval
		t.intervalBytes = 0
		// A group without writes has no checkpoints, which would apply a lower allowance.
		if accounts := t.group.host.config.Accounts; t.retainedBytes.Load() > 0 && accounts.RetainedLog.IsExceeded() {
			t.limitRetainedLog()
		}
	}
}

func (t *truncation) isLargeLog(byteCount int) bool {
	return int64(byteCount) > t.group.host.config.LogTargetBytes/largeLogDivisor
}

// getReplicatedIndex returns the highest applied index that all followers of this leader have.
func (t *truncation) getReplicatedIndex() uint64 {
	index := t.group.applied.index
	if t.group.node.IsReplicated() {
		return index
	}
	t.group.leadership.visitFollowers(func(_ directory.ReplicaID, progress *tracker.Progress) {
		index = min(index, progress.Match)
	})
	return index
}

// limitRetainedLog drops the oldest of the entries that only a lagging replica needs, down to the
// group's allowance. During a copy to a live peer it also keeps those of the last compactionInterval. Even an empty copy
// takes several round trips, so a remote replica would otherwise copy without end if the allowance held less.
func (t *truncation) limitRetainedLog() {
	g := t.group
	// The allowance is at least this share. Computing it visits every group, which few checkpoints need.
	shareBytes := g.host.getRetainedLogLimit() / max(4, len(*g.host.groups.Load()))
	getAllowance := sync.OnceValue(t.getRetainedLogAllowance)
	receiver := directory.NodeID(t.copyReceiver.Load())
	isCopied := int64(g.loop.getNow()) < t.copiedUntil.Load() && g.host.config.Endpoint.IsLive(receiver)
	retainedBytes := 0
	for index := g.base.Index; index > g.getCompactedEntry().index; index-- {
		isRecent := isCopied && index > t.compactableIndex
		sizeBytes := retainedBytes + g.node.GetEntryBytes(index)
		if !isRecent && sizeBytes > shareBytes && sizeBytes > getAllowance() {
			t.compactLog(index)
			break
		}
		retainedBytes = sizeBytes
	}
	t.retainedBytes.Store(int64(retainedBytes))
}

// getRetainedLogAllowance returns the group's share of getRetainedLogLimit, or what the other groups leave
// unused if that is more. Few groups lag at once, and a follower that is beyond the log must copy and load a
// checkpoint. The groups that a peer is copying share a second budget, since a copy is useless without the entries
// that follow it.
func (t *truncation) getRetainedLogAllowance() int {
	host := t.group.host
	budget := host.getRetainedLogLimit()
	now := int64(t.group.loop.getNow())
	isCopied := now < t.copiedUntil.Load()
	sharingCount := 0
	for _, other := range *host.groups.Load() {
		if !isCopied || now < other.truncation.copiedUntil.Load() {
			sharingCount++
		}
	}
	unusedBytes := budget - int(host.GetRetainedLogBytes()-t.retainedBytes.Load())
	return min(max(budget/max(1, sharingCount), unusedBytes), budget/4)
}

// getMaxHeapEntries returns maxHeapEntries, or fewer in proportion to a small Config.RetainedLogBytes.
func (h *Host) getMaxHeapEntries() int {
	return min(max(h.config.RetainedLogBytes/(defaultRetainedLogBytes/maxHeapEntries), minHeapEntries), maxHeapEntries)
}

// GetRetainedLogBytes returns the size of the entries that the node keeps only for lagging replicas.
func (h *Host) GetRetainedLogBytes() (total int64) {
	for _, group := range *h.groups.Load() {
		total += group.truncation.retainedBytes.Load()
	}
	return total
}

// compactLog drops the entries through index, which is applied, from memory. A replica
// that lacks one of them is then offered a checkpoint at or above index.
func (t *truncation) compactLog(index uint64) {
	g := t.group
	g.node.CompactLog(index)
	if index >= g.base.Index {
		t.retainedBytes.Store(0)
	}
}
