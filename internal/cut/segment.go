package cut

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/codec"
)

// Segment encodes consecutive cuts that have the same ranges: a keyframe with the
// boundaries and positions of the first cut, then one delta for each further cut.
//
// A delta holds the increase of the seal time, and a column with the positions that rose.
type Segment []byte

// Visit decodes the cuts of s in order, until visit returns false. Successive calls
// of visit get the same Cut with new contents; only the last one stays unchanged.
func (s Segment) Visit(visit func(*Cut) bool) error {
	reader := codec.NewReader(s)
	current := Read(reader, Positions{})
	var risen []int64
	for reader.Err() == nil && visit(current) && reader.HasMore() {
		sealedAt, values := current.SealedAt+int64(reader.ReadUint()), current.Positions.Values
		risen = slices.Grow(risen[:0], len(values))[:len(values)]
		ReadColumn(reader, risen, sealedAt)
		for index, position := range risen {
			values[index] = max(values[index], position)
		}
		current.Header = newHeader(current.Number+1, sealedAt, values)
	}
	return reader.Err()
}

// SegmentBuilder builds a Segment.
type SegmentBuilder struct {
	encoded []byte
	last    *Cut
	risen   []int64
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
	b.risen = append(b.risen[:0], next.Positions.Values...)
	for index, previous := range b.last.Positions.Values {
		if b.risen[index] < previous {
			panic(fmt.Sprintf("cut %d lowers the position of range %d from %d to %d", next.Number, index, previous, b.risen[index]))
		} else if b.risen[index] == previous {
			b.risen[index] = 0
		}
	}
	b.encoded = codec.AppendUint(b.encoded, uint64(next.SealedAt-b.last.SealedAt))
	b.encoded, b.last = AppendColumn(b.encoded, b.risen, next.SealedAt), next
	return true
}

// GetSegment returns the cuts so far. Later calls of Append do not change it.
func (b *SegmentBuilder) GetSegment() Segment { return b.encoded[:len(b.encoded):len(b.encoded)] }
