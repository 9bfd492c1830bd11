package directory

import (
	"bytes"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Merge is one attempt of the cell Left to absorb its successor Right. It needs FeatureLevelCellMerges. Package
// control/merge has the protocol. Values are immutable.
type Merge struct {
	// ID is the Version of the directory that began the attempt, and RootEpoch the epoch of its root.
	ID        uint64  `json:"id"`
	RootEpoch Epoch   `json:"root_epoch,omitempty"`
	Left      GroupID `json:"left"`
	Right     GroupID `json:"right"`
	// Keys is the range of Right.
	Keys keyspace.Range `json:"keys"`
	// The attempt fails unless both cells still have these generations, and are in Epoch.
	LeftGeneration  uint32 `json:"left_generation,omitempty"`
	RightGeneration uint32 `json:"right_generation,omitempty"`
	Epoch           Epoch  `json:"epoch,omitempty"`
	// IsAutomatic is set unless an operator has requested the merge.
	IsAutomatic bool `json:"is_automatic,omitempty"`
	// AuthorID is the principal of that operator, or 0. It needs FeatureLevelAuditLog.
	AuthorID uint32 `json:"author_id,omitempty"`
}

// MergedCell is the tombstone of a cell that Left has absorbed in Epoch, by the Merge with MergeID. Without it, a
// stale route to the cell would look like the child of a split that the directory lacks.
type MergedCell struct {
	ID      GroupID `json:"id"`
	Left    GroupID `json:"left"`
	MergeID uint64  `json:"merge"`
	Epoch   Epoch   `json:"epoch,omitempty"`
}

// GetMergedCell returns the tombstone that the commit of m leaves.
func (m *Merge) GetMergedCell() MergedCell {
	return MergedCell{ID: m.Right, Left: m.Left, MergeID: m.ID, Epoch: m.Epoch}
}

// NewSplit returns the record of the commit of m at revision.
func (m *Merge) NewSplit(revision int64) Split {
	return Split{
		Parent: m.Left, Generation: m.LeftGeneration + 1, Key: m.Keys.Start, Child: m.Right, Revision: revision, Merge: m,
		AuthorID: m.AuthorID,
	}
}

// InvolvesCell reports whether id is m.Left or m.Right.
func (m *Merge) InvolvesCell(id GroupID) bool { return id == m.Left || id == m.Right }

// GetFinalMembership returns a membership that has removed every replica of c.
func (c MergedCell) GetFinalMembership() Membership {
	return Membership{Generation: uint32(c.Epoch)<<epochGenerationShift | (1<<epochGenerationShift - 1)}
}

// IsFinal reports whether m is a result of MergedCell.GetFinalMembership.
func (m Membership) IsFinal() bool {
	return m.Generation == MergedCell{Epoch: m.GetEpoch()}.GetFinalMembership().Generation
}

// AppendTo appends the binary encoding of m to buffer.
func (m *Merge) AppendTo(buffer []byte) []byte {
	for _, field := range []uint64{
		m.ID, uint64(m.RootEpoch), uint64(m.Left), uint64(m.Right),
		uint64(m.LeftGeneration), uint64(m.RightGeneration), uint64(m.Epoch),
	} {
		buffer = codec.AppendUint(buffer, field)
	}
	// The lowest bit of cause is IsAutomatic.
	cause := uint64(m.AuthorID) << 1
	if m.IsAutomatic {
		cause |= 1
	}
	return codec.AppendUint(codec.AppendBytes(codec.AppendBytes(buffer, m.Keys.Start), m.Keys.End), cause)
}

// ReadMerge decodes what Merge.AppendTo wrote. The result does not alias the input.
func ReadMerge(reader *codec.Reader) *Merge {
	merge := &Merge{
		ID: reader.ReadUint(), RootEpoch: Epoch(reader.ReadUint()),
		Left: GroupID(reader.ReadUint()), Right: GroupID(reader.ReadUint()),
		LeftGeneration: uint32(reader.ReadUint()), RightGeneration: uint32(reader.ReadUint()),
		Epoch: Epoch(reader.ReadUint()),
		Keys:  keyspace.Range{Start: bytes.Clone(reader.ReadBytes()), End: bytes.Clone(reader.ReadBytes())},
	}
	cause := reader.ReadUint()
	merge.IsAutomatic = cause&1 != 0
	merge.AuthorID = uint32(cause >> 1)
	return merge
}

// FindMergedCell returns the tombstone of the cell with id, or nil. It is fastest for recent merges.
func (d *Directory) FindMergedCell(id GroupID) *MergedCell {
	for index := len(d.MergedCells) - 1; index >= 0; index-- {
		if d.MergedCells[index].ID == id {
			return &d.MergedCells[index]
		}
	}
	return nil
}

// ListRecentMergedCells returns the absorbed cells whose leaders may have reported until a moment ago.
func (d *Directory) ListRecentMergedCells() []MergedCell {
	const maxRecentCount = 256
	return d.MergedCells[max(0, len(d.MergedCells)-maxRecentCount):]
}

// FindOpenMerge returns the element of OpenMerges that involves the cell with id, or nil.
func (d *Directory) FindOpenMerge(id GroupID) *Merge {
	for index := range d.OpenMerges {
		if d.OpenMerges[index].InvolvesCell(id) {
			return &d.OpenMerges[index]
		}
	}
	return nil
}

// HasCommittedMerge reports whether d has recorded the commit of merge.
func (d *Directory) HasCommittedMerge(merge *Merge) bool {
	merged := d.FindMergedCell(merge.Right)
	return merged != nil && merged.MergeID == merge.ID
}

// HasCancelledMerge reports whether d proves that merge has not committed in any epoch, and never will.
func (d *Directory) HasCancelledMerge(merge *Merge) bool {
	right, open := d.FindCellByID(merge.Right), d.FindOpenMerge(merge.Right)
	switch {
	case d.Version < merge.ID || open != nil && open.ID == merge.ID:
		return false
	case right == nil || right.Membership.GetEpoch() != merge.Epoch:
		return false
	}
	// A recovered root may have lost merge. It absorbs merge.Left only after all merges of that cell.
	return d.Root.GetEpoch() == merge.RootEpoch || d.FindMergedCell(merge.Left) != nil
}

// CloseMerge removes the merge with id from OpenMerges. d must not be published.
func (d *Directory) CloseMerge(id uint64) {
	d.OpenMerges = slices.DeleteFunc(slices.Clone(d.OpenMerges), func(open Merge) bool { return open.ID == id })
	if len(d.OpenMerges) == 0 {
		d.OpenMerges = nil
	}
}

// RemoveCell records merged, and gives the keys of that cell, if d has it, to its predecessor. d must not be published.
func (d *Directory) RemoveCell(merged MergedCell) {
	if index := slices.IndexFunc(d.Cells, func(cell Cell) bool { return cell.ID == merged.ID }); index > 0 {
		d.Cells[index-1].Range.End = d.Cells[index].Range.End
		d.Cells = slices.Delete(d.Cells, index, index+1)
	}
	d.MergedCells = append(slices.Clip(d.MergedCells), merged)
	if open := d.FindOpenMerge(merged.ID); open != nil {
		d.CloseMerge(open.ID)
	}
}

// HasRecordedSplit reports whether d needs no report of split, which may be a merge.
func (d *Directory) HasRecordedSplit(split Split) bool {
	if split.Merge == nil {
		return d.Cells[d.FindCellIndex(split.Key)].ID == split.Child || d.FindMergedCell(split.Child) != nil
	}
	// A recovery of the parent has kept either both cells or the merge.
	return d.FindMergedCell(split.Child) != nil || d.GetMembership(split.Parent).GetEpoch() > split.Merge.Epoch
}

// ListUnrecordedSplits returns those of OmitLostSplits(splits) that d lacks.
func (d *Directory) ListUnrecordedSplits(splits []Split) []Split {
	return slices.DeleteFunc(d.OmitLostSplits(splits), d.HasRecordedSplit)
}

// FlattenSplits returns a copy of splits in which the inherited splits of each merge precede that merge.
func FlattenSplits(splits []Split) (flattened []Split) {
	for _, split := range splits {
		flattened = append(flattened, split.Inherited...)
		split.Inherited = nil
		flattened = append(flattened, split)
	}
	return flattened
}
