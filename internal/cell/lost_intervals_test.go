package cell

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestLostIntervalsSurviveRestartsAndSplits(t *testing.T) {
	subject := newHarness(t, keyspace.Range{})
	applyLoss := func(lostThrough int64) {
		if err := subject.cell.Apply(EncodeLossEntry(lostThrough), subject); err != nil {
			t.Fatal(err)
		}
	}
	subject.applyEntry(10, newWrite(put, 1, "a", "1"))
	applyLoss(20)
	subject.applyEntry(30, newWrite(put, 2, "z", "2"))
	applyLoss(30)
	applyLoss(40)
	subject.restartCell(2)
	_, childState, err := subject.cell.ApplySplit(encodeSplit(41, "k"))
	if err != nil {
		t.Fatal(err)
	}
	divider := subject.cell.NewDivider(childState.Range, 1)
	divider.SetState(childState)
	for !divider.CopyBatch() {
	}
	expected := []directory.LostInterval{{After: 10, Through: 20}, {After: 30, Through: 40}}
	for _, part := range []*Cell{subject.cell, divider.Finish()} {
		if actual := part.ListLostIntervals(); !directory.AreLostIntervalsEqual(actual, expected) {
			t.Errorf("range %v has the lost intervals %v; expected %v", part.GetRange(), actual, expected)
		}
	}
}

func FuzzLossEntry(f *testing.F) {
	f.Add(EncodeLossEntry(20)[1:])
	f.Add(EncodeExactLossEntry(20, true)[1:])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		subject := newHarness(t, keyspace.Range{})
		subject.applyEntry(10, newWrite(put, 1, "a", "1"))
		err := subject.cell.Apply(append([]byte{lossEntryType}, data...), subject)
		intervals := subject.cell.ListLostIntervals()
		subject.restartCell(2)
		isRestored := directory.AreLostIntervalsEqual(subject.cell.ListLostIntervals(), intervals)
		if !isRestored || subject.cell.GetRevision() != 10 || err != nil && len(intervals) > 0 {
			t.Fatalf("error %v left revision %d and the intervals %v", err, subject.cell.GetRevision(), intervals)
		}
	})
}
