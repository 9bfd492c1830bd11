package directory

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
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

func TestRevisionSlotsAreStableAndDisjoint(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	cluster := &Directory{FeatureLevel: FeatureLevelStrictApply, Cells: make([]Cell, 40)}
	for len(cluster.Cells) < 2400 {
		if len(cluster.Cells) == 100 {
			cluster.FeatureLevel = FeatureLevelExtendedState
		}
		previous, index := cluster.ListRevisionSlots(), 1+random.IntN(len(cluster.Cells))
		cluster.Cells = slices.Insert(cluster.Cells, index, Cell{})
		cluster.AssignRevisionClass(index)
		others := slices.Delete(cluster.ListRevisionSlots(), index, index+1)
		if cluster.FeatureLevel == FeatureLevelExtendedState && !slices.Equal(others, previous) {
			t.Fatalf("a split at index %d changed the slots from %v to %v", index, previous, others)
		}
	}
	requireDisjointSlots(t, cluster)
	if period := slices.Max(cluster.ListRevisionSlots()).GetPeriod(); period > 8192 {
		t.Errorf("one of %d cells has the period %d", len(cluster.Cells), period)
	}
}

func TestCellBeyondLastRevisionTierHasNoSlot(t *testing.T) {
	const slotCount = 18_075
	requireDisjointSlots(t, &Directory{Cells: make([]Cell, slotCount)})
	if slot := (&Directory{Cells: make([]Cell, slotCount+1)}).ListRevisionSlots()[slotCount]; slot != 0 {
		t.Errorf("cell %d has the slot %d", slotCount+1, slot)
	}
}

// requireDisjointSlots also requires that each slot is a subset of the class of its cell.
func requireDisjointSlots(t *testing.T, cluster *Directory) {
	classes, isUsed := cluster.ListRevisionClasses(), make([]bool, MaxRevisionSlot+1)
	for index, slot := range cluster.ListRevisionSlots() {
		if slot == 0 || slot > MaxRevisionSlot {
			t.Fatalf("the cell at index %d has the slot %d", index, slot)
		}
		for revision := slot.AlignRevision(0); revision < int64(len(isUsed)); revision = slot.AlignRevision(revision + 1) {
			if isUsed[revision] || revision%RevisionClassCount != int64(classes[index]) {
				t.Fatalf("revision %d of the cell at index %d is that of another cell, or not in class %d", revision, index, classes[index])
			}
			isUsed[revision] = true
		}
	}
}

func TestProvisionalSlotsAreDisjoint(t *testing.T) {
	cluster := &Directory{Nodes: make([]Node, 1104)}
	for index := range cluster.Nodes {
		cluster.Nodes[index].ID = NodeID(index + 1)
	}
	longestPeriod, owners := RevisionSlot(MaxRevisionSlot).GetPeriod(), map[int64]NodeID{}
	for _, node := range cluster.Nodes {
		slots := cluster.ListProvisionalSlots(node.ID)
		if len(slots) == 0 {
			t.Fatalf("node %d has no slot", node.ID)
		}
		for _, slot := range slots {
			for revision := slot.AlignRevision(0); revision < longestPeriod; revision += slot.GetPeriod() {
				if slot > MaxRevisionSlot || revision%RevisionClassCount != 0 || owners[revision] != 0 {
					t.Fatalf("the slot %d of node %d has revision %d, whose owner is node %d", slot, node.ID, revision, owners[revision])
				}
				owners[revision] = node.ID
			}
		}
	}
}

func TestMayShareRevisionCoversAllFormerOwnersOfTwoKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	cluster := &Directory{FeatureLevel: FeatureLevelStrictApply, Nodes: []Node{{ID: 1}}, Cells: []Cell{{ID: 1}}}
	// owners holds, for each key of one byte and each class, the cells of that class that have had the key.
	var owners [64][RevisionClassCount][]GroupID
	for splitCount, splitKey := range random.Perm(len(owners) - 1) {
		classes := cluster.ListRevisionClasses()
		for key := range owners {
			index := cluster.FindCellIndex([]byte{byte(key)})
			if known := &owners[key][classes[index]]; !slices.Contains(*known, cluster.Cells[index].ID) {
				*known = append(*known, cluster.Cells[index].ID)
			}
			for firstKey := range key {
				keys := keyspace.Range{Start: []byte{byte(firstKey)}, End: []byte{byte(key), 0}}
				for class := 1; class < RevisionClassCount; class++ {
					first, second := owners[firstKey][class], owners[key][class]
					// Only a cell that has since split off between the keys can have had the second alone.
					isShared := len(first) > 0 && slices.ContainsFunc(second, func(id GroupID) bool { return !slices.Contains(first, id) })
					actual := cluster.MayShareRevision(keys, int64(5*RevisionClassCount+class))
					if isShared && !actual || actual && len(cluster.Cells) < RevisionClassCount {
						t.Fatalf("with %d cells, MayShareRevision(%v) is %t for class %d, with the owners %v and %v",
							len(cluster.Cells), keys, actual, class, first, second)
					}
				}
			}
		}
		key := []byte{byte(1 + splitKey)}
		cluster.InsertCell(key, GroupID(2+splitCount), Membership{Voters: []ReplicaID{1}})
		cluster.AssignRevisionClass(cluster.FindCellIndex(key))
	}
}
