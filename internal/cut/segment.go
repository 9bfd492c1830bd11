package cut

import (
	"fmt"

	"github.com/muralto/cutline/internal/codec"
)

// Segment encodes consecutive cuts that have the same ranges: a keyframe with the
// boundaries and positions of the first cut, then one delta for each further cut.
//
// A delta holds the increase of the seal time and of each position, as varints. An
// increase of 0 in a position is followed by the number of further unchanged
// ranges.
type Segment []byte

// Visit decodes the cuts of s in order, until visit returns false. Successive calls
// of visit get the same Cut with new contents; only the last one stays unchanged.
func (s Segment) Visit(visit func(*Cut) bool) error {
	reader := codec.NewReader(s)
	current := Read(reader, Positions{})
	for reader.Err() == nil && visit(current) && reader.HasMore() {
		sealedAt, values := current.SealedAt+int64(reader.ReadUint()), current.Positions.Values
		for index := 0; index < len(values); index++ {
			if increase := reader.ReadUint(); increase > 0 {
				values[index] += int64(increase)
			} else if skipCount := reader.ReadUint(); skipCount < uint64(len(values)-index) {
				index += int(skipCount)
			} else {
				reader.Fail()
			}
		}
		current.Header = newHeader(current.Number+1, sealedAt, values)
	}
	return reader.Err()
}

// SegmentBuilder builds a Segment.
type SegmentBuilder struct {
	encoded []byte
	last    *Cut
}

// NewSegmentBuilder returns a builder whose segment starts with keyframe.
func NewSegmentBuilder(keyframe *Cut) *SegmentBuilder {
	return &SegmentBuilder{encoded: keyframe.AppendTo(nil, Positions{}), last: keyframe}
}

// Append adds next, which must be the successor of the last cut. If its ranges
// differ from those of the segment, Append adds nothing and returns false.
func (b *SegmentBuilder) Append(next *Cut) bool {
	if next.Number != b.last.Number+1 || next.SealedAt < b.last.SealedAt {
		panic(fmt.Sprintf("cut %+v is not the successor of cut %+v", next.Header, b.last.Header))
	}
	if !next.Positions.hasSameRanges(b.last.Positions) {
		return false
	}
	encoded := codec.AppendUint(b.encoded, uint64(next.SealedAt-b.last.SealedAt))
	previous, values := b.last.Positions.Values, next.Positions.Values
	for index := 0; index < len(values); index++ {
		if values[index] < previous[index] {
			panic(fmt.Sprintf("cut %d lowers the position of range %d from %d to %d", next.Number, index, previous[index], values[index]))
		}
		encoded = codec.AppendUint(encoded, uint64(values[index]-previous[index]))
		if values[index] == previous[index] {
			first := index
			for index+1 < len(values) && values[index+1] == previous[index+1] {
				index++
			}
			encoded = codec.AppendUint(encoded, uint64(index-first))
		}
	}
	b.encoded, b.last = encoded, next
	return true
}

// GetSegment returns the cuts so far. Later calls of Append do not change it.
func (b *SegmentBuilder) GetSegment() Segment { return b.encoded[:len(b.encoded):len(b.encoded)] }
