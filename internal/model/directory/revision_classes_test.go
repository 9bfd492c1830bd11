package directory

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRevisionClassesAreStableAndDifferBetweenNearbyCells(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	cluster := &Directory{FeatureLevel: FeatureLevelStrictApply, Cells: make([]Cell, 40)}
	for range 500 {
		previous, index := cluster.ListRevisionClasses(), 1+random.IntN(len(cluster.Cells))
		cluster.Cells = slices.Insert(cluster.Cells, index, Cell{})
		cluster.AssignRevisionClass(index)
		if others := slices.Delete(cluster.ListRevisionClasses(), index, index+1); !slices.Equal(others, previous) {
			t.Fatalf("a split at index %d changed the classes from %v to %v", index, previous, others)
		}
		classes := cluster.ListRevisionClasses()
		for index, class := range classes {
			if class == 0 || slices.Contains(classes[max(index-RevisionClassDistance, 0):index], class) {
				t.Fatalf("the class at index %d of %v is 0, or that of a nearby cell", index, classes)
			}
		}
	}
}

// Locks whose keys are in such cells can have two holders, unless they are a Mutex, an RWMutex or an Election.
func TestKnownBugDistantCellsShareRevisionClass(t *testing.T) {
	classes := (&Directory{Cells: make([]Cell, RevisionClassCount)}).ListRevisionClasses()
	if classes[0].AlignRevision(1000) != classes[len(classes)-1].AlignRevision(1000) {
		t.Fatalf("the first and the last of the classes %v share no revision", classes)
	}
}
