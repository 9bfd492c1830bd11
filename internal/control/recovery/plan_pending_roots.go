package recovery

import (
	"maps"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// An interrupted recovery of the root ends by itself if its source answers and has not tried to start the epoch
// (Service.abandonEpoch), or has started it. Otherwise the epoch is undecided, and only another command ends it.

// listUndecidedRoots returns the undecided recoveries of the root above membership that node reports.
func (s *survey) listUndecidedRoots(node directory.NodeID, membership directory.Membership) []Pending {
	return slices.DeleteFunc(slices.Clone(s.reports[node].PendingRoots), func(pending Pending) bool {
		source := s.findReplica(directory.RootGroupID, pending.Source)
		return pending.Epoch <= membership.GetEpoch() || source != nil && source.NewestEpoch < pending.Epoch
	})
}

// awaitsUndecidedRoot reports whether the root replica of node, which has answered, cannot become admitted in the
// epoch of membership.
func (s *survey) awaitsUndecidedRoot(node directory.NodeID, membership directory.Membership) bool {
	return !s.reports[node].IsRootAdmitted && len(s.listUndecidedRoots(node, membership)) > 0
}

// planUndecidedRoots adds the silent sources of undecided recoveries to planned, because they may have acknowledged
// changes in their epochs. It returns the highest undecided epoch, or 0.
func (s *survey) planUndecidedRoots(planned *plan, membership directory.Membership) (highest directory.Epoch) {
	for _, node := range slices.Sorted(maps.Keys(s.reports)) {
		for _, pending := range s.listUndecidedRoots(node, membership) {
			highest = max(highest, pending.Epoch)
			if source := s.cluster.GetNode(pending.Source); source != nil && s.reports[pending.Source] == nil {
				planned.response.SilentSources = append(planned.response.SilentSources, source.Name)
				planned.response.SilentNodes = append(planned.response.SilentNodes, source.Name)
			}
		}
	}
	return highest
}

// newRootPending returns the Pending of first, the membership of a new epoch of the root, at cutOffset. A repeated command
// gets that of its predecessor, which a slow disk has stored meanwhile.
func (s *survey) newRootPending(first *directory.Membership, cutOffset uint64) Pending {
	pending := Pending{Cell: directory.RootGroupID, Epoch: first.GetEpoch(), Source: first.Voters[0].GetNode()}
	if s.cluster.FeatureLevel < directory.FeatureLevelLineages {
		return pending
	}
	pending.ID = pending.Epoch.NewRecoveryID(cutOffset)
	for _, earlier := range s.listIdentifiedRoots() {
		if earlier.Epoch == pending.Epoch && earlier.Source == pending.Source {
			pending.ID = earlier.ID
		}
	}
	return pending
}

// listIdentifiedRoots returns the pending recoveries of the root that have an ID.
func (s *survey) listIdentifiedRoots() (identified []Pending) {
	for _, node := range slices.Sorted(maps.Keys(s.reports)) {
		identified = append(identified, s.reports[node].PendingRoots...)
	}
	return slices.DeleteFunc(identified, func(pending Pending) bool { return pending.ID == 0 })
}

// addRecoveryIDs returns cluster with the ID of started, after those of the attempts that it gives up. The source of such an
// attempt then follows started when it returns, like any node of an earlier epoch.
func (s *survey) addRecoveryIDs(cluster *directory.Directory, started Pending) *directory.Directory {
	if started.ID == 0 {
		return cluster
	}
	cluster = cluster.Clone()
	for _, pending := range s.listIdentifiedRoots() {
		if pending.ID != started.ID {
			cluster.RootRecoveryIDs = directory.AppendRecoveryIDs(cluster.RootRecoveryIDs, pending.ID)
		}
	}
	cluster.RootRecoveryIDs = directory.AppendRecoveryIDs(cluster.RootRecoveryIDs, started.ID)
	return cluster
}
