package cell

import (
	"fmt"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/twophase"
)

// mergeHarness holds two cells with the boundary "m".
type mergeHarness struct {
	left, right *expiryHarness
	merge       directory.Merge
	// hasCorrectedRules is that field of each step.
	hasCorrectedRules bool
}

func newMergeHarness(t testing.TB) *mergeHarness {
	h := &mergeHarness{left: newExpiryHarness(t), right: newExpiryHarness(t)}
	h.left.cell.keys.End = []byte("m")
	h.right.cell.keys.Start = []byte("m")
	h.merge = directory.Merge{ID: 5, Left: 2, Right: 3, Keys: h.right.cell.keys}
	h.left.applyOperation(h.left.cell.NewCommitReport())
	h.right.applyOperation(h.right.cell.NewCommitReport())
	return h
}

// applyStep also restarts the cell from its state, and requires the phase expected.
func (h *mergeHarness) applyStep(subject *expiryHarness, step MergeStep, expected MergePhase) {
	subject.t.Helper()
	entry := MergeEntry{Step: step, Time: subject.now, Merge: h.merge, HasCorrectedRules: h.hasCorrectedRules}
	if step == StageStep {
		entry.Export = AppendExportHeader(nil, h.right.cell.CaptureState(), []cut.Span{{Keys: h.merge.Keys}})
		for row := range h.right.cell.table.Scan(h.merge.Keys) {
			entry.Export = AppendExportVersion(entry.Export, row)
		}
	}
	entry, err := DecodeMergeEntry(entry.Encode())
	if err == nil {
		_, err = subject.cell.ApplyMerge(entry)
	}
	restarted := restoreState(subject.t, subject.cell.CaptureState())
	for row := range subject.cell.table.Scan(keyspace.Range{}) {
		restarted.LoadRecord(row)
	}
	subject.cell = restarted
	if phase := restarted.GetMergePhase(&h.merge); err != nil || phase != expected {
		subject.t.Fatalf("step %d has led to phase %d and error %v, expected phase %d", step, phase, err, expected)
	}
}

func (h *mergeHarness) mergeCells() {
	h.applyStep(h.right, FreezeStep, MergeOpen)
	h.applyStep(h.left, StageStep, MergeOpen)
	h.applyStep(h.left, CommitStep, MergeCommitted)
}

func getKey(subject *Cell, key string) *cutlinev1.Result {
	get := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)}
	return subject.Read(get, 1, new(ResultBuffer))
}

func TestFrozenCellServesNothingUntilItResumes(t *testing.T) {
	h := newMergeHarness(t)
	h.applyStep(h.right, FreezeStep, MergeOpen)
	revision := h.right.cell.GetRevision()
	h.right.now += second
	h.applyStep(h.right, AbortStep, MergeOpen)
	write, read := h.right.applyOperation(newWrite(put, 100, "x", "value")), getKey(h.right.cell, "x")
	if write.Error.GetCode() != unavailable || read.Error.GetCode() != unavailable ||
		h.right.cell.GetRevision() != revision {
		t.Fatalf("a put returns %v and a get %v; revision %d is now %d", write, read, revision, h.right.cell.GetRevision())
	}
	h.applyStep(h.right, ResumeStep, MergeAborted)
	h.applyStep(h.right, FreezeStep, MergeAborted)
	if write := h.right.applyOperation(newWrite(put, 100, "x", "value")); write.Error != nil {
		t.Fatal(write.Error)
	}
}

func TestAbortedMergeNeverCommits(t *testing.T) {
	for _, isStaged := range []bool{false, true} {
		h := newMergeHarness(t)
		h.applyStep(h.right, FreezeStep, MergeOpen)
		if isStaged {
			h.applyStep(h.left, StageStep, MergeOpen)
		}
		for _, step := range []MergeStep{AbortStep, StageStep, CommitStep} {
			h.applyStep(h.left, step, MergeAborted)
		}
	}
}

func TestStagedCellRefusesSplits(t *testing.T) {
	h := newMergeHarness(t)
	h.applyStep(h.right, FreezeStep, MergeOpen)
	h.applyStep(h.left, StageStep, MergeOpen)
	split := directory.Split{Key: []byte("f"), Child: 9}
	split.Membership.Voters = []directory.ReplicaID{1}
	if _, child, err := h.left.cell.ApplySplit(EncodeSplitEntry(h.left.now, split)); child != nil || err != nil {
		t.Fatalf("the split has child %v and error %v", child, err)
	}
}

func TestCellsWithOtherLostIntervalsDoNotMerge(t *testing.T) {
	h := newMergeHarness(t)
	h.right.cell.addLostInterval(directory.LostInterval{After: 1, Through: 2})
	h.applyStep(h.right, FreezeStep, MergeOpen)
	h.applyStep(h.left, StageStep, MergeAborted)
}

func TestMergeKeepsRetryResultsAndRevivesNoRow(t *testing.T) {
	h := newMergeHarness(t)
	h.left.cell.splits = []directory.Split{{Key: []byte("m")}}
	h.merge.LeftGeneration = 1
	h.left.cell.LoadRecord(&record.Record{Key: []byte("unpurged"), Revision: 1, CreateRevision: 1})
	h.right.now += second
	first := h.right.applyOperation(newWrite(increment, 100, "x", ""))
	h.mergeCells()
	if retry := h.left.applyOperation(newWrite(increment, 100, "x", "")); retry.Revision != first.Revision {
		t.Fatalf("the retry returns %v, and the first attempt %v", retry, first)
	}
	next := h.left.applyOperation(newWrite(increment, 101, "x", ""))
	if next.Counter != 2 || next.Revision <= first.Revision {
		t.Fatalf("the increment after %v returns %v", first, next)
	}
	if read := getKey(h.left.cell, "unpurged"); read.Row != nil || read.Error != nil {
		t.Fatalf("a key that the child has deleted returns %v", read)
	}
}

