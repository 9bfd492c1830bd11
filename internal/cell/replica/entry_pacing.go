package replica

import "time"

// A commit across regions takes a round trip between them. With only maxUncommittedEntries, a write would first wait
// for up to another one. A larger window alone would not help, because a burst would use it up in a few turns of the
// loop. Such a cell therefore proposes its further entries at a fixed rate (journal/voters-across-regions.md).

const (
	pacedEntryInterval = time.Millisecond
	// maxPacedEntries covers a round trip of 400 ms, and is below the appends that Raft keeps in flight to a follower.
	maxPacedEntries = 400
)

// entryPacing spaces the entries of a cell whose voters span regions.
type entryPacing struct {
	// nextEntryAt is an elapsed time.
	nextEntryAt time.Duration
	isTimerSet  bool
}

// admitPacedEntry reports whether the cell may propose an entry beyond maxUncommittedEntries now. If it may do so
// later without a commit, it schedules a flush for that time.
func (r *replica) admitPacedEntry() bool {
	if !r.group.SpansRegions() || len(r.writes.unproposed) == 0 || r.group.CountUncommittedEntries() >= maxPacedEntries {
		return false
	}
	pacing, now := &r.writes.pacing, r.config.Clock.GetElapsed()
	if now >= pacing.nextEntryAt {
		pacing.nextEntryAt = now + pacedEntryInterval
		return true
	}
	if !pacing.isTimerSet {
		pacing.isTimerSet = true
		r.loop.executor.PostAfter(pacing.nextEntryAt-now, func() {
			pacing.isTimerSet = false
			r.group.RequestFlush()
		})
	}
	return false
}
