package directory

import (
	"math/bits"
)

// Below FeatureLevelNamespaces, cells write some transactions at revisions that no other cell assigns. This file keeps
// what the log entries and directories of those levels need.

// RevisionClass is the residue, modulo RevisionClassCount, of the revisions at which a cell writes leased keys. Class 0
// is that of a cell which is not yet in the directory.
type RevisionClass uint8

// RevisionClassCount is the period of each RevisionClass.
const RevisionClassCount = 16

// RevisionSlot is a residue class of revisions whose period is a power of two. A value below RevisionClassCount is a
// whole RevisionClass. Any other is its period plus its residue.
type RevisionSlot uint32

// MaxRevisionSlot is the highest valid RevisionSlot.
const MaxRevisionSlot = 2*RevisionClassCount*8*1024 - 1

// AlignRevision returns the lowest revision of s that is at least revision, which must not be negative.
func (s RevisionSlot) AlignRevision(revision int64) int64 {
	period := int64(1) << (bits.Len32(uint32(s)|RevisionClassCount) - 1)
	return revision + (period+int64(s)-revision%period)%period
}

// ListRevisionClasses returns the class of each of d.Cells. Cells without a stored class take theirs in rotation.
// It is valid only below FeatureLevelNamespaces.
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

// AssignRevisionClass gives the newly inserted cell at index the class whose nearest use is furthest away, and the next
// rank in that class, as the root replicas of v0.3 do. d must not be published.
func (d *Directory) AssignRevisionClass(index int) {
	if d.FeatureLevel < FeatureLevelStrictApply || d.FeatureLevel >= FeatureLevelNamespaces {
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
	for _, class := range d.ListRevisionClasses() {
		if class == *assigned && d.FeatureLevel >= FeatureLevelExtendedState {
			d.Cells[index].RevisionRank++
		}
	}
}
