package directory

import (
	"math/bits"
	"slices"
)

// RevisionSlot is a residue class of revisions whose period is a power of two. A value below RevisionClassCount is a
// whole RevisionClass. Any other is its period plus its residue, and needs FeatureLevelExtendedState.
//
// The cells of one RevisionClass divide it into disjoint slots. The slot of a cell never changes, so leaders with
// different versions of the directory cannot overlap (journal/bugs/etcd-transactions-of-distant-cells-share-revision.md).
type RevisionSlot uint32

// revisionTiers divides the revisions of a class, numbered consecutively, by disjoint residues. Each tier divides
// its residue among cellCount cells. Earlier cells get shorter periods.
var revisionTiers = [...]struct{ modulus, residue, cellCount int }{
	{4, 0, 1}, {8, 2, 4}, {8, 6, 16}, {8, 3, 32}, {4, 1, 128}, {8, 7, 1024},
}

// provisionalTiers divides class 0 in the same way among nodes, by their index in Directory.Nodes. Each has slotCount slots.
var provisionalTiers = [...]struct{ modulus, residue, nodeCount, slotCount int }{
	{2, 0, 16, 16}, {4, 1, 64, 8}, {4, 3, 1024, 2},
}

// MaxRevisionSlot is the highest valid RevisionSlot.
const MaxRevisionSlot = 2*RevisionClassCount*8*1024 - 1

// GetPeriod returns the difference between two consecutive revisions of s.
func (s RevisionSlot) GetPeriod() int64 { return 1 << (bits.Len32(uint32(s)|RevisionClassCount) - 1) }

// AlignRevision returns the lowest revision of s that is at least revision, which must not be negative.
func (s RevisionSlot) AlignRevision(revision int64) int64 {
	period := s.GetPeriod()
	return revision + (period+int64(s)-revision%period)%period
}

// IsProvisional reports whether s is one of the slots of ListProvisionalSlots.
func (s RevisionSlot) IsProvisional() bool { return s != 0 && s%RevisionClassCount == 0 }

// findSlot returns the slot of the cell with rank in c, or 0 if c has fewer slots. Ranks start at 1.
func (c RevisionClass) findSlot(rank int) RevisionSlot {
	for _, tier := range revisionTiers {
		if rank <= tier.cellCount {
			period, residue := tier.modulus*tier.cellCount, tier.residue+tier.modulus*(rank-1)
			return RevisionSlot(RevisionClassCount*(period+residue) + int(c))
		}
		rank -= tier.cellCount
	}
	return 0
}

// ListRevisionSlots returns the slot of each of d.Cells, or 0 for a cell whose class is full. Cells without a stored
// rank take theirs in key order. From FeatureLevelExtendedState on no such cell is added, so no slot changes.
func (d *Directory) ListRevisionSlots() []RevisionSlot {
	slots := make([]RevisionSlot, len(d.Cells))
	var unrankedCounts [RevisionClassCount]int
	for index, class := range d.ListRevisionClasses() {
		rank := int(d.Cells[index].RevisionRank)
		if rank == 0 {
			unrankedCounts[class]++
			rank = unrankedCounts[class]
		}
		slots[index] = class.findSlot(rank)
	}
	return slots
}

// ListProvisionalSlots returns the slots that node may lend to the cells which it leads and which have none in its
// directory. No cell and no other node has them, so they need no root. The result is empty beyond the last tier.
func (d *Directory) ListProvisionalSlots(node NodeID) (slots []RevisionSlot) {
	index := slices.IndexFunc(d.Nodes, func(listed Node) bool { return listed.ID == node })
	for _, tier := range provisionalTiers {
		if index >= 0 && index < tier.nodeCount {
			period := tier.modulus * tier.nodeCount * tier.slotCount
			for offset := range tier.slotCount {
				residue := tier.residue + tier.modulus*(index*tier.slotCount+offset)
				slots = append(slots, RevisionSlot(RevisionClassCount*(period+residue)))
			}
		}
		index -= tier.nodeCount
	}
	return slots
}

// assignRevisionRank gives the newly inserted cell at index, which has a class, the next rank in that class.
func (d *Directory) assignRevisionRank(index int) {
	if d.FeatureLevel < FeatureLevelExtendedState {
		return
	}
	assigned := &d.Cells[index]
	for _, class := range d.ListRevisionClasses() {
		if class == assigned.RevisionClass {
			assigned.RevisionRank++
		}
	}
}