func TestMergeKeepsDeadlines(t *testing.T) {
	h := newMergeHarness(t)
	h.left.putKey("a", &cutlinev1.PutRequest{TtlMs: 60_000}, 0)
	h.right.putKey("x", &cutlinev1.PutRequest{TtlMs: 60_000}, 0)
	// Only the right cell has an outage.
	h.right.expireAfter(10 * second)
	for range 10 {
		h.left.expireAfter(second)
	}
	expected := getKey(h.right.cell, "x").Row.ExpiresAt
	h.mergeCells()
	if actual := getKey(h.left.cell, "x").Row.ExpiresAt; actual < expected || actual > expected+10 {
		t.Fatalf("the merge has moved the deadline from %d to %d", expected, actual)
	}
}

func TestMergeKeepsDecisions(t *testing.T) {
	h := newMergeHarness(t)
	attempt := twophase.AttemptID{1}
	resolve := twophase.Resolve{Attempt: attempt, Revision: 7}
	h.right.cell.commits.AddDecision(&twophase.Decision{Resolve: resolve, HomeKey: []byte("x")})
	h.mergeCells()
	if h.left.cell.commits.FindDecision(attempt) == nil {
		t.Fatal("the merge has lost a decision")
	}
}

// BenchmarkMergeCommit stages and commits 1 MiB of rows with 100 bytes each.
func BenchmarkMergeCommit(b *testing.B) {
	h := newMergeHarness(b)
	h.applyStep(h.right, FreezeStep, MergeOpen)
	export := AppendExportHeader(nil, h.right.cell.CaptureState(), []cut.Span{{Keys: h.merge.Keys}})
	for index := 0; len(export) < 1<<20; index++ {
		row := record.Record{Key: fmt.Appendf(nil, "x%019d", index), Value: make([]byte, 80), Revision: 1, CreateRevision: 1}
		export = AppendExportVersion(export, &row)
	}
	for b.Loop() {
		left := restoreState(b, h.left.cell.CaptureState())
		_, _ = left.ApplyMerge(MergeEntry{Step: StageStep, Merge: h.merge, Export: export})
		if absorbed, err := left.ApplyMerge(MergeEntry{Step: CommitStep, Merge: h.merge}); absorbed == nil {
			b.Fatal("the merge has not committed: ", err)
		}
		left.Release()
	}
}

// Each case without the corrected rules shows that a log of release 0.4 replays unchanged.
func TestClockStepDuringMergeMovesDeadline(t *testing.T) {
	const ttl, step = 8 * second, 900 * millisecond
	for name, mergeWithStep := range map[string]func(h *mergeHarness){
		"revision lead of the right cell": func(h *mergeHarness) {
			h.right.applyOperation(&cutlinev1.Operation{Type: put, Key: []byte("y"), AfterRevision: h.right.now + step})
			h.applyStep(h.right, FreezeStep, MergeOpen)
			h.left.now += step
			h.applyStep(h.left, StageStep, MergeOpen)
			h.applyStep(h.left, CommitStep, MergeCommitted)
		},
		"excluded future of the left cell": func(h *mergeHarness) {
			h.left.putSlowly("a", 60*second, 0)
			h.left.skipFutureTime(step)
			h.mergeCells()
			h.left.skipFutureTime(step)
		},
	} {
		for hasCorrectedRules, expectedShift := range map[bool]int64{false: 0, true: step} {
			h := newMergeHarness(t)
			h.hasCorrectedRules = hasCorrectedRules
			h.right.putSlowly("x", ttl, 0)
			deadline, _ := h.right.cell.GetNextDeadline()
			mergeWithStep(h)
			shift := getKey(h.left.cell, "x").Row.ExpiresAt - deadline
			if shift < expectedShift-millisecond || shift > expectedShift+millisecond {
				t.Errorf("%s, corrected rules %v: the deadline has moved by %d µs; expected %d", name, hasCorrectedRules, shift, expectedShift)
			}
		}
	}
}

// The rejection in the left cell has the higher revision, but precedes the opening of the other fence.
func TestRejectionBeforeMergeClosesNoFenceOfOtherCell(t *testing.T) {
	for _, hasCorrectedRules := range []bool{false, true} {
		h := newMergeHarness(t)
		h.hasCorrectedRules = hasCorrectedRules
		h.left.now += second
		h.left.checkVerdict("a", h.left.attachKey("a", holderID).Revision, lease.TokenValid)
		leftRejection := h.left.rejectTakeover("a")
		h.right.checkVerdict("z", h.right.attachKey("z", holderID).Revision, lease.TokenValid)
		h.right.rejectTakeover("z")
		h.mergeCells()
		h.left.applyFenceStep(lease.ActionCloseFences, "a", leftRejection)
		if hasCorrectedRules {
			h.left.applyFenceStep(lease.ActionCloseFences, "z", h.left.rejectTakeover("z"))
		}
		if failure := h.left.attachKey("z", successorID).Error; failure != nil {
			t.Errorf("corrected rules %v: the takeover of a closed fence has the error %v", hasCorrectedRules, failure)
		}
	}
}
