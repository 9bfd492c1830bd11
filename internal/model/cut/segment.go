package cut

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/platform/codec"
)

// Segment encodes consecutive cuts that have the same ranges: a keyframe with the
// boundaries and positions of the first cut, then one delta for each further cut.
//
// A delta holds the increase of the seal time, whose lowest bit marks a complete delta, and a
// column with the positions that rose. The column of a complete delta has all positions, so a
// search need not decode earlier ones (journal/long-retention.md). If keys are declared, the horizon precedes the column.
type Segment []byte

// A delta is complete once the columns since the last complete one are completeDeltaFactor times
// its size, which bounds both the space that complete deltas add and the work of a search.
const completeDeltaFactor = 8

// Visit decodes the cuts of s in order, until visit returns false. Successive calls
// of visit get the same Cut with new contents; only the last one stays unchanged.
func (s Segment) Visit(visit func(*Cut) bool) error { return s.VisitFrom(0, visit) }

// VisitFrom is Visit, but may omit cuts whose numbers are below minNumber.
func (s Segment) VisitFrom(minNumber uint64, visit func(*Cut) bool) error {
	reader := codec.NewReader(s)
	current := Read(reader, Positions{})
	isSkipping := skipToCompleteDelta(reader, &current.Header, minNumber)
	var risen []int64
	for ; reader.Err() == nil && (isSkipping || visit(current)) && reader.HasMore(); isSkipping = false {
		sealedAt, values := current.SealedAt+int64(reader.ReadUint()>>1), current.Positions.Values
		risen = slices.Grow(risen[:0], len(values))[:len(values)]
		column := codec.NewReader(reader.ReadBytes())
		if len(current.CrossCellKeys) > 0 {
			current.Horizon = sealedAt + column.ReadInt()
		}
		if ReadColumn(column, risen, sealedAt); column.Finish() != nil {
			reader.Fail()
		}
		for index, position := range risen {
			values[index] = max(values[index], position)
		}
		current.Header = newHeader(current.Number+1, sealedAt, values)
	}
	return reader.Err()
}

// skipToCompleteDelta moves reader, and the number and the seal time of header, to just before the last
// complete delta through the cut with number. It returns false if there is none.
func skipToCompleteDelta(reader *codec.Reader, header *Header, number uint64) (isFound bool) {
	lookahead := *reader
	for passed := *header; passed.Number < number && lookahead.HasMore(); passed.Number++ {
		start := lookahead
		increase := lookahead.ReadUint()
		if lookahead.ReadBytes(); increase&1 != 0 {
			*reader, *header, isFound = start, passed, true
		}
		passed.SealedAt += int64(increase >> 1)
	}
	return isFound
}

// SegmentBuilder builds a Segment.
type SegmentBuilder struct {
	encoded []byte
	last    *Cut
	risen   []int64
	column  []byte
	// The next delta is complete once encoded has completeDueBytes.
	completeDueBytes int
}

// NewSegmentBuilder returns a builder whose segment starts with keyframe.
func NewSegmentBuilder(keyframe *Cut) *SegmentBuilder {
	encoded := keyframe.AppendTo(nil, Positions{})
	// A position takes at most about 2 bytes.
	return &SegmentBuilder{encoded: encoded, last: keyframe, completeDueBytes: len(encoded) + completeDeltaFactor*2*len(keyframe.Positions.Values)}
}

// Append adds next, which must be the successor of the last cut. If its ranges or declared keys
// differ from those of the segment, Append adds nothing and returns false.
func (b *SegmentBuilder) Append(next *Cut) bool {
	if next.Number != b.last.Number+1 || next.SealedAt < b.last.SealedAt {
		panic(fmt.Sprintf("cut %+v is not the successor of cut %+v", next.Header, b.last.Header))
	}
	if !next.Positions.hasSameRanges(b.last.Positions) || !next.CrossCellKeys.Equal(b.last.CrossCellKeys) {
		return false
	}
	isComplete := len(b.encoded) >= b.completeDueBytes
	b.risen = append(b.risen[:0], next.Positions.Values...)
	for index, previous := range b.last.Positions.Values {
		if b.risen[index] < previous {
			panic(fmt.Sprintf("cut %d lowers the position of range %d from %d to %d", next.Number, index, previous, b.risen[index]))
		} else if b.risen[index] == previous && !isComplete {
			b.risen[index] = 0
		}
	}
	b.column = b.column[:0]
	if len(next.CrossCellKeys) > 0 {
		b.column = codec.AppendInt(b.column, next.Horizon-next.SealedAt)
	}
	b.column = AppendColumn(b.column, b.risen, next.SealedAt)
	increase := uint64(next.SealedAt-b.last.SealedAt) << 1
	if isComplete {
		increase, b.completeDueBytes = increase|1, len(b.encoded)+(completeDeltaFactor+1)*len(b.column)
	}
	b.encoded, b.last = codec.AppendBytes(codec.AppendUint(b.encoded, increase), b.column), next
	return true
}

// GetSegment returns the cuts so far. Later calls of Append do not change it.
func (b *SegmentBuilder) GetSegment() Segment { return b.encoded[:len(b.encoded):len(b.encoded)] }
