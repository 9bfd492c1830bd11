package cell

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/twophase"
)

func TestJoinedLostIntervalCoversThoseThatDiffer(t *testing.T) {
	shared := directory.LostInterval{After: 10, Through: 20, SourceRevision: 15}
	left := []directory.LostInterval{shared, {After: 60, Through: 100}}
	right := []directory.LostInterval{shared, {After: 30, Through: 40}, {After: 70, Through: 100}}
	expected := []directory.LostInterval{shared, {After: 30, Through: 100}}
	if actual := joinLostIntervals(left, right, 71); !directory.AreLostIntervalsEqual(actual, expected) {
		t.Fatalf("the joined intervals are %v; expected %v", actual, expected)
	}
}

func TestForeignIntentReplacesNoIntentWithItsRevision(t *testing.T) {
	var joined Cell
	for _, revision := range []int64{4, 5, 9, 5} {
		joined.addForeignIntent(twophase.Intent{Revision: revision})
	}
	if intents := joined.commits.ListIntents(); len(intents) != 4 || intents[0].Revision != 3 {
		t.Fatalf("the cell has the intents %v; expected four, from revision 3", intents)
	}
}
