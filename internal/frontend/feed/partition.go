package feed

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// setPartition follows the creation of f.tokens. partition may be nil.
func (f *ChangeFeed) setPartition(partition *cutlinev1.FeedPartition) *cutlinev1.Error {
	if err := partition.Validate(); err != nil || partition == nil {
		return err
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
