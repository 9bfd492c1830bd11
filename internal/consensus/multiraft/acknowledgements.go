package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
)

// acknowledgementTimers measures how long the voters of a leader take to acknowledge new entries. That time includes
// a backlog of the leader, the link, and the loop and the disk of the follower. One entry is timed for each follower:
// the first that the leader appends after the previous one was acknowledged.
type acknowledgementTimers []acknowledgementTimer

type acknowledgementTimer struct {
	follower directory.ReplicaID
	link     *appendLink
	// index is that of the timed entry, which was appended at startedAt. It is 0 while no entry is timed.
	index     uint64
	startedAt time.Duration
	// lastWait is the result for the previous entry.
	lastWait time.Duration
}

func (t acknowledgementTimers) findTimer(follower directory.ReplicaID) *acknowledgementTimer {
	for index := range t {
		if t[index].follower == follower {
			return &t[index]
		}
	}
	return nil
}

// startTimer times the entry with index, unless an earlier one is being timed.
func (t *acknowledgementTimers) startTimer(follower directory.ReplicaID, link *appendLink, index uint64) {
	timer := t.findTimer(follower)
	if timer == nil {
		*t = append(*t, acknowledgementTimer{follower: follower, link: link})
		timer = &(*t)[len(*t)-1]
	}
	if timer.index == 0 {
		timer.index, timer.startedAt = index, link.loop.getNow()
	}
}

// handleResponse takes a MsgAppResp of the current term.
func (t acknowledgementTimers) handleResponse(m *raftpb.Message, now time.Duration) {
	timer := t.findTimer(directory.ReplicaID(m.From))
	if timer != nil && timer.index != 0 && !m.Reject && m.Index >= timer.index {
		timer.index, timer.lastWait = 0, now-timer.startedAt
		timer.link.progress.RecordAnswer(timer.lastWait)
	}
}

// recordUnanswered runs on each tick of the leader.
func (t *acknowledgementTimers) recordUnanswered(membership *directory.Membership, now time.Duration) {
	*t = slices.DeleteFunc(*t, func(timer acknowledgementTimer) bool { return !membership.IsVoter(timer.follower) })
	for _, timer := range *t {
		if timer.index != 0 {
			timer.link.progress.RecordUnanswered(now - timer.startedAt)
		}
	}
}

// removeTimer forgets a follower that may have lost the timed entry.
func (t *acknowledgementTimers) removeTimer(follower directory.ReplicaID) {
	*t = slices.DeleteFunc(*t, func(timer acknowledgementTimer) bool { return timer.follower == follower })
}

// getWait returns the longer of the last result for follower and the age of its timed entry.
func (t acknowledgementTimers) getWait(follower directory.ReplicaID, now time.Duration) time.Duration {
	switch timer := t.findTimer(follower); {
	case timer == nil:
		return 0
	case timer.index == 0:
		return timer.lastWait
	default:
		return max(timer.lastWait, now-timer.startedAt)
	}
}
