package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// maxCommitStall exceeds the interval between the entries of an idle cell.
	maxCommitStall = 3 * time.Second
	// requiredDuration is how long a follower accepts entries after a pause has stalled the commits of its leader.
	requiredDuration = 30 * time.Second
	// announcedRequirementDuration is how long it does so after a heartbeat with isRequired. It exceeds a sparse interval.
	announcedRequirementDuration = 2 * time.Second
)

// appendPause makes a follower drop entries while Config.ShouldPauseAppends holds, which to Raft is message loss.
// That function sees only the links of this node. So the pause also ends if the leader announces that it needs this
// replica, or commits nothing without it.
type appendPause struct {
	isPaused bool
	// commitIndex is the highest that a leader has sent during the pause. It arrived at committedAt.
	commitIndex   uint64
	committedAt   time.Duration
	requiredUntil time.Duration
}

func (p *appendPause) recordRequirement(now time.Duration) {
	p.requiredUntil = max(p.requiredUntil, now+announcedRequirementDuration)
}

// shouldDropEntries reports whether g must ignore m, a MsgApp with entries.
func (p *appendPause) shouldDropEntries(g *Group, m *raftpb.Message) bool {
	lacksMemory := g.lacksMemoryForEntries(m.Entries)
	if lacksMemory && !g.HasFailingCheckpoints() {
		return true
	}
	shouldPause := g.host.config.ShouldPauseAppends
	if !lacksMemory && (shouldPause == nil || !shouldPause(g)) {
		p.isPaused = false
		return false
	}
	now := g.loop.getNow()
	if !p.isPaused || m.Commit > p.commitIndex {
		p.commitIndex, p.committedAt = m.Commit, now
	}
	if now-p.committedAt > maxCommitStall {
		p.requiredUntil = now + requiredDuration
	}
	p.isPaused = now >= p.requiredUntil
	return p.isPaused
}
