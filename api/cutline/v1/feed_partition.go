package cutlinev1

import "github.com/zeebo/xxh3"

// MaxPartitionCount bounds FeedPartition.Count.
const MaxPartitionCount = 1024

// Validate accepts a nil p, which has all keys.
func (p *FeedPartition) Validate() *Error {
	if p != nil && (p.Index >= p.Count || p.Count > MaxPartitionCount) {
		return newInvalid("the partition is %d/%d; its count must be 1 to %d, and its index from 0 to count - 1",
			p.Index, p.Count, MaxPartitionCount)
	}
	return CheckKnownFields(p)
}

// ContainsKey requires a valid p that is not nil. Consumers resume across releases, so its result must never change.
func (p *FeedPartition) ContainsKey(key []byte) bool {
	return xxh3.Hash(key)%uint64(p.Count) == uint64(p.Index)
}
