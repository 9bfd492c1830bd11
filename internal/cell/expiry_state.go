package cell

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// maxEntryInterval is the longest distance between two entries that counts towards a TTL. A leader
	// proposes at least every second, and a failover takes less than another. A longer distance is an
	// outage or a step of cluster time, and the log cannot tell which. Counting a step would delete keys
	// early, and counting an outage would end leases that no holder could renew.
	maxEntryInterval = int64(2 * time.Second / time.Microsecond)
	leaseBucketBits  = 10
)

// expiryState is the replicated state of TTLs and leases, besides the records. It is zero until the
// cell first uses one of them, so other cells apply and encode exactly what earlier releases do.
type expiryState struct {
	// skippedTime is the total length of the outages and the steps of cluster time. Cluster time minus
	// skippedTime is the measured time, in which deadlines are compared.
	skippedTime int64
	// skippedUntil is the cluster time through which skippedTime is complete.
	skippedUntil int64
	// endRevisions holds, by a hash of the ID, the highest lease.Lease.EndRevision of the leases that
	// have released their keys in this cell. It is nil before the first.
	endRevisions []int64
	// lastEntryTime is not stored, and no result depends on it.
	lastEntryTime int64

	// The remaining fields are zero below directory.FeatureLevelStrictApply.
	barrier      barrierState
	locks        lockHolders
	acquisitions acquisitionTable
	commitDelays lease.CommitDelays
	// longDelayRevision is at least the revision of every record whose own commit delay exceeds maxShortDelay. It is 0 if
	// that is unknown, as below directory.FeatureLevelCheckedState.
	longDelayRevision int64
}

// hasStrictFields reports whether the state needs the format strictStateFormatVersion.
func (s *expiryState) hasStrictFields() bool {
	return s.barrier != barrierState{} || s.locks.byLease.Len() > 0 || len(s.commitDelays) > 0
}

// getFormatVersion returns the lowest format of a cell state that holds s, which is used.
func (s *expiryState) getFormatVersion() byte {
	switch {
	case s.locks.hasOtherKeys() || s.acquisitions.byLease.Len() > 0:
		return extendedStateFormatVersion
	case s.longDelayRevision != 0 || s.locks.hasCheckedFields():
		return checkedStateFormatVersion
	case s.hasStrictFields():
		return strictStateFormatVersion
	default:
		return stateFormatVersion
	}
}

func (s *expiryState) isUsed() bool { return s.skippedUntil != 0 }

func (s *expiryState) markUsed(revision int64) {
	if !s.isUsed() {
		s.skippedUntil = revision
	}
}

// skipTime excludes the interval from start to end from all TTLs, unless it already is.
func (s *expiryState) skipTime(start, end int64) {
	if s.isUsed() && start < end && end > s.skippedUntil {
		s.skippedTime += end - max(start, s.skippedUntil)
		s.skippedUntil = end
	}
}

// observeEntryTime must precede every entry. revision is that of the previous one.
func (s *expiryState) observeEntryTime(revision, entryTime int64) {
	s.lastEntryTime = entryTime
	s.skipTime(revision, revision+MeasureOutage(revision, entryTime))
}

// MeasureOutage returns how far an entry at clusterTime moves the deadlines of a cell that is at revision.
func MeasureOutage(revision, clusterTime int64) int64 {
	if clusterTime-revision > maxEntryInterval {
		return clusterTime - revision
	}
	return 0
}

func getLeaseBucket(id int64) uint64 {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	return uint64(id) * fibonacciMultiplier >> (64 - leaseBucketBits)
}

func (s *expiryState) recordLeaseEnd(id, endRevision int64) {
	if s.endRevisions == nil {
		s.endRevisions = make([]int64, 1<<leaseBucketBits)
	}
	bucket := getLeaseBucket(id)
	s.endRevisions[bucket] = max(s.endRevisions[bucket], endRevision)
}

// mayHaveEnded reports whether the lease with id, which was live at liveRevision, may since have
// released its keys in this cell.
//
// A write checks its lease in one cell and is then applied in another, after any delay. If it were
// accepted after the release, its key would never be deleted, and a former holder of a lock could
// overwrite its successor. A lease ends above every revision at which it was live, so the result is
// true for each such write. It can also be true because of another lease in the same bucket, which
// only costs another check.
func (s *expiryState) mayHaveEnded(id, liveRevision int64) bool {
	return liveRevision < s.barrier.minLiveRevision ||
		s.endRevisions != nil && s.endRevisions[getLeaseBucket(id)] > liveRevision
}

func (s *expiryState) cloneState() expiryState {
	cloned := *s
	cloned.endRevisions = slices.Clone(s.endRevisions)
	cloned.locks = s.locks.cloneHolders()
	cloned.acquisitions = s.acquisitions.cloneTable()
	cloned.commitDelays = slices.Clone(s.commitDelays)
	return cloned
}

func (s *expiryState) appendEncoding(buffer []byte, formatVersion byte) []byte {
	buffer = codec.AppendInt(buffer, s.skippedTime)
	buffer = codec.AppendInt(buffer, s.skippedUntil)
	buffer = codec.AppendBool(buffer, s.endRevisions != nil)
	for _, revision := range s.endRevisions {
		buffer = codec.AppendInt(buffer, revision)
	}
	if formatVersion >= strictStateFormatVersion {
		buffer = s.commitDelays.AppendEncoding(s.locks.appendEncoding(s.barrier.appendEncoding(buffer)))
	}
	if formatVersion >= checkedStateFormatVersion {
		buffer = s.locks.appendCheckedFields(buffer)
		buffer = codec.AppendInt(buffer, s.longDelayRevision)
	}
	if formatVersion >= extendedStateFormatVersion {
		buffer = s.acquisitions.appendEncoding(s.locks.appendOtherKeys(buffer))
	}
	return buffer
}

func readExpiryState(reader *codec.Reader, formatVersion byte) expiryState {
	state := expiryState{skippedTime: reader.ReadInt(), skippedUntil: reader.ReadInt()}
	if reader.ReadBool() {
		state.endRevisions = make([]int64, 1<<leaseBucketBits)
	}
	for index := range state.endRevisions {
		state.endRevisions[index] = reader.ReadInt()
	}
	if formatVersion >= strictStateFormatVersion {
		state.barrier = readBarrierState(reader)
		state.locks = readLockHolders(reader)
		state.commitDelays = lease.ReadCommitDelays(reader)
	}
	if formatVersion >= checkedStateFormatVersion {
		state.locks.readCheckedFields(reader)
		state.longDelayRevision = reader.ReadInt()
	}
	if formatVersion >= extendedStateFormatVersion {
		state.locks.readOtherKeys(reader)
		state.acquisitions = readAcquisitionTable(reader)
	}
	if !state.isUsed() {
		reader.Fail()
	}
	return state
}
