package multiraft

import (
	"sync"

	"github.com/muralto/cutline/internal/model/directory"
)

// LeaderStatus describes a group as its leader sees it.
type LeaderStatus struct {
	Group      directory.GroupID    `json:"group"`
	Membership directory.Membership `json:"membership"`
	// FormerVoters is the result of Group.GetFormerVoters.
	FormerVoters []directory.ReplicaID `json:"former_voters,omitempty"`
	// CaughtUp holds the leader, and the replicas that could take over at once.
	CaughtUp []directory.ReplicaID `json:"caught_up"`
	// CheckpointBytes is the size of the files that a new replica copies.
	CheckpointBytes int64 `json:"checkpoint_bytes"`
}

// InspectLeaders calls done, on a loop, with the groups that this node leads.
func (h *Host) InspectLeaders(done func([]LeaderStatus)) {
	var mutex sync.Mutex
	var statuses []LeaderStatus
	pendingCount := len(h.loops)
	for _, inspected := range h.loops {
		inspected.executor.Post(func() {
			found := inspected.inspectLeaders()
			mutex.Lock()
			statuses = append(statuses, found...)
			pendingCount--
			isComplete := pendingCount == 0
			mutex.Unlock()
			if isComplete {
				done(statuses)
			}
		})
	}
}

func (l *loop) inspectLeaders() (statuses []LeaderStatus) {
	now := l.getNow()
	for _, g := range l.groups {
		if !g.IsLeader() || g.machine == nil {
			continue
		}
		status := LeaderStatus{
			Group:           g.id,
			Membership:      g.GetMembership(),
			FormerVoters:    g.GetFormerVoters(),
			CheckpointBytes: g.recovery.store.GetSizeBytes(),
		}
		for _, member := range status.Membership.ListReplicas() {
			if member == g.replicaID || g.leadership.isCaughtUp(member, now) {
				status.CaughtUp = append(status.CaughtUp, member)
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}
