package checker

import "strings"

// IsInLostInterval reports whether r has failed with an error that names a lost interval.
func (r *SnapshotRead) IsInLostInterval() bool {
	return r.Outcome == OutcomeExpired && strings.Contains(r.Error, lostIntervalPhrase)
}
