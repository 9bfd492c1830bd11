package policy

import (
	"bytes"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// maxOpenMergeCount bounds directory.Directory.OpenMerges.
const maxOpenMergeCount = 64

// PlanMerge returns the next attempt to remove the cell boundary at key. The error is INVALID or CONDITION_FAILED if
// waiting cannot help, and otherwise UNAVAILABLE.
func PlanMerge(cluster *directory.Directory, key []byte) (*directory.Merge, *cutlinev1.Error) {
	const unavailable = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
	index := cluster.FindCellIndex(key)
	if index == 0 || !bytes.Equal(cluster.Cells[index].Range.Start, key) {
		return nil, cutlinev1.Errorf(unavailable, "the root has recorded no cell boundary at key %q", key)
	}
	left, right := &cluster.Cells[index-1], &cluster.Cells[index]
	switch boundaryError := CheckBoundaryRemoval(cluster.Rules, key); {
	case boundaryError != nil:
		return nil, boundaryError
	case left.Membership.GetEpoch() != right.Membership.GetEpoch():
		return nil, NewSeparateRecoveryError(left.ID, right.ID)
	case !slices.Equal(cluster.ListRegions(left.Membership.Voters), cluster.ListRegions(right.Membership.Voters)):
		// The keys of the right cell would lose voters that a rule has already given them.
		return nil, cutlinev1.Errorf(unavailable, "cells %d and %d are not yet in the same regions", left.ID, right.ID)
	case cluster.FindOpenMerge(left.ID) != nil || cluster.FindOpenMerge(right.ID) != nil:
		return nil, cutlinev1.Errorf(unavailable, "cell %d or %d is part of another merge", left.ID, right.ID)
	case len(cluster.OpenMerges) >= maxOpenMergeCount:
		return nil, cutlinev1.Errorf(unavailable, "%d merges are in progress, which is the limit", maxOpenMergeCount)
	}
	return &directory.Merge{
		ID: cluster.Version + 1, RootEpoch: cluster.Root.GetEpoch(), Left: left.ID, Right: right.ID, Keys: right.Range,
		LeftGeneration: left.Generation, RightGeneration: right.Generation, Epoch: left.Membership.GetEpoch(),
	}, nil
}

// CheckBoundaryRemoval returns an INVALID error if rules need the cell boundary at key.
func CheckBoundaryRemoval(rules []directory.Rule, key []byte) *cutlinev1.Error {
	if _, isFound := slices.BinarySearchFunc(ListRuleBoundaries(rules), key, bytes.Compare); !isFound {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the placement rules or quotas need the cell boundary at key %q", key)
}

// NewSeparateRecoveryError refuses the merge of two cells whose epochs or lost intervals differ. One list of intervals
// would either refuse exact snapshots of one cell, or serve lost ones of the other.
func NewSeparateRecoveryError(left, right directory.GroupID) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
		"cells %d and %d cannot merge, because recoveries have given them different lost intervals", left, right)
}
