package directory

import "github.com/muralto/cutline/internal/model/keyspace"

// RevisionClass is the residue, modulo RevisionClassCount, of the revisions at which a cell writes leased keys. Lock
// recipes order such keys by revision, so the cells of one lock must not assign the same one. Cells that are at most
// RevisionClassDistance apart have different classes (journal/bugs/etcd-rwmutex-has-two-holders-across-cells.md).
//
// Class 0 is that of a cell which is not yet in the directory.
type RevisionClass uint8

// A cell has one in RevisionClassCount revisions for leased keys.
const (
	RevisionClassCount    = 16
	RevisionClassDistance = (RevisionClassCount - 2) / 2
)

// ListRevisionClasses returns the class of each of d.Cells. Cells without a stored class take theirs in rotation.
// From FeatureLevelStrictApply on no such cell is added, so no class changes.
func (d *Directory) ListRevisionClasses() []RevisionClass {
	classes := make([]RevisionClass, len(d.Cells))
	var rotation RevisionClass
	for index := range d.Cells {
		if classes[index] = d.Cells[index].RevisionClass; classes[index] == 0 {
			rotation = rotation%(RevisionClassCount-1) + 1
			classes[index] = rotation
		}
	}
	return classes
}

// MayShareRevision reports whether two cells can each have given revision to a leased key in keys. A split keeps the start of its
// parent, so the later of two such cells starts inside keys. Any cell may have used class 0, and d may lack it.
func (d *Directory) MayShareRevision(keys keyspace.Range, revision int64) bool {
	class := RevisionClass(revision & (RevisionClassCount - 1))
	if class == 0 {
		return true
	}
	firstIndex, hasEarlierCell := d.FindCellIndex(keys.Start), false
	for index, cellClass := range d.ListRevisionClasses()[:firstIndex+1+len(d.ListCellsInside(keys))] {
		if cellClass == class && hasEarlierCell && index > firstIndex {
			return true
		}
		hasEarlierCell = hasEarlierCell || cellClass == class
	}
	return false
}

// AssignRevisionClass gives the newly inserted cell at index the class whose nearest use is furthest away. Cells are
// never removed, so distances only grow. The cell also gets its RevisionRank. d must not be published.
func (d *Directory) AssignRevisionClass(index int) {
	if d.FeatureLevel < FeatureLevelStrictApply {
		return
	}
	assigned := &d.Cells[index].RevisionClass
	*assigned = 1 // Any stored class excludes the cell from the rotation.
	var proximities [RevisionClassCount]int
	for otherIndex, class := range d.ListRevisionClasses() {
		if otherIndex != index {
			proximities[class] = max(proximities[class], len(d.Cells)-max(index-otherIndex, otherIndex-index))
		}
	}
	for class := RevisionClass(1); class < RevisionClassCount; class++ {
		if proximities[class] < proximities[*assigned] {
			*assigned = class
		}
	}
	d.assignRevisionRank(index)
}
