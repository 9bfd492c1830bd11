package multiraft

import (
	"errors"
	"slices"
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
	// Entries count as many from 1/largeLogDivisor of the WAL's target size on: 1 MiB by default.
	largeLogDivisor = 1024
)

type checkpointState struct {
	// base describes the checkpoint that the log continues.
	base checkpoint.Metadata
	// appendedBytes is the size of the entries since the last successful checkpoint began.
	appendedBytes         int
	isCheckpointRequested bool
	isCheckpointRunning   bool
	nextCheckpointAt      time.Duration
	// compactableIndex was applied at least compactionInterval before nextCompactionAt.
	compactableIndex uint64
	nextCompactionAt time.Duration
	// intervalBytes is the size of the entries that were appended in this compactionInterval.
	intervalBytes int
	// replicatedIndex is an index that all replicas have had. The leader sends it in each MsgApp, so
	// that a follower can still supply a lagging replica if it becomes the leader.
	replicatedIndex uint64
	// A checkpoint is due once the node has written dueLogBytes to the WAL.
	dueLogBytes int64
	// copiedUntil is the elapsed time until which a peer may be copying or loading a checkpoint.
	copiedUntil atomic.Int64
	// retainedBytes is at least the size of the entries in memory that the checkpoint covers.
	retainedBytes atomic.Int64
}

// scheduleLogRelease makes the group release its WAL records at a random point before
// the WAL reaches its target size. Otherwise all groups would be asked to at once.
func (g *Group) scheduleLogRelease() {
	targetBytes := g.host.config.LogTargetBytes
	g.dueLogBytes = g.host.writtenLogBytes.Load() + targetBytes/3 + g.loop.random.Int64N(targetBytes/2+1)
}

func (g *Group) tickCheckpoint(now time.Duration) {
	// The base record of a running checkpoint needs the entries that follow it.
	if g.isCheckpointRunning || g.hasUnsavedChildren() {
		return
	}
	if g.machine != nil && g.branchNumber == 0 {
		g.tickCompaction(now)
	}
	if now < g.nextCheckpointAt {
		return
	}
	hasNewEntries := g.machine != nil && (g.applied.index > g.base.Index || g.branchNumber != 0)
	needsBaseRecord := g.isCheckpointRequested || g.branchNumber != 0 || g.host.writtenLogBytes.Load() >= g.dueLogBytes
	if needsBaseRecord {
		g.isCheckpointRequested, g.nextCheckpointAt = false, now+minCheckpointInterval
		if !hasNewEntries {
			g.writeBase(nil)
			return
		}
	} else if !hasNewEntries || !g.machine.NeedsCheckpoint() {
		return
	}
	g.isCheckpointRunning = true
	machine, appendedBytes := g.machine, g.appendedBytes
	metadata := checkpoint.Metadata{Index: g.applied.index, Term: g.applied.term, Membership: g.GetMembership()}
	machine.Checkpoint(metadata, func(err error) {
		g.loop.executor.Post(func() {
			if g.machine == machine {
				g.finishCheckpoint(metadata, appendedBytes, needsBaseRecord, err)
			}
		})
	})
}

func (g *Group) tickCompaction(now time.Duration) {
	if g.IsLeader() {
		g.replicatedIndex = g.getReplicatedIndex()
	}
	if g.isLargeLog(g.intervalBytes) {
		g.compactLog(min(g.replicatedIndex, g.applied.index))
	}
	if now >= g.nextCompactionAt {
		g.compactLog(min(g.compactableIndex, g.replicatedIndex))
		g.compactableIndex, g.nextCompactionAt, g.intervalBytes = g.applied.index, now+compactionInterval, 0
	}
}

func (g *Group) isLargeLog(byteCount int) bool {
	return int64(byteCount) > g.host.config.LogTargetBytes/largeLogDivisor
}

func (g *Group) finishCheckpoint(metadata checkpoint.Metadata, appendedBytes int, needsBaseRecord bool, err error) {
	g.isCheckpointRunning = false
	if err != nil {
		g.logger.Warn("checkpoint failed", "index", metadata.Index, "error", err)
		g.requestCheckpoint()
		g.nextCheckpointAt = g.loop.getNow() + minCheckpointInterval
		if errors.Is(err, codec.ErrCorrupt) {
			g.ReportCorruption(err)
		}
		return
	}
	if g.branchNumber != 0 {
		g.storeNumber, g.lastStoreNumber, g.branchNumber = g.branchNumber, max(g.lastStoreNumber, g.branchNumber), 0
	}
	g.base, g.appendedBytes = metadata, g.appendedBytes-appendedBytes
	// A base record repeats the entries that arrived during the checkpoint, so with many it waits until
	// the WAL needs it. A restart then finds the state of a crash right after the checkpoint.
	if needsBaseRecord || !g.isLargeLog(g.appendedBytes) {
		g.writeBase(nil)
	}
	g.limitRetainedLog()
}

// getReplicatedIndex returns the highest applied index that all followers of this leader have.
func (g *Group) getReplicatedIndex() uint64 {
	index := g.applied.index
	g.visitFollowers(func(_ directory.ReplicaID, progress *tracker.Progress) { index = min(index, progress.Match) })
	return index
}

// limitRetainedLog drops the oldest of the entries that only a lagging replica needs, down to the
// group's allowance.
func (g *Group) limitRetainedLog() {
	allowance := g.getRetainedLogAllowance()
	retainedBytes := 0
	for _, entry := range slices.Backward(g.listEntries(g.getCompactedEntry().index+1, g.base.Index+1)) {
		if retainedBytes+entry.Size() > allowance {
			g.compactLog(entry.Index)
			break
		}
		retainedBytes += entry.Size()
	}
	g.retainedBytes.Store(int64(retainedBytes))
}

// getRetainedLogAllowance returns the group's share of Config.RetainedLogBytes, or what the other groups leave
// unused if that is more. Few groups lag at once, and a follower that is beyond the log needs a copy of its whole
// cell. The groups that a peer is copying share a second budget, since a copy is useless without the entries
// that follow it.
func (g *Group) getRetainedLogAllowance() int {
	budget := g.host.config.RetainedLogBytes
	now := int64(g.loop.getNow())
	isCopied := now < g.copiedUntil.Load()
	sharingCount := 0
	for _, other := range *g.host.groups.Load() {
		if !isCopied || now < other.copiedUntil.Load() {
			sharingCount++
		}
	}
	unusedBytes := budget - int(g.host.GetRetainedLogBytes()-g.retainedBytes.Load())
	return min(max(budget/max(1, sharingCount), unusedBytes), budget/4)
}

// GetRetainedLogBytes returns the size of the entries that the node keeps only for lagging replicas.
func (h *Host) GetRetainedLogBytes() (total int64) {
	for _, group := range *h.groups.Load() {
		total += group.retainedBytes.Load()
	}
	return total
}

// compactLog drops the entries through index, which is applied, from memory. A replica
// that lacks one of them is then offered a checkpoint at or above index.
func (g *Group) compactLog(index uint64) {
	if index > g.getCompactedEntry().index {
		_, err := g.storage.CreateSnapshot(index, nil, nil)
		mustSucceed(err)
		mustSucceed(g.storage.Compact(index))
	}
	if index >= g.base.Index {
		g.retainedBytes.Store(0)
	}
}

// getCompactedEntry returns the entry that precedes those in memory.
func (g *Group) getCompactedEntry() entryID {
	snapshot, err := g.storage.Snapshot()
	mustSucceed(err)
	return entryID{term: snapshot.Metadata.Term, index: snapshot.Metadata.Index}
}
