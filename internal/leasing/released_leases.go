package leasing

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A recovery can lose the end of a lease after another cell has deleted its keys. That cell therefore records the end,
// and the recovered cell repeats it before it confirms a renewal. DroppedEnds covers the ends that no longer fit.

// Applying a command depends on these limits, so changing one needs a feature level.
const (
	// MaxReleasedLeaseCount is the number of recorded ends at which a cell drops some of the oldest.
	MaxReleasedLeaseCount = 32_768
	// minEvictedClassCount is the size from which the largest releaseClass is the only one that loses ends.
	minEvictedClassCount = MaxReleasedLeaseCount / 16
)

const releasedLeaseBytes = 24

// ReleasedLease is the end of a lease of which a cell has deleted keys.
type ReleasedLease struct {
	ID, EndRevision int64
	IsExpired       bool
	Lifetime        lease.LifetimeClass
}

// releaseClass separates the ends of a lost region from the turnover of the other regions, expiries from the
// revocations of locks, and long sessions from short ones.
type releaseClass struct {
	region    lease.RegionNumber
	isExpired bool
	lifetime  lease.LifetimeClass
}

func (r ReleasedLease) getClass() releaseClass {
	return releaseClass{region: lease.GetRegionNumber(r.ID), isExpired: r.IsExpired, lifetime: r.Lifetime}
}

// ReleasedLeases is in the order of the deletions. Its elements are immutable, so copies share them.
type ReleasedLeases []ReleasedLease

// RecordRelease follows the deletion of keys of the lease of released. The caller passes the result to SummarizeEvictions.
func (s *State) RecordRelease(released ReleasedLease) (evicted ReleasedLeases) {
	if count := len(s.released); count > 0 && s.released[count-1] == released {
		return nil
	}
	if len(s.released) >= MaxReleasedLeaseCount {
		s.released, evicted = s.released.evictOldest()
	}
	s.released = append(s.released, released)
	return evicted
}

// evictOldest selects the older half of the largest class of l, or of l if all classes are small.
func (l ReleasedLeases) evictOldest() (kept, evicted ReleasedLeases) {
	counts := make(map[releaseClass]int)
	var largest releaseClass
	for _, released := range l {
		class := released.getClass()
		if counts[class]++; counts[class] > counts[largest] {
			largest = class
		}
	}
	if counts[largest] < minEvictedClassCount {
		return slices.Clone(l[len(l)/2:]), l[:len(l)/2]
	}
	kept = make(ReleasedLeases, 0, len(l))
	for _, released := range l {
		if len(evicted) < counts[largest]/2 && released.getClass() == largest {
			evicted = append(evicted, released)
		} else {
			kept = append(kept, released)
		}
	}
	return kept, evicted
}

// absorbReleases adds the ends of other. Both may have those from before a split.
func (s *State) absorbReleases(other ReleasedLeases) {
	merged := slices.Concat(s.released, other)
	slices.SortStableFunc(merged, func(left, right ReleasedLease) int {
		return cmp.Or(cmp.Compare(left.EndRevision, right.EndRevision), cmp.Compare(left.ID, right.ID))
	})
	s.released = nil
	for _, released := range merged {
		s.summarizeEnds(s.RecordRelease(released), func(int64) bool { return true })
	}
}

// ListReleases returns the ends above afterRevision of the leases whose records are in leaseKeys.
func (s *State) ListReleases(leaseKeys keyspace.Range, afterRevision int64) (selected ReleasedLeases) {
	for _, released := range s.released {
		if released.EndRevision > afterRevision && leaseKeys.Contains(lease.BuildKey(released.ID)) {
			selected = append(selected, released)
		}
	}
	return selected
}

// GetReleaseBytes returns the size of the recorded ends.
func (s *State) GetReleaseBytes() int64 { return int64(len(s.released)) * releasedLeaseBytes }

// AppendEncoding appends the input of ReadReleasedLeases to buffer.
func (l ReleasedLeases) AppendEncoding(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(l)))
	var previousRevision int64
	for _, released := range l {
		buffer = codec.AppendInt(buffer, released.ID)
		buffer = codec.AppendInt(buffer, released.EndRevision-previousRevision)
		kind := uint64(released.Lifetime) << 1
		if released.IsExpired {
			kind++
		}
		buffer = codec.AppendUint(buffer, kind)
		previousRevision = released.EndRevision
	}
	return buffer
}

// ReadReleasedLeases reads what AppendEncoding wrote, or fails reader.
func ReadReleasedLeases(reader *codec.Reader) (decoded ReleasedLeases) {
	var released ReleasedLease
	for range reader.ReadCount() {
		released = ReleasedLease{ID: reader.ReadInt(), EndRevision: released.EndRevision + reader.ReadInt()}
		kind := reader.ReadUint()
		released.IsExpired, released.Lifetime = kind&1 != 0, lease.LifetimeClass(kind>>1)
		decoded = append(decoded, released)
	}
	return decoded
}
