package cut

import (
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

func TestRetentionAnswersByRange(t *testing.T) {
	complete := &Retention{
		RootIndex: 9, Floor: newPositions(50, 60, 40, 70, 80), Summary: RetentionSummary{DefaultWindow: 7, ShrunkBy: "n1", OldestCut: Header{Number: 3}},
		Pins: []Pin{
			{"cut", newPositions(11, 12, 13, 14, 15)}, {"cut before a split", newPositions(5, 6)}, {"time", NewUniformPositions(12)},
			{"limited", NewUniformPositions(25).Limit(newRange("bb", "ca"))}, {"in one window", NewUniformPositions(45)},
			{"elsewhere", NewUniformPositions(25).Limit(newRange("e", ""))}, {"future", NewUniformPositions(99)},
		},
	}
	reader := codec.NewReader(complete.Restrict([]keyspace.Range{newRange("b", "d")}).AppendTo(nil))
	restricted := ReadRetention(reader)
	assertEqual(t, "decode error", reader.Finish(), nil)
	for _, retention := range []*Retention{complete, restricted} {
		assertEqual(t, "root index and summary", []any{retention.RootIndex, retention.Summary}, []any{uint64(9), complete.Summary})
		assertEqual(t, "floor of [c, d)", retention.GetFloor(newRange("c", "d")), int64(40))
		assertEqual(t, "floor of [bb, ca)", retention.GetFloor(newRange("bb", "ca")), int64(60))
		assertEqual(t, "spans of [b, d)", retention.ListSpans(newRange("b", "d")), []Span{
			{newRange("b", "bb"), 60, []int64{6, 12, 45}}, {newRange("bb", "c"), 60, []int64{6, 12, 25, 45}},
			{newRange("c", "ca"), 40, []int64{6, 12, 13, 25}}, {newRange("ca", "d"), 40, []int64{6, 12, 13}},
		})
		for _, read := range []struct {
			keys     keyspace.Range
			position int64
			expected bool
		}{
			{newRange("b", "d"), 60, true}, {newRange("b", "d"), 59, false}, {newRange("c", "d"), 40, true}, {newRange("c", "d"), 39, false},
			{newRange("bb", "ca"), 25, true}, {newRange("bb", "cb"), 25, false}, {newRange("b", "d"), 45, true}, {newRange("b", "d"), 13, false},
		} {
			assertEqual(t, "retention of "+read.keys.String(), retention.IsRetained(read.keys, read.position), read.expected)
		}
	}
	assertEqual(t, "restricted floor", restricted.Floor.Values, []int64{0, 60, 40, 0})
	assertEqual(t, "restricted pin count", len(restricted.Pins), 5)
	assertEqual(t, "spans of the zero value", new(Retention).ListSpans(keyspace.Range{}), []Span{{}})
}
