package state

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

const restoreStartTime = 1_800_000_000_000_000

func newRestoringState() *State {
	s := New(&directory.Directory{Cells: []directory.Cell{{ID: directory.FirstCellID}}, Restore: new(directory.Restore)})
	advanceCut(s, restoreStartTime)
	return s
}

// advanceCut seals a cut whose time and watermark are now.
func advanceCut(s *State, now int64) {
	s.Time = now
	s.sealCut(cut.NewUniformPositions(now))
}

func requireRestoreStep(t *testing.T, s *State, change RestoreChange, isAccepted bool) {
	t.Helper()
	if err := s.applyRestoreChange(&change); (err == nil) != isAccepted {
		t.Fatalf("the step %+v has the error %v; expected acceptance: %v", change, err, isAccepted)
	}
}

// A node with an outdated directory accepts the requests of a replaced attempt until that expires.
func TestRestoreIsCompleteOnlyAfterDeadlinesOfReplacedAttempt(t *testing.T) {
	s := newRestoringState()
	requireRestoreStep(t, s, RestoreChange{Attempt: "first", Backup: "backup", Begins: true}, true)
	outdated := s.Directory
	requireRestoreStep(t, s, RestoreChange{Attempt: "second", Backup: "other", Begins: true}, false)
	requireRestoreStep(t, s, RestoreChange{Attempt: "second", Backup: "backup", Begins: true}, true)
	requireRestoreStep(t, s, RestoreChange{Attempt: "first", Backup: "backup"}, false)
	requireRestoreStep(t, s, RestoreChange{Attempt: "first", Backup: "backup", Finishes: true}, false)

	var lastDeadline int64
	for s.Directory.IsRestoring() {
		if apimodel.CheckRestoreAccess(outdated, "first", func() int64 { return s.Time }) == nil {
			lastDeadline = s.Time + cutlinev1.MaxTimeout.Microseconds()
		}
		advanceCut(s, s.Time+time.Second.Microseconds())
		requireRestoreStep(t, s, RestoreChange{Attempt: "second", Backup: "backup", Finishes: true}, true)
		if s.Time > restoreStartTime+(2*time.Minute).Microseconds() {
			t.Fatalf("the restore is not complete after 2 minutes: %+v", s.Directory.Restore)
		}
	}
	if lastDeadline == 0 || s.Latest.Watermark <= lastDeadline {
		t.Fatalf("the restore is complete at watermark %d; the last deadline of the replaced attempt is %d", s.Latest.Watermark, lastDeadline)
	}
	for _, attempt := range []string{"first", "second"} {
		if apimodel.CheckRestoreAccess(s.Directory, attempt, func() int64 { return s.Time }) == nil {
			t.Errorf("the complete cluster accepts attempt %q", attempt)
		}
	}
}

func TestCompleteRestoreNumbersCutsAboveThoseOfSource(t *testing.T) {
	var highestSourceCut, sourceCutOffset uint64
	for generation := range int64(5) {
		s := newRestoringState()
		advanceCut(s, restoreStartTime+(generation+1)*time.Second.Microseconds())
		s.storePin(Pin{Name: "partial", AsOf: s.Time - 1})
		s.storePin(Pin{Name: "planned", AsOf: s.Time + 1})
		finish := RestoreChange{Attempt: "attempt", Backup: "backup", Begins: true, Finishes: true, SourceCutOffset: sourceCutOffset}
		finish.AfterRevision = s.Time
		requireRestoreStep(t, s, finish, true)
		if !s.Directory.IsRestoring() {
			t.Fatalf("the restore is complete although no cut is above after_revision %d", finish.AfterRevision)
		}
		finish.AfterRevision--
		requireRestoreStep(t, s, finish, true)
		firstCut := s.Latest.Number
		requireRestoreStep(t, s, finish, true)
		if firstCut <= highestSourceCut || firstCut != s.Latest.Number || firstCut != s.Directory.GetFirstCut(0) {
			t.Fatalf("generation %d has first cut %d and then cut %d; its source has reached %d", generation, firstCut, s.Latest.Number, highestSourceCut)
		}
		if len(s.Pins) != 1 || s.Pins[0].Name != "planned" {
			t.Fatalf("the pins are %+v; expected only the planned one", s.Pins)
		}
		// After its backup, the root of this cluster is recovered 15 times, and publishes cuts for a second.
		sourceCutOffset = s.Directory.GetCutOffset()
		highestSourceCut = s.Directory.GetFirstCut(15) + 200
		if !cut.CanFollow(s.Directory.GetFirstCut(1), firstCut+200) {
			t.Fatalf("cut %d of the next epoch cannot follow cut %d", s.Directory.GetFirstCut(1), firstCut+200)
		}
	}
}

// The root plans a pin late if it was down at that time.
func TestScheduleCreatesNoPinOfPartialRestore(t *testing.T) {
	s := newRestoringState()
	advanceCut(s, restoreStartTime+time.Second.Microseconds())
	s.Schedules = []Schedule{{ID: 1, Name: "daily", TTL: time.Hour, NextTime: 1}}
	requireRestoreStep(t, s, RestoreChange{Attempt: "attempt", Backup: "backup", Begins: true, Finishes: true}, true)
	completedAt := s.Directory.Restore.CompletedAt
	s.addPlannedPin(&PlannedPin{ScheduleID: 1, Name: "partial", PreviousTime: 1, AsOf: completedAt - 1})
	s.addPlannedPin(&PlannedPin{ScheduleID: 1, Name: "complete", PreviousTime: completedAt - 1, AsOf: completedAt})
	if len(s.Pins) != 1 || s.Pins[0].Name != "complete" {
		t.Fatalf("the pins are %+v; expected only the one at the completion", s.Pins)
	}
}
