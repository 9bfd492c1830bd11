package leasing

import (
	"iter"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
)

const leaseBucketBits = 10

// Cell is the part of a cell that a State reads.
type Cell interface {
	// GetRevision returns the revision of the command that is being applied.
	GetRevision() int64
	GetRange() keyspace.Range
	// FindRecord sets found to the record of key, or to zero.
	FindRecord(key []byte, found *record.Record)
	// ScanLeaseKeys yields those of keys that are attached to the lease with id.
	ScanLeaseKeys(id int64, keys keyspace.Range) iter.Seq[[]byte]
}

// State belongs to one cell. Its zero value is empty, and only Clone may copy one that is still in use.
type State struct {
	// endRevisions holds, by a hash of the lease ID, the highest end or invalidation that the cell has learned of.
	// It is nil before the first.
	endRevisions []int64
	Barrier      Barrier
	fences       fenceTable
	// legacy only shrinks once IsKeyed holds, and shares no key with fences.
	legacy legacyLocks
	// released is empty below directory.FeatureLevelCorrectedApply.
	released ReleasedLeases
	dropped  DroppedEnds
}

// IsKeyed reports whether the cell has applied a command of directory.FeatureLevelKeyedFences.
func (s *State) IsKeyed() bool { return s.fences.startRevision != 0 }

func getLeaseBucket(id int64) uint64 {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	return uint64(id) * fibonacciMultiplier >> (64 - leaseBucketBits)
}

// rejectChecksBelow makes the checks of the lease with id stale that are below revision.
func (s *State) rejectChecksBelow(id, revision int64) {
	if s.endRevisions == nil {
		s.endRevisions = make([]int64, 1<<leaseBucketBits)
	}
	bucket := getLeaseBucket(id)
	s.endRevisions[bucket] = max(s.endRevisions[bucket], revision)
}

// isCheckStale reports whether the lease with id, which was live at liveRevision, may since have released its keys
// in this cell, or have had its tokens invalidated.
//
// A write checks its lease in one cell and is then applied in another, after any delay. If it were
// accepted after the release, its key would never be deleted, and a former holder of a lock could
// overwrite its successor. A lease ends above every revision at which it was live, so the result is
// true for each such write. It can also be true because of another lease in the same bucket, which
// only costs another check.
func (s *State) isCheckStale(id, liveRevision int64) bool {
	return liveRevision < s.Barrier.minLiveRevision ||
		s.endRevisions != nil && s.endRevisions[getLeaseBucket(id)] > liveRevision
}

// Clone takes constant time.
func (s *State) Clone() State {
	return State{
		endRevisions: slices.Clone(s.endRevisions),
		Barrier:      s.Barrier,
		fences:       s.fences.cloneTable(),
		legacy:       s.legacy.cloneLocks(),
		released:     slices.Clip(s.released),
		dropped:      s.dropped,
	}
}

// RetainRange removes everything about the keys that a split has put outside of keys.
func (s *State) RetainRange(keys keyspace.Range) {
	s.fences = s.fences.selectRange(keys)
	s.legacy = s.legacy.selectRange(keys)
}

// GetMemoryBytes returns the size of the part that grows with the number of keys.
func (s *State) GetMemoryBytes() int64 {
	return s.fences.memoryBytes + s.legacy.acquisitions.memoryBytes
}

// GetFormatVersion returns the lowest format of a cell state that holds s, or 0 if any format with an expiry state does.
func (s *State) GetFormatVersion() byte {
	switch {
	case len(s.released) > 0:
		return 7
	case s.IsKeyed():
		return 6
	case s.legacy.holders.hasOtherKeys() || s.legacy.acquisitions.byLease.Len() > 0:
		return 5
	case s.legacy.holders.hasCheckedFields():
		return 4
	case s.Barrier != Barrier{} || s.legacy.holders.byLease.Len() > 0:
		return 3
	default:
		return 0
	}
}

// AppendSection appends the fields that the format of a cell state with formatVersion, from 2 on, has added.
func (s *State) AppendSection(buffer []byte, formatVersion byte) []byte {
	switch formatVersion {
	case 2:
		buffer = codec.AppendBool(buffer, s.endRevisions != nil)
		for _, revision := range s.endRevisions {
			buffer = codec.AppendInt(buffer, revision)
		}
	case 3:
		buffer = s.legacy.holders.appendEncoding(s.Barrier.appendEncoding(buffer))
	case 4:
		buffer = s.legacy.holders.appendCheckedFields(buffer)
	case 5:
		buffer = s.legacy.acquisitions.appendEncoding(s.legacy.holders.appendOtherKeys(buffer))
	case 6:
		buffer = s.fences.appendEncoding(buffer)
	case 7:
		buffer = AppendReleases(buffer, s.released, s.dropped)
	}
	return buffer
}

// ReadSection is the inverse of AppendSection.
func (s *State) ReadSection(reader *codec.Reader, formatVersion byte) {
	switch formatVersion {
	case 2:
		if reader.ReadBool() {
			s.endRevisions = make([]int64, 1<<leaseBucketBits)
		}
		for index := range s.endRevisions {
			s.endRevisions[index] = reader.ReadInt()
		}
	case 3:
		s.Barrier = readBarrier(reader)
		s.legacy.holders = readLockHolders(reader)
	case 4:
		s.legacy.holders.readCheckedFields(reader)
	case 5:
		s.legacy.holders.readOtherKeys(reader)
		s.legacy.acquisitions = readAcquisitionTable(reader)
	case 6:
		s.fences = readFenceTable(reader)
	case 7:
		s.released, s.dropped = ReadReleases(reader)
	}
}
