package directory

import "slices"

// The survivors of a recovery of the root may know nothing of an earlier one. Its epoch, and those of the cells that it
// recovers, then equal the earlier ones, so neither fences the other. Only their times order such recoveries.

// RecoveryID identifies a recovery of the root by its epoch and its cut offset, which grows with the time.
type RecoveryID uint64

// recoveryEpochShift leaves room for each cut offset, which is below NumbersPerEpoch.
const recoveryEpochShift = 40

// NewRecoveryID returns the ID of a recovery into e.
func (e Epoch) NewRecoveryID(cutOffset uint64) RecoveryID {
	return RecoveryID(uint64(e)<<recoveryEpochShift | cutOffset)
}

func (id RecoveryID) getEpoch() Epoch { return Epoch(id >> recoveryEpochShift) }

// Precedes reports whether id has an earlier time than other.
func (id RecoveryID) Precedes(other RecoveryID) bool {
	const offsetMask = 1<<recoveryEpochShift - 1
	return id&offsetMask < other&offsetMask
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

// HasDivergedFrom reports whether d and other each have a recovery into one epoch that the other lacks.
func (d *Directory) HasDivergedFrom(other *Directory) bool {
	for _, own := range d.RootRecoveryIDs {
		for _, foreign := range other.RootRecoveryIDs {
			if own.getEpoch() == foreign.getEpoch() && !slices.Contains(other.RootRecoveryIDs, own) && !slices.Contains(d.RootRecoveryIDs, foreign) {
				return true
			}
		}
	}
	return false
}

// findFirstEpochMissingFrom returns the epoch of the first recovery of d that other lacks. d has diverged from other.
func (d *Directory) findFirstEpochMissingFrom(other *Directory) Epoch {
	index := slices.IndexFunc(d.RootRecoveryIDs, func(id RecoveryID) bool { return !slices.Contains(other.RootRecoveryIDs, id) })
	return d.RootRecoveryIDs[index].getEpoch()
}

// IsSupersededBy reports whether d has diverged from other, and the last recovery of other is the later one.
func (d *Directory) IsSupersededBy(other *Directory) bool {
	return d.HasDivergedFrom(other) && d.GetRootRecoveryID().Precedes(other.GetRootRecoveryID())
}
