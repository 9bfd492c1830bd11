package cut

import (
	"bytes"
	"slices"
	"sort"

	"github.com/muralto/cutline/internal/codec"
	"github.com/muralto/cutline/internal/keyspace"
)

// Positions assigns a position to every key. It names ranges rather than cells,
// so it stays valid when cell boundaries change.
type Positions struct {
	// Starts holds the first key of each range in increasing order. Starts[0] is
	// empty, and a range ends where the next one starts.
	Starts [][]byte
	// Values[i] is the position of the range that starts at Starts[i].
	Values []int64
}

// Clone returns a copy of p that has its own Values.
func (p Positions) Clone() Positions {
	return Positions{Starts: p.Starts, Values: slices.Clone(p.Values)}
}

// GetRange returns the range at index.
func (p Positions) GetRange(index int) keyspace.Range {
	if index == len(p.Starts)-1 {
		return keyspace.Range{Start: p.Starts[index]}
	}
	return keyspace.Range{Start: p.Starts[index], End: p.Starts[index+1]}
}

// GetPosition returns the position of key.
func (p Positions) GetPosition(key []byte) int64 { return p.Values[p.findIndex(key)] }

// listValues returns the positions of the ranges that overlap keys.
func (p Positions) listValues(keys keyspace.Range) []int64 {
	first, end := p.findOverlap(keys)
	return p.Values[first:end]
}

func (p Positions) findIndex(key []byte) int {
	return sort.Search(len(p.Starts), func(index int) bool { return bytes.Compare(p.Starts[index], key) > 0 }) - 1
}

// findOverlap returns the indexes [first, end) of the ranges that overlap keys.
func (p Positions) findOverlap(keys keyspace.Range) (first, end int) {
	if keys.IsEmpty() || len(p.Starts) == 0 {
		return 0, 0
	}
	return p.findIndex(keys.Start), sort.Search(len(p.Starts), func(index int) bool { return !keys.EndsAfter(p.Starts[index]) })
}

// restrict returns positions that equal p on the ranges that overlap kept, and are
// 0 elsewhere. Adjacent ranges that overlap no element of kept become one.
func (p Positions) restrict(kept []keyspace.Range) Positions {
	isKept := make([]bool, len(p.Starts))
	for _, keys := range kept {
		for index, end := p.findOverlap(keys); index < end; index++ {
			isKept[index] = true
		}
	}
	var restricted Positions
	for index, start := range p.Starts {
		if isKept[index] {
			restricted.Starts, restricted.Values = append(restricted.Starts, start), append(restricted.Values, p.Values[index])
		} else if index == 0 || isKept[index-1] {
			restricted.Starts, restricted.Values = append(restricted.Starts, start), append(restricted.Values, 0)
		}
	}
	return restricted
}

func (p Positions) hasSameRanges(other Positions) bool {
	if len(p.Starts) != len(other.Starts) {
		return false
	}
	return len(p.Starts) == 0 || &p.Starts[0] == &other.Starts[0] || slices.EqualFunc(p.Starts, other.Starts, bytes.Equal)
}

// appendTo appends the number of ranges and their starts, or 0 if they equal those
// of reference, then each value as the difference from the preceding one.
func (p Positions) appendTo(buffer []byte, reference Positions) []byte {
	if p.hasSameRanges(reference) {
		buffer = codec.AppendUint(buffer, 0)
	} else {
		buffer = codec.AppendUint(buffer, uint64(len(p.Starts)))
		for _, start := range p.Starts {
			buffer = codec.AppendBytes(buffer, start)
		}
	}
	var previous int64
	for _, value := range p.Values {
		buffer, previous = codec.AppendInt(buffer, value-previous), value
	}
	return buffer
}

// readPositions decodes what appendTo wrote. Even after a failure, the result
// covers every key.
func readPositions(reader *codec.Reader, reference Positions) Positions {
	starts := reference.Starts
	if rangeCount := reader.ReadCount(); rangeCount > 0 {
		starts = make([][]byte, rangeCount)
		for index := range starts {
			starts[index] = append([]byte(nil), reader.ReadBytes()...)
			if index > 0 && bytes.Compare(starts[index-1], starts[index]) >= 0 {
				starts = nil
				break
			}
		}
	}
	if len(starts) == 0 || len(starts[0]) != 0 {
		reader.Fail()
		starts = [][]byte{nil}
	}
	values := make([]int64, len(starts))
	var previous int64
	for index := range values {
		previous += reader.ReadInt()
		values[index] = previous
	}
	return Positions{Starts: starts, Values: values}
}
