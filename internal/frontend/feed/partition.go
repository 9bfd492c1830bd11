package feed

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// setPartition follows the creation of f.tokens. partition may be nil.
func (f *ChangeFeed) setPartition(partition *cutlinev1.FeedPartition) *cutlinev1.Error {
	if err := partition.Validate(); err != nil || partition == nil {
		return err
	}
	// A node of v0.3 would refuse the tokens as damaged, so the feed could not resume on every node.
	if f.state.hub.config.GetDirectory().FeatureLevel < directory.FeatureLevelAuditLog {
		return newUnavailableError("a partition of a feed needs feature level %d; upgrade all nodes",
			directory.FeatureLevelAuditLog)
	}
	f.partition = partition
	// With the token of another partition, a consumer would omit or repeat writes.
	f.tokens.seed ^= uint64(partition.Count)<<32 | uint64(partition.Index)
	return nil
}

// removeOtherPartitions leaves the token of response unchanged, because the cursors pass the changes of all partitions.
func (f *ChangeFeed) removeOtherPartitions(response *cutlinev1.ChangesResponse) {
	if f.partition == nil {
		return
	}
	response.Partition = f.partition
	isExcluded := func(change *cutlinev1.Change) bool { return !f.partition.ContainsKey(change.Key) }
	for _, part := range response.Cuts {
		part.Changes = slices.DeleteFunc(part.Changes, isExcluded)
	}
	isEmpty := func(part *cutlinev1.CutChanges) bool { return len(part.Changes) == 0 }
	response.Cuts = slices.DeleteFunc(response.Cuts, isEmpty)
}
