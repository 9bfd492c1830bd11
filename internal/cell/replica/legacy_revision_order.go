package replica

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// This file serves the nodes of v0.3 during a rolling upgrade, which compare the revisions of different cells.
// Nothing in it has an effect from directory.FeatureLevelNamespaces on.

const (
	// etcdMarkerLimit in Operation.Limit marks a transaction of the etcd API of v0.3.
	etcdMarkerLimit = 1
	// maxClassLead is how long before the time of its revision a transaction with a class may be proposed.
	maxClassLead = 4096 * time.Microsecond
)

// admitToRevisionClass gives proposal the class of the cell if it may attach a key to a lease, because a node of
// v0.3 tells fencing tokens without a key apart by their class. It finishes proposal if it returns false.
func (r *replica) admitToRevisionClass(proposal *txnProposal) bool {
	if r.manager.hasFeatureLevel(directory.FeatureLevelNamespaces) {
		return true
	}
	attempt := proposal.getAttempt()
	if attempt.Operation.Limit == etcdMarkerLimit {
		// That node needs a revision that no other cell assigns.
		attempt.finishWithError(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
			"the leader of cell %d is upgraded, and serves etcd only in namespaces; upgrade all nodes, and then "+
				"run: cutline namespace create default --from-prefix PREFIX", r.id))
		return false
	}
	if !hasLeasedPut(attempt.Operation) {
		return true
	}
	// Above one proposal for each revision of the class, revisions would outrun cluster time.
	const period = directory.RevisionClassCount * time.Microsecond
	now := r.config.Clock.GetElapsed()
	reservedUntil := max(r.txns.classReservedUntil, now) + period
	if reservedUntil > now+maxClassLead {
		attempt.finishWithError(newUnavailableError("cell %d writes leased keys at most once per %v", r.id, period))
		return false
	}
	r.txns.classReservedUntil = reservedUntil
	proposal.revisionClass = new(r.findRevisionClass())
	return true
}

func hasLeasedPut(operation *cutlinev1.Operation) bool {
	request, _ := operation.DecodeTxn() // An invalid one has no puts.
	for put := range request.ListPuts() {
		if put.Lease != 0 {
			return true
		}
	}
	return false
}

// findRevisionClass returns 0 if the directory lacks the cell.
func (r *replica) findRevisionClass() directory.RevisionClass {
	current := r.manager.cluster.Load()
	if current == nil {
		return 0
	}
	index := slices.IndexFunc(current.Cells, func(listed directory.Cell) bool { return listed.ID == r.id })
	if index < 0 {
		return 0
	}
	return current.ListRevisionClasses()[index]
}

// GetHighestRevision covers each write that a replica of this node has applied or acknowledged.
func (m *Manager) GetHighestRevision() (highest int64) {
	for _, r := range m.registry.Load().sorted {
		highest = max(highest, r.position.Load(), r.acknowledgedRevision.Load())
	}
	return highest
}

// ListPossibleLeaders returns the nodes that lead the cells of this node, without duplicates. For a cell whose leader
// it does not know, those are all voters.
func (m *Manager) ListPossibleLeaders() (leaders []directory.NodeID) {
	for _, r := range m.registry.Load().sorted {
		if leader := r.group.GetLeader(); leader != 0 {
			leaders = append(leaders, leader)
			continue
		}
		membership := r.group.GetMembership()
		for _, voter := range membership.ListVoters() {
			leaders = append(leaders, voter.GetNode())
		}
	}
	slices.Sort(leaders)
	return slices.Compact(leaders)
}
