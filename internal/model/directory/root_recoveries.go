package directory

import (
	"cmp"
	"slices"
)

// The survivors of a recovery of the root may know nothing of an earlier one. Its epoch, and those of the cells that it
// recovers, then say nothing about their order. Each directory therefore lists the recoveries that it continues or has given
// up, and two directories have diverged if each lacks the last recovery of the other.

// RecoveryID identifies a recovery of the root by its epoch and a cut offset, which encodes its time.
type RecoveryID uint64

const (
	// recoveryEpochShift leaves room for each cut offset, which is below NumbersPerEpoch.
	recoveryEpochShift = 40
	cutOffsetMask      = 1<<recoveryEpochShift - 1
	// cutOffsetOrigin is 2026-01-01T00:00:00Z in Unix microseconds.
	cutOffsetOrigin          = 1_767_225_600_000_000
	microsecondsPerCutOffset = 2000
)

// ComputeCutOffset returns the offset of a recovery at now, in Unix microseconds. It grows faster than a root publishes cuts.
func ComputeCutOffset(now int64) uint64 {
	// A gap of half an epoch identifies the start of the next one.
	return min(uint64(max(0, now-cutOffsetOrigin))/microsecondsPerCutOffset, NumbersPerEpoch*2/5)
}

// NewRecoveryID returns the ID of a recovery into e.
func (e Epoch) NewRecoveryID(cutOffset uint64) RecoveryID {
	return RecoveryID(uint64(e)<<recoveryEpochShift | cutOffset)
}

// GetEpoch returns the epoch that id has started.
func (id RecoveryID) GetEpoch() Epoch { return Epoch(id >> recoveryEpochShift) }

// GetTime returns the time of id, in Unix microseconds.
func (id RecoveryID) GetTime() int64 {
	return cutOffsetOrigin + int64(id&cutOffsetMask)*microsecondsPerCutOffset
}

// Precedes reports whether id has an earlier time than other, or the same time and a lower epoch.
func (id RecoveryID) Precedes(other RecoveryID) bool {
	return cmp.Or(cmp.Compare(id.GetTime(), other.GetTime()), cmp.Compare(id, other)) < 0
}

// AppendRecoveryIDs returns ids, followed by those of added that it lacks.
func AppendRecoveryIDs(ids []RecoveryID, added ...RecoveryID) []RecoveryID {
	for _, id := range added {
		if !slices.Contains(ids, id) {
			ids = append(slices.Clip(ids), id)
		}
	}
	return ids
}

// GetLastRecoveryID returns 0 if ids is empty.
func GetLastRecoveryID(ids []RecoveryID) RecoveryID {
	if len(ids) == 0 {
		return 0
	}
	return ids[len(ids)-1]
}

// GetRootRecoveryID returns the last of d.RootRecoveryIDs, or 0.
func (d *Directory) GetRootRecoveryID() RecoveryID { return GetLastRecoveryID(d.RootRecoveryIDs) }

// HasDivergedFrom reports whether d and other each lack the last recovery of the other.
func (d *Directory) HasDivergedFrom(other *Directory) bool {
	return d.lacksLastRecoveryOf(other) && other.lacksLastRecoveryOf(d)
}

func (d *Directory) lacksLastRecoveryOf(other *Directory) bool {
	return len(other.RootRecoveryIDs) > 0 && !slices.Contains(d.RootRecoveryIDs, other.GetRootRecoveryID())
}

// FindFirstRecoveryMissingFrom returns the first recovery of d that other lacks. d has diverged from other.
func (d *Directory) FindFirstRecoveryMissingFrom(other *Directory) RecoveryID {
	return d.RootRecoveryIDs[slices.IndexFunc(d.RootRecoveryIDs, func(id RecoveryID) bool { return !slices.Contains(other.RootRecoveryIDs, id) })]
}

// IsSupersededBy reports whether d has diverged from other, and the last recovery of other is the later one.
func (d *Directory) IsSupersededBy(other *Directory) bool {
	return d.HasDivergedFrom(other) && d.GetRootRecoveryID().Precedes(other.GetRootRecoveryID())
}
