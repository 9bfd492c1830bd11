package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// diskShareRefusal states that a node has no share left for the history of a cell, until the elapsed time expiresAt.
type diskShareRefusal struct {
	err       *cutlinev1.Error
	expiresAt time.Duration
	// isUnconditional is set if err applies even while the cell does not need that node.
	isUnconditional bool
}

// diskShareRefusals is immutable once it is published.
type diskShareRefusals map[directory.NodeID]diskShareRefusal

// diskSharePause is the permission of the leader to accept no entries and no copy, until the elapsed time expiresAt.
type diskSharePause struct {
	leaderFileBytes int64
	expiresAt       time.Duration
}

// MeasureFiles passes done, on any goroutine, the stored size of the keys of the local replica of the cell with id, and
// the nodes of its voters. Both are zero if the replica has closed, or its files cannot be read.
func (m *Manager) MeasureFiles(id directory.GroupID, done func(sizeBytes int64, voters []directory.NodeID)) {
	m.runOnReplica(id, func(*cutlinev1.Error) { done(0, nil) }, func(r *replica) {
		view, keys := r.history.NewView(), r.cell.GetRange()
		voters := directory.ListNodes(r.group.GetMembership().ListVoters())
		m.config.ReadWorkers.Post(func() {
			defer view.Release()
			if sizeBytes, err := view.MeasureOwnBytes(keys); err != nil {
				r.reportIfCorrupt(err)
				done(0, nil)
			} else {
				done(sizeBytes, voters)
			}
		})
	})
}

// RefuseHistory records for duration that node has no share left for the cell with id. The local replica, if there is one,
// refuses all puts and increments with err if isUnconditional is set, or while the cell needs that node. mayPause is set if
// this replica leads, and needs no acknowledgement of node. Calls must not be concurrent.
func (m *Manager) RefuseHistory(
	id directory.GroupID, node directory.NodeID, err *cutlinev1.Error, isUnconditional bool, duration time.Duration,
) (mayPause bool) {
	target, refusal := m.registry.Load().findReplica(id)
	if refusal != nil {
		return false
	}
	now, refusals := m.config.Clock.GetElapsed(), make(diskShareRefusals)
	if previous := target.quota.diskShare.Load(); previous != nil {
		maps.Copy(refusals, *previous)
		maps.DeleteFunc(refusals, func(_ directory.NodeID, refusal diskShareRefusal) bool { return now >= refusal.expiresAt })
	}
	refusals[node] = diskShareRefusal{err: err, expiresAt: now + duration, isUnconditional: isUnconditional}
	target.quota.diskShare.Store(&refusals)

	// A change of the membership and a merge wait until their replicas have caught up.
	membership := target.group.GetMembership()
	isJoining := membership.IsChanging() && slices.Contains(directory.ListNodes(membership.ListJoining()), node)
	return target.group.IsLeader() && !isJoining && !target.descriptor.Load().merge.IsFrozen() &&
		target.findBlockingRefusal(refusals, target.group.GetLaggingVoters()) == nil
}

// findBlockingRefusal returns the error of this node, or of a voter if the others with space that are not in
// excludedVoters are no majority.
func (r *replica) findBlockingRefusal(refusals diskShareRefusals, excludedVoters []directory.ReplicaID) *cutlinev1.Error {
	now := r.config.Clock.GetElapsed()
	isRefusing := func(voter directory.ReplicaID) bool { return now < refusals[voter.GetNode()].expiresAt }
	if self := r.group.GetReplicaID(); isRefusing(self) {
		return refusals[self.GetNode()].err
	}
	membership := r.group.GetMembership()
	voters := membership.ListVoters()
	index := slices.IndexFunc(voters, isRefusing)
	if index < 0 || membership.HasQuorum(func(voter directory.ReplicaID) bool {
		return !isRefusing(voter) && !slices.Contains(excludedVoters, voter) && r.config.HasSpace(voter)
	}) {
		return nil
	}
	return refusals[voters[index].GetNode()].err
}

// findUnconditionalRefusal returns the error of the first replica of the cell whose refusal has isUnconditional set.
func (r *replica) findUnconditionalRefusal(refusals diskShareRefusals) *cutlinev1.Error {
	now, firstNode, err := r.config.Clock.GetElapsed(), directory.NodeID(0), (*cutlinev1.Error)(nil)
	for node, refusal := range refusals {
		if refusal.isUnconditional && now < refusal.expiresAt && (err == nil || node < firstNode) && r.group.GetMembership().HasNode(node) {
			firstNode, err = node, refusal.err
		}
	}
	return err
}

// checkDiskShare returns the error of RefuseHistory if that applies to operation.
func (r *replica) checkDiskShare(operation *cutlinev1.Operation) *cutlinev1.Error {
	refusals := r.quota.diskShare.Load()
	if refusals == nil || operation.Type == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE || !operation.CanGrow() {
		return nil
	}
	if err := cmp.Or(r.findUnconditionalRefusal(*refusals), r.findBlockingRefusal(*refusals, nil)); err != nil {
		return cloneError(err)
	}
	return nil
}

// PauseForDiskShare records for duration that the leader of the cell with id, whose files have leaderFileBytes, lets the
// local replica pause. It is safe for concurrent use.
func (m *Manager) PauseForDiskShare(id directory.GroupID, leaderFileBytes int64, duration time.Duration) {
	if target, refusal := m.registry.Load().findReplica(id); refusal == nil {
		target.quota.pause.Store(&diskSharePause{leaderFileBytes: leaderFileBytes, expiresAt: m.config.Clock.GetElapsed() + duration})
	}
}

// GetDiskSharePause returns the last result of PauseForDiskShare for the cell with id, unless that has expired. It is safe
// for concurrent use.
func (m *Manager) GetDiskSharePause(id directory.GroupID) (leaderFileBytes int64, isPaused bool) {
	if target := m.registry.Load().byID[id]; target != nil {
		if pause := target.quota.pause.Load(); pause != nil && m.config.Clock.GetElapsed() < pause.expiresAt {
			return pause.leaderFileBytes, true
		}
	}
	return 0, false
}
