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

// Split records that a cell has given its keys from Key on to a new cell. A cell keeps its ID
// and its first key forever. Values are immutable.
type Split struct {
	Parent GroupID `json:"parent"`
	// Generation is that of the parent afterwards: the number of its splits.
	Generation uint32  `json:"generation"`
	Key        []byte  `json:"key"`
	Child      GroupID `json:"child"`
	// Membership is the first one of the child.
	Membership Membership `json:"membership"`
	// Revision is that of the split. Both cells continue from it.
	Revision int64 `json:"revision"`
}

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
	buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(s.Parent)), uint64(s.Generation))
	buffer = codec.AppendUint(codec.AppendBytes(buffer, s.Key), uint64(s.Child))
	return codec.AppendInt(s.Membership.AppendTo(buffer), s.Revision)
}

// ReadSplit decodes what Split.AppendTo wrote. The result does not alias the input.
func ReadSplit(reader *codec.Reader) Split {
	return Split{
		Parent: GroupID(reader.ReadUint()), Generation: uint32(reader.ReadUint()), Key: bytes.Clone(reader.ReadBytes()),
		Child: GroupID(reader.ReadUint()), Membership: ReadMembership(reader), Revision: reader.ReadInt(),
	}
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
