package cut

import (
	"slices"

	"github.com/muralto/cutline/internal/codec"
	"github.com/muralto/cutline/internal/keyspace"
)

// Retention states which history must stay readable, as of one root state. Its
// zero value retains everything.
type Retention struct {
	// RootIndex orders the states of the root. It is the same on every replica.
	RootIndex uint64
	// Floor holds the positions of the oldest retained cut.
	Floor Positions
	// PinnedCuts holds the positions of each pinned cut.
	PinnedCuts  []Positions
	PinnedTimes []int64
}

// GetFloor returns the lowest position of keys in the oldest retained cut.
func (r *Retention) GetFloor(keys keyspace.Range) int64 {
	if values := r.Floor.listValues(keys); len(values) > 0 {
		return slices.Min(values)
	}
	return 0
}

// ListPinned returns the sorted distinct positions that pins need for keys.
func (r *Retention) ListPinned(keys keyspace.Range) []int64 {
	pinned := slices.Clone(r.PinnedTimes)
	for _, positions := range r.PinnedCuts {
		pinned = append(pinned, positions.listValues(keys)...)
	}
	slices.Sort(pinned)
	return slices.Compact(pinned)
}

// Restrict returns a smaller Retention that equals r on kept. Elsewhere its floor
// either equals that of r or is 0, so it never permits more collection than r.
func (r *Retention) Restrict(kept []keyspace.Range) *Retention {
	restricted := &Retention{RootIndex: r.RootIndex, Floor: r.Floor.restrict(kept), PinnedTimes: r.PinnedTimes}
	for _, positions := range r.PinnedCuts {
		restricted.PinnedCuts = append(restricted.PinnedCuts, positions.restrict(kept))
	}
	return restricted
}

// AppendTo appends the binary encoding of r to buffer. Floor must not be zero.
func (r *Retention) AppendTo(buffer []byte) []byte {
	buffer = r.Floor.appendTo(codec.AppendUint(buffer, r.RootIndex), Positions{})
	buffer = codec.AppendUint(buffer, uint64(len(r.PinnedCuts)))
	for _, positions := range r.PinnedCuts {
		buffer = positions.appendTo(buffer, r.Floor)
	}
	buffer = codec.AppendUint(buffer, uint64(len(r.PinnedTimes)))
	for _, pinnedTime := range r.PinnedTimes {
		buffer = codec.AppendInt(buffer, pinnedTime)
	}
	return buffer
}

// ReadRetention decodes what Retention.AppendTo wrote.
func ReadRetention(reader *codec.Reader) *Retention {
	retention := &Retention{RootIndex: reader.ReadUint(), Floor: readPositions(reader, Positions{})}
	for range reader.ReadCount() {
		retention.PinnedCuts = append(retention.PinnedCuts, readPositions(reader, retention.Floor))
	}
	for range reader.ReadCount() {
		retention.PinnedTimes = append(retention.PinnedTimes, reader.ReadInt())
	}
	return retention
}
