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
