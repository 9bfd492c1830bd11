package directory

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRevisionClassesAreStableAndDifferBetweenNearbyCells(t *testing.T) {
	const distance = (RevisionClassCount - 2) / 2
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
			if class == 0 || slices.Contains(classes[max(index-distance, 0):index], class) {
				t.Fatalf("the class at index %d of %v is 0, or that of a nearby cell", index, classes)
			}
		}
	}
}

func TestSplitGetsRevisionRankOnlyBelowNamespaces(t *testing.T) {
	for level, expected := range map[FeatureLevel]Cell{
		FeatureLevelExtendedState: {RevisionClass: 1, RevisionRank: 2},
		FeatureLevelNamespaces:    {},
	} {
		cluster := &Directory{FeatureLevel: level, Cells: make([]Cell, RevisionClassCount)}
		cluster.AssignRevisionClass(RevisionClassCount - 1)
		child := cluster.Cells[RevisionClassCount-1]
		if child.RevisionClass != expected.RevisionClass || child.RevisionRank != expected.RevisionRank {
			t.Errorf("at level %d, the child is %+v; expected %+v", level, child, expected)
		}
	}
}
