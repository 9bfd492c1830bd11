package state

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// A root that is recovered from below directory.FeatureLevelBoundIdentities can have lost a principal, whose writes a
// cut-off node still admits. Created again, that principal would scope a retry differently, and apply it twice. Therefore:
//
//  1. The recovery discards the advertisements of that level. A node repeats its own once it has adopted the new epoch.
//  2. The recovered root creates no principal below that level.
//  3. Directory.RetryBarrier becomes a time at which every node had advertised it. No node admits a write of a lost
//     principal after that, and nodes refuse the writes of new principals that may have started before it.

// resetAdvertisedLevels prepares the first directory of an epoch whose principals are from below the level.
func resetAdvertisedLevels(first *directory.Directory) {
	for index := range first.Nodes {
		if node := &first.Nodes[index]; node.FeatureLevel >= directory.FeatureLevelBoundIdentities {
			node.FeatureLevel = min(first.FeatureLevel, directory.MinPeerFeatureLevel)
		}
	}
	// An uncommitted entry has enabled the level.
	if first.FeatureLevel >= directory.FeatureLevelBoundIdentities {
		first.RetryBarrier = directory.PendingRetryBarrier
	}
}

// CheckNewPrincipals refuses change if it creates a principal in a recovered root below the level. The leader checks
// this before it proposes change, because v0.3 applies it.
func (s *State) CheckNewPrincipals(change *AccessChange) *cutlinev1.Error {
	current := s.Directory
	if current.Root.GetEpoch() == 0 || current.FeatureLevel >= directory.FeatureLevelBoundIdentities {
		return nil
	}
	// The entry decides any other failure.
	updated, _ := policy.UpdateAccess(&current.Access, change.AuthorID, change.Request, current.FeatureLevel)
	if len(updated.Principals) <= len(current.Access.Principals) {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the root was recovered, and cannot create principal %q before the end of the upgrade; upgrade or decommission every node",
		updated.Principals[len(current.Access.Principals)].Name)
}

// recordRetryBarrier follows an entry with a time.
func (s *State) recordRetryBarrier() {
	if s.Directory.RetryBarrier != directory.PendingRetryBarrier {
		return
	}
	advertised := *s.Directory
	advertised.FeatureLevel = directory.FeatureLevelInitial
	if advertised.FindCommonFeatureLevel() >= directory.FeatureLevelBoundIdentities {
		s.Directory = s.Directory.Clone()
		s.Directory.RetryBarrier = s.Time
		s.Directory.Version++
	}
}
