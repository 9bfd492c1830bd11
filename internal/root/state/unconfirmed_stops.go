package state

import "github.com/muralto/cutline/internal/model/directory"

// markUnconfirmedStops sets directory.Node.IsStopUnconfirmed in each node that change has retired, unless that node is
// known to serve no client. A node that is cut off does not learn of its retirement, and may run even though its
// successor has its address. previous precedes change.
func (s *State) markUnconfirmedStops(previous *directory.Directory, change *Change) {
	// A recovery of the root adopts nodes with their flags.
	if s.Directory == previous || s.Directory.FeatureLevel < directory.FeatureLevelCorrectedApply || change.RecoverRoot != nil ||
		change.Placement != nil && change.Placement.RefusesClients {
		return
	}
	for index := range s.Directory.Nodes {
		node := &s.Directory.Nodes[index]
		if !node.Retired {
			continue
		}
		// MergeLostChanges adds a decommissioned node with its flag, and retires another if its name is in use.
		earlier := previous.GetNode(node.ID)
		isNewlyRetired := earlier == nil && !node.Decommissioning || earlier != nil && !earlier.Retired
		// The RetiredVersion of such a flag belongs to the lost history.
		hasMergedFlag := node.IsStopUnconfirmed && (earlier == nil || !earlier.IsStopUnconfirmed)
		if isNewlyRetired || hasMergedFlag {
			s.Directory = s.Directory.Clone()
			s.Directory.Nodes[index].IsStopUnconfirmed = true
			s.Directory.Version++
			s.Directory.Nodes[index].RetiredVersion = s.Directory.Version
		}
	}
}
