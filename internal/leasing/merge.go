package leasing

import (
	"cmp"
	"iter"
	"slices"

	"github.com/muralto/cutline/internal/model/record"
)

// HasLegacyLocks reports whether s has locks of v0.3 that it has not converted.
func (s *State) HasLegacyLocks() bool {
	return s.legacy.holders.byLease.Len() > 0 || s.legacy.acquisitions.byLease.Len() > 0
}

// AbsorbState adds other, the state of a cell with rows and without legacy locks, in a merge at revision. A check that
// is stale in either cell stays stale, and a barrier is complete only if it is in both.
func (s *State) AbsorbState(other *State, rows iter.Seq[*record.Record], revision int64) {
	if s.endRevisions == nil {
		s.endRevisions = slices.Clone(other.endRevisions)
	}
	for bucket, endRevision := range other.endRevisions {
		s.endRevisions[bucket] = max(s.endRevisions[bucket], endRevision)
	}
	s.Barrier = Barrier{
		RecoveryVersion: max(s.Barrier.RecoveryVersion, other.Barrier.RecoveryVersion),
		minLiveRevision: max(s.Barrier.minLiveRevision, other.Barrier.minLiveRevision),
		SettledThrough:  min(s.Barrier.SettledThrough, other.Barrier.SettledThrough),
	}
	s.absorbDroppedEnds(other.dropped)
	s.absorbReleases(other.released)
	if !s.IsKeyed() && !other.IsKeyed() {
		return
	}
	s.fences.startRevision = cmp.Or(s.fences.startRevision, revision)
	other.fences.startRevision = cmp.Or(other.fences.startRevision, revision)
	// The two tables can derive different tenures from one row.
	for row := range rows {
		if getRowLease(row) != 0 {
			s.fences.setClosedFence(row, other.fences.deriveFence(row).startRevision)
		}
	}
	for key, stored := range other.fences.byKey.Scan {
		s.fences.setFence(key, stored)
	}
}

// RestartClosings follows AbsorbState, and makes the merge at revision the start of each closing. Step 7 compares two
// revisions to find out which rejection was first, and those of the two logs before the merge have no such order.
func (s *State) RestartClosings(revision int64) {
	for _, key := range s.fences.byKey.Keys() {
		if current, _ := s.fences.byKey.Get(key); current.state == fenceClosing {
			current.closingRevision = revision
			s.fences.setFence(key, current)
		}
	}
}
