package state

import (
	"github.com/muralto/cutline/internal/model/directory"
)

// A root that is recovered from below directory.FeatureLevelBoundIdentities can have lost a principal, whose writes a
// cut-off node still admits. Created again, that principal would scope a retry differently, and apply it twice. Therefore:
//
//  1. The recovery discards the advertisements of that level. A node repeats its own once it has adopted the new epoch.
//  2. The recovered root creates no principal below that level, because nodes propose no change there.
//  3. Directory.RetryBarrier becomes a time at which every node had advertised it. No node admits a write of a lost
//     principal after that, and nodes refuse the writes of new principals that may have started before it.

// resetAdvertisedLevels prepares the first directory of an epoch whose principals are from below the level.
func resetAdvertisedLevels(first *directory.Directory) {
	for index := range first.Nodes {
		if node := &first.Nodes[index]; node.FeatureLevel >= directory.FeatureLevelBoundIdentities {
			node.FeatureLevel = min(first.FeatureLevel, directory.FeatureLevelExtendedState)
		}
	}
	// An uncommitted entry has enabled the level.
	if first.FeatureLevel >= directory.FeatureLevelBoundIdentities {
		first.RetryBarrier = directory.PendingRetryBarrier
	}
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
