package cut

import (
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A transaction across cells has one revision, and its cells report independently, so the reported positions of a cut
// can contain a part of it. The snapshot of a cut therefore reads all keys that are declared for such transactions at
// one revision, the horizon, and only the other keys at their reported positions (journal/horizon.md).
//
// Invariants:
//   - The snapshot position of a key never decreases from one cut to the next, even at its declaration.
//   - If any key is declared, the horizon lies between the watermark and the highest position.

// CrossCell is the part of a cut that concerns transactions across cells. It is zero until the first declaration.
type CrossCell struct {
	// CrossCellKeys holds the keys that were declared when the cut was sealed.
	CrossCellKeys keyspace.Set
	// Horizon may exceed the reported position of a lagging range, whose readers then wait for its cell.
	Horizon int64
}

// NewSuccessor returns the cut after c with positions, none of which is below that of c. crossCellKeys must include
// those of c.
func (c *Cut) NewSuccessor(number uint64, sealedAt int64, positions Positions, crossCellKeys keyspace.Set) *Cut {
	next := New(number, sealedAt, positions)
	if len(crossCellKeys) == 0 {
		return next
	}
	next.CrossCell = c.CrossCell
	if !crossCellKeys.Equal(c.CrossCellKeys) {
		next.CrossCellKeys = crossCellKeys
		for _, keys := range crossCellKeys {
			for _, position := range c.IterateSnapshotRanges(keys) {
				next.Horizon = max(next.Horizon, position)
			}
		}
	}
	next.Horizon = max(next.Horizon, next.findLowestAwaitedPosition())
	return next
}

// findLowestAwaitedPosition returns the lowest position of the declared ranges that are not lagging, or of all
// declared ranges if all are lagging.
func (c *Cut) findLowestAwaitedPosition() int64 {
	lowest, lowestCurrent := int64(math.MaxInt64), int64(math.MaxInt64)
	for _, keys := range c.CrossCellKeys {
		for _, position := range c.Positions.listValues(keys) {
			lowest = min(lowest, position)
			if position >= c.SealedAt-LagThreshold.Microseconds() {
				lowestCurrent = min(lowestCurrent, position)
			}
		}
	}
	if lowestCurrent == math.MaxInt64 {
		return lowest
	}
	return lowestCurrent
}

// GetSnapshotPosition returns the position at which a read at c evaluates key.
func (c *Cut) GetSnapshotPosition(key []byte, asReported bool) int64 {
	if asReported || len(c.CrossCellKeys) == 0 {
		return c.Positions.GetPosition(key)
	}
	_, position := c.findSnapshotRange(key)
	return position
}

// findSnapshotRange returns the snapshot position of key, and a range around key that shares it.
func (c *Cut) findSnapshotRange(key []byte) (keyspace.Range, int64) {
	declared := c.CrossCellKeys
	next := sort.Search(len(declared), func(index int) bool { return declared[index].EndsAfter(key) })
	var undeclared keyspace.Range
	if next < len(declared) {
		if declared[next].Contains(key) {
			return declared[next], c.Horizon
		}
		undeclared.End = declared[next].Start
	}
	if next > 0 {
		undeclared.Start = declared[next-1].End
	}
	index := c.Positions.findIndex(key)
	return c.Positions.GetRange(index).Intersect(undeclared), c.Positions.Values[index]
}

// IterateSnapshotRanges yields the ranges of the snapshot of c that overlap keys, in order, with their positions.
func (c *Cut) IterateSnapshotRanges(keys keyspace.Range) iter.Seq2[keyspace.Range, int64] {
	return func(yield func(keyspace.Range, int64) bool) {
		for rest := keys; !rest.IsEmpty(); {
			part, position := c.findSnapshotRange(rest.Start)
			if !yield(part, position) || len(part.End) == 0 {
				return
			}
			rest.Start = part.End
		}
	}
}

// ListViews returns the reported positions of c, and those of its snapshot if any key is declared. They are 0
// outside keys.
func (c *Cut) ListViews(keys keyspace.Range) []Positions {
	if len(c.CrossCellKeys) == 0 {
		return []Positions{c.Positions.Limit(keys)}
	}
	snapshot := BuildPositions(keys, func(snapshot *Positions) {
		for part, position := range c.IterateSnapshotRanges(keys) {
			snapshot.appendRange(part.Intersect(keys).Start, position)
		}
	})
	return []Positions{c.Positions.Limit(keys), snapshot}
}

// ExtendWithLowest is Extend with the lowest position that each key has in a view of source or of any later cut.
func (p *Positions) ExtendWithLowest(source *Cut, keys keyspace.Range) {
	if len(source.CrossCellKeys) == 0 {
		p.Extend(source.Positions, keys)
		return
	}
	for index, end := source.Positions.FindOverlap(keys); index < end; index++ {
		cellKeys := source.Positions.GetRange(index).Intersect(keys)
		for part, position := range source.IterateSnapshotRanges(cellKeys) {
			p.appendRange(cellKeys.Intersect(part).Start, min(source.Positions.Values[index], position))
		}
	}
}

// AppendTo appends the binary encoding of c to buffer.
func (c CrossCell) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendInt(buffer, c.Horizon), uint64(len(c.CrossCellKeys)))
	for _, keys := range c.CrossCellKeys {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, keys.Start), keys.End)
	}
	return buffer
}

// ReadCrossCell decodes what CrossCell.AppendTo wrote. The result does not alias the input.
func ReadCrossCell(reader *codec.Reader) CrossCell {
	decoded := CrossCell{Horizon: reader.ReadInt()}
	readKey := func() []byte { return append([]byte(nil), reader.ReadBytes()...) }
	for index := range reader.ReadCount() {
		keys := keyspace.Range{Start: readKey(), End: readKey()}
		if keys.IsEmpty() || index > 0 && decoded.CrossCellKeys[index-1].EndsAfter(keys.Start) {
			reader.Fail()
			break
		}
		decoded.CrossCellKeys = append(decoded.CrossCellKeys, keys)
	}
	decoded.CrossCellKeys = slices.Clip(decoded.CrossCellKeys)
	return decoded
}
