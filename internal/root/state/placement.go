package state

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// PlacementChange changes what the balancers act on. Exactly one of the fields from UpdateRule on is set.
type PlacementChange struct {
	// AuthorID is the principal that requested the change, or 0. It needs directory.FeatureLevelStrictApply.
	AuthorID uint32 `json:"author_id,omitempty"`
	// RefusesClients is set if RetireNode has reported a directory in which it is drained. It needs
	// directory.FeatureLevelCorrectedApply.
	RefusesClients bool `json:"refuses_clients,omitempty"`
	// MaxRetiredVersion, if set, limits ConfirmStop to the nodes whose directory.Node.RetiredVersion does not exceed it.
	MaxRetiredVersion *uint64 `json:"max_retired_version,omitempty"`

	UpdateRule *policy.RuleUpdate `json:"update_rule,omitempty"`
	UpdateNode *policy.NodeUpdate `json:"update_node,omitempty"`
	// RetireNode ends the decommissioning of a node, unless that was cancelled or a group has the node.
	RetireNode directory.NodeID `json:"retire_node,omitempty"`
	// ReinstateNode gives a retired node its name back, and retires its successor at the same address.
	ReinstateNode directory.NodeID `json:"reinstate_node,omitempty"`
	// BeginMerge and CancelMerge need directory.FeatureLevelCellMerges. CancelMerge is the ID of a merge that one of
	// its cells has aborted.
	BeginMerge  *directory.Merge `json:"begin_merge,omitempty"`
	CancelMerge uint64           `json:"cancel_merge,omitempty"`
	// KeepBoundary is the cell that gets directory.Cell.HasKeptBoundary. It needs directory.FeatureLevelCorrectedApply.
	KeepBoundary directory.GroupID `json:"keep_boundary,omitempty"`
	// ConfirmStop is the name of nodes that have left and stopped. It needs directory.FeatureLevelCorrectedApply.
	ConfirmStop string `json:"confirm_stop,omitempty"`
}

func (s *State) applyPlacementChange(change *PlacementChange) *cutlinev1.Error {
	// A rule replaces only Rules, and a copy of thousands of cells would take most of its time.
	next := new(*s.Directory)
	if change.UpdateRule == nil {
		next = s.Directory.Clone()
	}
	var err error
	switch {
	case change.UpdateRule != nil:
		next.Rules, err = s.updateRules(change)
	case change.UpdateNode != nil:
		next.Nodes, err = policy.UpdateNodes(s.Directory, *change.UpdateNode)
	case change.RetireNode != 0:
		if !policy.IsDrained(next, next.GetNode(change.RetireNode)) {
			return newInvalid("node %d is not drained", change.RetireNode)
		}
		next.GetNode(change.RetireNode).Retired = true
		s.recordRevocation(next.GetNode(change.RetireNode))
	case change.ReinstateNode != 0:
		next.Nodes, err = policy.ReinstateNode(s.Directory, change.ReinstateNode)
	case change.BeginMerge != nil:
		err = beginMerge(next, change.BeginMerge)
	case change.CancelMerge != 0:
		next.CloseMerge(change.CancelMerge)
	case change.ConfirmStop != "":
		err = policy.ConfirmStop(next.Nodes, change.ConfirmStop, change.MaxRetiredVersion)
	case change.KeepBoundary != 0:
		kept := next.FindCellByID(change.KeepBoundary)
		if kept == nil {
			return newInvalid("cell %d does not exist", change.KeepBoundary)
		}
		kept.HasKeptBoundary = true
	default:
		return newInvalid("the placement change has no operation")
	}
	if err != nil {
		return cutlinev1.ConvertError(err)
	}
	next.UpdateKeyGroupsVersion(s.Directory)
	next.Version++
	s.Directory = next
	return nil
}

// describeUpdatedRule returns Result.Rule for update, which has just been applied, or is nil.
func (s *State) describeUpdatedRule(update *policy.RuleUpdate) *cutlinev1.Rule {
	if update == nil || update.IsDelete || s.Directory.FeatureLevel < directory.FeatureLevelRetentionBounds {
		return nil
	}
	described := apimodel.DescribeRule(s.Directory, update.Prefix)
	described.Prefix = nil
	return described
}
