package multiraft

import (
	"maps"
	"sync"

	"github.com/muralto/cutline/internal/model/directory"
)

// LeaderStatus describes a group as its leader sees it.
type LeaderStatus struct {
	Group      directory.GroupID    `json:"group"`
	Membership directory.Membership `json:"membership"`
	// FormerVoters is the result of Group.GetFormerVoters.
	FormerVoters []directory.ReplicaID `json:"former_voters,omitempty"`
	// CaughtUp holds the leader, the voters that could take over at once, and the learners that have nearly the whole log.
	CaughtUp []directory.ReplicaID `json:"caught_up"`
	// LaggingVoters is the result of Group.GetLaggingVoters.
	LaggingVoters []directory.ReplicaID `json:"lagging_voters,omitempty"`
	// LackingHistory holds the replicas that have not yet copied their older history.
	LackingHistory []directory.ReplicaID `json:"lacking_history,omitempty"`
	// CheckpointBytes is the size of the files that a new replica copies.
	CheckpointBytes int64 `json:"checkpoint_bytes"`
}

// InspectLeaders calls done, on a loop, with the groups that this node leads.
func (h *Host) InspectLeaders(done func([]LeaderStatus)) {
	inspectLoops(h, (*loop).inspectLeaders, done)
}

// inspectLoops runs inspect on each loop of h, and then done, on one of them, with all results.
func inspectLoops[Status any](h *Host, inspect func(*loop) []Status, done func([]Status)) {
	var mutex sync.Mutex
	var statuses []Status
	pendingCount := len(h.loops)
	for _, inspected := range h.loops {
		inspected.executor.Post(func() {
			found := inspect(inspected)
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
			LaggingVoters:   g.GetLaggingVoters(),
			CheckpointBytes: g.recovery.store.GetSizeBytes(),
		}
		for _, member := range status.Membership.ListReplicas() {
			if member == g.replicaID || g.leadership.isCaughtUp(member, now) {
				status.CaughtUp = append(status.CaughtUp, member)
			}
			if g.leadership.getHistoryGap(member).IsOpen {
				status.LackingHistory = append(status.LackingHistory, member)
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// DataState tells whether a replica can be the source of an epoch. The values are part of the peer protocol.
type DataState uint8

const (
	// DataAbsent marks a replica without a usable checkpoint.
	DataAbsent DataState = iota
	// DataLoading marks a replica that will soon have a Machine.
	DataLoading
	// DataUnverified marks a replica on a restored disk, which loads its Machine only once it is admitted.
	DataUnverified
	// DataLoaded marks a replica with a Machine.
	DataLoaded
)

// ReplicaStatus describes a replica, whether or not its group has a leader.
type ReplicaStatus struct {
	Group      directory.GroupID    `json:"group"`
	ID         directory.ReplicaID  `json:"id"`
	Membership directory.Membership `json:"membership"`
	Data       DataState            `json:"data"`
	HasLeader  bool                 `json:"has_leader,omitempty"`
	Term       uint64               `json:"term"`
	// LastTerm and LastIndex name the last entry of the log.
	LastTerm  uint64 `json:"last_term"`
	LastIndex uint64 `json:"last_index"`
	// A replica without data needs a checkpoint at or above BaseIndex. One with data can write one at CommitIndex.
	BaseIndex   uint64 `json:"base_index,omitempty"`
	CommitIndex uint64 `json:"commit_index,omitempty"`
	// A replica on a restored disk supports no log, not even its own, that ends before FloorTerm and FloorIndex.
	FloorTerm  uint64 `json:"floor_term,omitempty"`
	FloorIndex uint64 `json:"floor_index,omitempty"`
	// NeedsAllVoters is set for a replica on a restored disk, with or without data, until each voter has answered it.
	NeedsAllVoters bool `json:"needs_all_voters,omitempty"`
	// IsCopiedWithinEpoch is NeedsAllVoters, except for the source of an epoch that starts on this copy. It is also set for
	// the source of a recovery that may be older than the copy.
	IsCopiedWithinEpoch bool `json:"is_copied_within_epoch,omitempty"`
	// NewestEpoch is the highest that the replica has seen. It takes no part in an earlier one.
	NewestEpoch directory.Epoch `json:"newest_epoch,omitempty"`
	// IsFenced is set if the replica is no member of NewestEpoch. Releases up to 0.4 omit it.
	IsFenced bool `json:"is_fenced,omitempty"`
	// HasUnappliedSplit is set for a loaded replica whose apply is paused before a committed split.
	HasUnappliedSplit bool `json:"has_unapplied_split,omitempty"`
	// LacksHistory is set while the replica has not copied its older history.
	LacksHistory bool `json:"lacks_history,omitempty"`
}

// InspectReplicas calls done, on a loop, with all replicas of this node.
func (h *Host) InspectReplicas(done func([]ReplicaStatus)) {
	inspectLoops(h, (*loop).inspectReplicas, done)
}

func (l *loop) inspectReplicas() (statuses []ReplicaStatus) {
	for _, g := range l.groups {
		last := g.getLastEntry()
		statuses = append(statuses, ReplicaStatus{
			Group: g.id, ID: g.replicaID, Membership: g.GetMembership(), Data: g.getDataState(),
			HasLeader: g.getRole() != roleLeaderless && g.isLive(g.leader) && (!g.IsLeader() || g.hasLiveQuorum()),
			Term:      g.hardState.Term, LastTerm: last.term, LastIndex: last.index,
			BaseIndex: g.base.Index, CommitIndex: g.hardState.Commit,
			FloorTerm: g.admission.voteFloor.term, FloorIndex: g.admission.voteFloor.index,
			NeedsAllVoters: g.admission.needsFloors(), IsCopiedWithinEpoch: g.admission.appliesCopyRule(),
			NewestEpoch: g.fence.newestEpoch, IsFenced: g.fence.isFenced(), HasUnappliedSplit: g.machine != nil && g.hasUnappliedSplit(),
			LacksHistory: g.getHistoryGap().IsOpen,
		})
		if status := statuses[len(statuses)-1]; status.HasUnappliedSplit && !status.HasLeader {
			// A recovery waits for the keys that the replica has after that split.
			l.executor.Post(func() {
				if !g.isDeleted() {
					g.drainBacklog()
				}
			})
		}
	}
	return statuses
}

// ListTombstones returns, by group, the memberships that have removed the replicas of this node.
func (h *Host) ListTombstones() map[directory.GroupID]directory.Membership {
	h.groupsMutex.Lock()
	defer h.groupsMutex.Unlock()
	return maps.Clone(h.tombstones)
}

func (g *Group) getDataState() DataState {
	switch {
	case g.fence.state > fenceIntact:
		return DataAbsent
	case g.machine != nil:
		return DataLoaded
	case g.admission.needsFloors():
		if g.getStorageState().hasIntactStore() || g.splits.isAwaitingParent {
			return DataUnverified
		}
		return DataAbsent
	case g.getStorageState().hasIntactStore() || g.splits.isAwaitingParent:
		return DataLoading
	default:
		return DataAbsent
	}
}
