package cell

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// maxEntryInterval is the longest distance between two entries that counts towards a TTL. A leader
	// proposes at least every second, and a failover takes less than another. A longer distance is an
	// outage or a step of cluster time, and the log cannot tell which. Counting a step would delete keys
	// early, and counting an outage would end leases that no holder could renew.
	maxEntryInterval = int64(2 * time.Second / time.Microsecond)
)

// expiryState is the replicated state of TTLs and leases, besides the records. It is zero until the
// cell first uses one of them, so other cells apply and encode exactly what earlier releases do.
type expiryState struct {
	// skippedTime is the total length of the outages and the steps of cluster time. Cluster time minus
	// skippedTime is the measured time, in which deadlines are compared.
	skippedTime int64
	// skippedUntil is the cluster time through which skippedTime is complete.
	skippedUntil int64
	leases       leasing.State
	// lastEntryTime is not stored, and no result depends on it.
	lastEntryTime int64
	// grace is enabled at directory.FeatureLevelExpiryGrace, and can be before the cell first uses a TTL or a lease.
	grace graceState

	// The remaining fields are zero below directory.FeatureLevelStrictApply.
	// They are zero again once grace is enabled.
	commitDelays lease.CommitDelays
	// longDelayRevision is at least the revision of every record whose own commit delay exceeds maxShortDelay. It is 0 if
	// that is unknown, as below directory.FeatureLevelCheckedState.
	longDelayRevision int64
}

// getFormatVersion returns the lowest format of a cell state that holds s, which is used.
func (s *expiryState) getFormatVersion() byte {
	version := max(stateFormatVersion, s.leases.GetFormatVersion())
	switch {
	case s.grace.isEnabled:
		return max(version, graceStateFormatVersion)
	case s.longDelayRevision != 0:
		return max(version, checkedStateFormatVersion)
	case len(s.commitDelays) > 0:
		return max(version, strictStateFormatVersion)
	default:
		return version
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

func (s *expiryState) cloneState() expiryState {
	cloned := *s
	cloned.leases = s.leases.Clone()
	cloned.commitDelays = slices.Clone(s.commitDelays)
	return cloned
}

func (s *expiryState) appendEncoding(buffer []byte, formatVersion byte) []byte {
	buffer = codec.AppendInt(buffer, s.skippedTime)
	buffer = codec.AppendInt(buffer, s.skippedUntil)
	buffer = s.leases.AppendSection(buffer, stateFormatVersion)
	if formatVersion >= strictStateFormatVersion {
		buffer = s.commitDelays.AppendEncoding(s.leases.AppendSection(buffer, strictStateFormatVersion))
	}
	if formatVersion >= checkedStateFormatVersion {
		buffer = s.leases.AppendSection(buffer, checkedStateFormatVersion)
		buffer = codec.AppendInt(buffer, s.longDelayRevision)
	}
	if formatVersion >= extendedStateFormatVersion {
		buffer = s.leases.AppendSection(buffer, extendedStateFormatVersion)
	}
	if formatVersion >= graceStateFormatVersion {
		buffer = s.leases.AppendSection(buffer, graceStateFormatVersion)
		buffer = s.grace.appendEncoding(buffer)
	}
	if formatVersion >= latestStateFormatVersion {
		buffer = s.leases.AppendSection(buffer, latestStateFormatVersion)
	}
	return buffer
}

func readExpiryState(reader *codec.Reader, formatVersion byte) expiryState {
	state := expiryState{skippedTime: reader.ReadInt(), skippedUntil: reader.ReadInt()}
	state.leases.ReadSection(reader, stateFormatVersion)
	if formatVersion >= strictStateFormatVersion {
		state.leases.ReadSection(reader, strictStateFormatVersion)
		state.commitDelays = lease.ReadCommitDelays(reader)
	}
	if formatVersion >= checkedStateFormatVersion {
		state.leases.ReadSection(reader, checkedStateFormatVersion)
		state.longDelayRevision = reader.ReadInt()
	}
	if formatVersion >= extendedStateFormatVersion {
		state.leases.ReadSection(reader, extendedStateFormatVersion)
	}
	if formatVersion >= graceStateFormatVersion {
		state.leases.ReadSection(reader, graceStateFormatVersion)
		state.grace = readGraceState(reader)
	} else if !state.isUsed() {
		reader.Fail()
	}
	if formatVersion >= latestStateFormatVersion {
		state.leases.ReadSection(reader, latestStateFormatVersion)
	}
	return state
}
