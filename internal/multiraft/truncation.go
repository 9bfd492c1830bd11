package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/muralto/cutline/internal/checkpoint"
	"github.com/muralto/cutline/internal/directory"
)

const (
	// minCheckpointInterval separates a requested or failed checkpoint from the next.
	minCheckpointInterval = 500 * time.Millisecond
	// followerLogDivisor: a follower keeps this fraction of a leader's retained
	// bytes, for the replicas that are slightly behind when it becomes the leader.
	followerLogDivisor = 32
)

type checkpointState struct {
	// base describes the checkpoint that the log continues.
	base checkpoint.Metadata
	// appendedBytes is the size of the entries since the last successful checkpoint began.
	appendedBytes         int
	isCheckpointRequested bool
	isCheckpointRunning   bool
	nextCheckpointAt      time.Duration
}

func (g *Group) tickCheckpoint(now time.Duration) {
	if g.isCheckpointRunning || now < g.nextCheckpointAt {
		return
	}
	hasNewEntries := g.machine != nil && g.applied.index > g.base.Index
	if g.isCheckpointRequested {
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
				g.finishCheckpoint(metadata, appendedBytes, err)
			}
		})
	})
}

func (g *Group) finishCheckpoint(metadata checkpoint.Metadata, appendedBytes int, err error) {
	g.isCheckpointRunning = false
	if err != nil {
		g.logger.Warn("checkpoint failed", "index", metadata.Index, "error", err)
		g.isCheckpointRequested, g.nextCheckpointAt = true, g.loop.getNow()+minCheckpointInterval
		return
	}
	g.base, g.appendedBytes = metadata, g.appendedBytes-appendedBytes
	g.writeBase(nil)
	confState := convertMembership(metadata.Membership)
	_, err = g.storage.CreateSnapshot(metadata.Index, &confState, nil)
	mustSucceed(err)
	g.compactLog()
}

// compactLog drops entries that the checkpoint covers from memory. It keeps those
// that a follower lacks, within the group's share of Config.RetainedLogBytes.
func (g *Group) compactLog() {
	retainedBytes := g.host.config.RetainedLogBytes / max(4, len(*g.host.groups.Load()))
	slackBytes := retainedBytes / followerLogDivisor
	lowestMatch := g.base.Index
	if g.IsLeader() {
		g.visitFollowers(func(_ directory.ReplicaID, progress *tracker.Progress) {
			lowestMatch = min(lowestMatch, progress.Match)
		})
	}
	firstIndex, err := g.storage.FirstIndex()
	mustSucceed(err)
	entries := g.listEntries(firstIndex, g.base.Index+1)
	size := 0
	for index := len(entries) - 1; index >= 0; index-- {
		entry := &entries[index]
		if size += entry.Size(); size > retainedBytes || size > slackBytes && entry.Index <= lowestMatch {
			mustSucceed(g.storage.Compact(entry.Index))
			return
		}
	}
}
