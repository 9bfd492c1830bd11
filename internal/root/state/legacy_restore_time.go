package state

// applyLegacyRestoreTime applies the entry with which a restore of v0.3 or earlier expired the times of a live
// cluster. It raises Directory.LegacyRestoredAt to restoredAt, or to the time of an earlier pin.
func (s *State) applyLegacyRestoreTime(restoredAt int64) {
	if restoredAt = s.limitToPinnedTimes(restoredAt); restoredAt > s.Directory.LegacyRestoredAt {
		s.Directory = s.Directory.Clone()
		s.Directory.LegacyRestoredAt = restoredAt
		s.Directory.Version++
	}
}
