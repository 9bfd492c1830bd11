package cell

import (
	"reflect"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/arena"
)

func TestSharedRevisionExtendsLastInterval(t *testing.T) {
	type intervals = []directory.LostInterval
	two := intervals{{After: 10, Through: 20}, {After: 30, Through: 40}}
	for name, test := range map[string]struct {
		initial, expected intervals
		sharedRevision    int64
	}{
		"same_lineage":         {two, two, 0},
		"inside_last_interval": {two, two, 35},
		"between_intervals":    {two, intervals{{After: 10, Through: 20}, {After: 25, Through: 40}}, 25},
		"inside_earlier":       {two, intervals{{After: 10, Through: 40}}, 15},
		"before_all":           {two, intervals{{After: 1, Through: 40}}, 1},
		"keys_in_doubt":        {intervals{{After: 10, Through: 40, SourceRevision: 30}}, intervals{{After: 10, Through: 40}}, 20},
		"emptied_cell":         {intervals{{Through: 20}, {After: 30, Through: 40}}, intervals{{Through: 20}, {After: 20, Through: 40}}, 5},
	} {
		if actual := extendLastInterval(test.initial, test.sharedRevision); !directory.AreLostIntervalsEqual(actual, test.expected) {
			t.Errorf("%s has the intervals %+v; expected %+v", name, actual, test.expected)
		}
	}
}

func TestLineageFollowsCheckpointAndSplit(t *testing.T) {
	restoreState := func(state *State) *Cell {
		restored, err := Restore(state.Encode(), 0, new(arena.Arena))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(restored.Release)
		return restored
	}
	lineage := directory.Lineage{
		{ID: 7, Epoch: 1, Keys: keyspace.Range{Start: []byte("a"), End: []byte("m")}, LostAfter: 10},
		{ID: 7, Epoch: 1, Keys: keyspace.Range{Start: []byte("m"), End: []byte("z")}, LostAfter: 20},
	}
	parent := restoreState(&State{Range: keyspace.Range{Start: []byte("a"), End: []byte("z")}})
	if err := parent.Apply(ForkEntry{Lineage: lineage}.Encode(), nil); err != nil {
		t.Fatal(err)
	}
	_, childState, err := parent.ApplySplit(encodeSplit(50, "m"))
	if err != nil {
		t.Fatal(err)
	}
	if actual := restoreState(parent.CaptureState()).GetLineage(); !reflect.DeepEqual(actual, lineage) {
		t.Errorf("the parent has the lineage %+v; expected %+v", actual, lineage)
	}
	if actual := restoreState(childState).GetLineage(); !reflect.DeepEqual(actual, lineage[1:]) {
		t.Errorf("the child has the lineage %+v; expected %+v", actual, lineage[1:])
	}
}
