package directory

import (
	"bytes"
	"slices"

	"github.com/muralto/cutline/internal/platform/codec"
)

// The leader of a cell draws the ID of a child at random from [FirstChildID, ChildIDLimit),
// so a split needs no coordination. Each ID is exact as a JSON number. Among 10,000 cells,
// two IDs are equal with a probability of 6 in a billion.
const (
	FirstChildID GroupID = 1 << 32
	ChildIDLimit GroupID = 1 << 53
)

// Split records that a cell has given its keys from Key on to a new cell or, with Merge, that it has absorbed
// the cell Child, which started at Key. A cell keeps its ID and its first key until it is absorbed. Values are
// immutable.
type Split struct {
	Parent GroupID `json:"parent"`
	// Generation is that of the parent afterwards: the number of its splits and merges.
	Generation uint32  `json:"generation"`
	Key        []byte  `json:"key"`
	Child      GroupID `json:"child"`
	// Membership is the first one of the child. It is zero in a merge.
	Membership Membership `json:"membership"`
	// Revision is that of the split. Both cells continue from it.
	Revision int64 `json:"revision"`

	// The remaining fields need FeatureLevelCellMerges.

	// IsAutomatic is set if the parent has split because of its size or load.
	IsAutomatic bool   `json:"-"`
	Merge       *Merge `json:"merge,omitempty"`
	// Inherited holds the flattened splits of the absorbed cell, which a recovery of the root may lose.
	Inherited []Split `json:"-"`
	// AuthorID is the principal that requested the split or the merge, or 0. It needs FeatureLevelAuditLog.
	AuthorID uint32 `json:"author_id,omitempty"`
}

// These flags are encoded above the generation of a Split.
const (
	automaticSplitFlag = 1 << (32 + iota)
	mergeFlag
	authorFlag
)

// NewChildMembership returns the first membership of a child of a cell with m: a new
// replica on the node of each voter and of each mirror. The child is in the epoch of m.
func (m Membership) NewChildMembership() Membership {
	child := Membership{Generation: m.GetEpoch().GetFirstGeneration()}
	for _, voter := range m.Voters {
		child.Voters = append(child.Voters, NewChildReplicaID(voter.GetNode()))
	}
	for _, mirror := range m.Learners {
		child.Learners = append(child.Learners, NewChildReplicaID(mirror.GetNode()))
	}
	return child
}

// NewChildReplicaID returns the ID of the replica that a split creates on node.
func NewChildReplicaID(node NodeID) ReplicaID { return NewReplicaID(node, 1) }

// AppendTo appends the binary encoding of s to buffer.
func (s Split) AppendTo(buffer []byte) []byte {
	generation := uint64(s.Generation)
	if s.IsAutomatic {
		generation |= automaticSplitFlag
	}
	if s.Merge != nil {
		generation |= mergeFlag
	}
	if s.AuthorID != 0 {
		generation |= authorFlag
	}
	buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(s.Parent)), generation)
	buffer = codec.AppendUint(codec.AppendBytes(buffer, s.Key), uint64(s.Child))
	buffer = codec.AppendInt(s.Membership.AppendTo(buffer), s.Revision)
	if s.AuthorID != 0 {
		buffer = codec.AppendUint(buffer, uint64(s.AuthorID))
	}
	if s.Merge != nil {
		buffer = codec.AppendUint(s.Merge.AppendTo(buffer), uint64(len(s.Inherited)))
		for _, inherited := range s.Inherited {
			buffer = inherited.AppendTo(buffer)
		}
	}
	return buffer
}

// ReadSplit decodes what Split.AppendTo wrote. The result does not alias the input.
func ReadSplit(reader *codec.Reader) Split {
	parent, generation := GroupID(reader.ReadUint()), reader.ReadUint()
	split := Split{
		Parent: parent, Generation: uint32(generation), Key: bytes.Clone(reader.ReadBytes()),
		Child: GroupID(reader.ReadUint()), Membership: ReadMembership(reader), Revision: reader.ReadInt(),
		IsAutomatic: generation&automaticSplitFlag != 0,
	}
	if generation&authorFlag != 0 {
		split.AuthorID = uint32(reader.ReadUint())
	}
	if generation&mergeFlag != 0 {
		split.Merge = ReadMerge(reader)
		for range reader.ReadCount() {
			split.Inherited = append(split.Inherited, ReadSplit(reader))
		}
	}
	return split
}

// LacksKeptBoundary reports whether d has the cell with id and the first key start, but without Cell.HasKeptBoundary.
func (d *Directory) LacksKeptBoundary(id GroupID, start []byte) bool {
	owner := &d.Cells[d.FindCellIndex(start)]
	return owner.ID == id && !owner.HasKeptBoundary
}

// InsertCell makes a cell with id and membership the owner of key and of the following keys of
// its present owner. key must not be the first key of a cell, and d must not be published.
func (d *Directory) InsertCell(key []byte, id GroupID, membership Membership) {
	index := d.FindCellIndex(key)
	parent := &d.Cells[index]
	child := Cell{ID: id, Range: parent.Range, Region: parent.Region, Membership: membership, Losses: parent.Losses}
	parent.Range.End, child.Range.Start = key, key
	d.Cells = slices.Insert(d.Cells, index+1, child)
	d.SetMembership(index+1, membership)
}
