package cut

import (
	"bytes"
	"slices"
	"sort"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Positions assigns a position to every key. It names ranges rather than cells,
// so it stays valid when cell boundaries change.
type Positions struct {
	// Starts holds the first key of each range in increasing order. Starts[0] is
	// empty, and a range ends where the next one starts.
	Starts [][]byte `json:"starts"`
	// Values[i] is the position of the range that starts at Starts[i].
	Values []int64 `json:"values"`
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
	first, end := p.FindOverlap(keys)
	return p.Values[first:end]
}

func (p Positions) findIndex(key []byte) int {
	return sort.Search(len(p.Starts), func(index int) bool { return bytes.Compare(p.Starts[index], key) > 0 }) - 1
}

// FindOverlap returns the indexes [first, end) of the ranges that overlap keys.
func (p Positions) FindOverlap(keys keyspace.Range) (first, end int) {
	if keys.IsEmpty() || len(p.Starts) == 0 {
		return 0, 0
	}
	return p.findIndex(keys.Start), sort.Search(len(p.Starts), func(index int) bool { return !keys.EndsAfter(p.Starts[index]) })
}

// restrictRanges returns positions that equal p on the ranges that overlap kept, and are
// 0 elsewhere. Adjacent ranges that overlap no element of kept become one.
func (p Positions) restrictRanges(kept []keyspace.Range) Positions {
	isKept := make([]bool, len(p.Starts))
	for _, keys := range kept {
		for index, end := p.FindOverlap(keys); index < end; index++ {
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

// NewUniformPositions returns the positions of the snapshot as of position.
func NewUniformPositions(position int64) Positions {
	return Positions{Starts: [][]byte{nil}, Values: []int64{position}}
}

// Limit returns positions that equal p on keys, which must not be empty, and are 0 elsewhere.
func (p Positions) Limit(keys keyspace.Range) Positions {
	if keys.Equal(keyspace.Range{}) {
		return p
	}
	return BuildPositions(keys, func(limited *Positions) { limited.Extend(p, keys) })
}

// BuildPositions returns positions that are 0 outside keys. extend must add those of keys.
func BuildPositions(keys keyspace.Range, extend func(*Positions)) Positions {
	var limited Positions
	if len(keys.Start) > 0 {
		limited.appendRange(nil, 0)
	}
	if extend(&limited); len(keys.End) > 0 {
		limited.appendRange(keys.End, 0)
	}
	return limited
}

// Extend gives keys the positions that they have in source. p must be under construction:
// keys start after all its ranges.
func (p *Positions) Extend(source Positions, keys keyspace.Range) {
	for index, end := source.FindOverlap(keys); index < end; index++ {
		p.appendRange(source.GetRange(index).Intersect(keys).Start, source.Values[index])
	}
}

// SetTail gives position to keys, and 0 to all later keys. No range of p may start after the start of keys.
func (p *Positions) SetTail(keys keyspace.Range, position int64) {
	if last := len(p.Starts) - 1; bytes.Equal(p.Starts[last], keys.Start) {
		p.Starts, p.Values = p.Starts[:last], p.Values[:last]
	}
	if p.appendRange(keys.Start, position); len(keys.End) > 0 {
		p.appendRange(keys.End, 0)
	}
}

// CombinePositions gives each key the result of combine for its positions in left and right.
func CombinePositions(left, right Positions, combine func(left, right int64) int64) (combined Positions) {
	for leftIndex, leftPosition := range left.Values {
		keys := left.GetRange(leftIndex)
		for index, end := right.FindOverlap(keys); index < end; index++ {
			combined.appendRange(right.GetRange(index).Intersect(keys).Start, combine(leftPosition, right.Values[index]))
		}
	}
	return combined
}

// appendRange starts a range, unless the last one has the same position.
func (p *Positions) appendRange(start []byte, position int64) {
	if len(p.Values) == 0 || p.Values[len(p.Values)-1] != position {
		p.Starts, p.Values = append(p.Starts, start), append(p.Values, position)
	}
}

// appendStarts appends the boundaries of p that lie inside keys.
func (p Positions) appendStarts(starts [][]byte, keys keyspace.Range) [][]byte {
	first, end := p.FindOverlap(keys)
	if first < end {
		first++
	}
	return append(starts, p.Starts[first:end]...)
}
