package apimodel

import (
	"fmt"
	"reflect"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const baseTime = 1_800_000_000_000_000

func assertEqual(t *testing.T, name string, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func TestCutMessageListsLaggingAndOverlappingRanges(t *testing.T) {
	threshold := baseTime - cut.LagThreshold.Microseconds()
	sealed := cut.New(3, baseTime, cut.Positions{
		Starts: [][]byte{nil, []byte("b"), []byte("c")},
		Values: []int64{baseTime, threshold - 1, threshold},
	})
	second := &cutlinev1.RangePosition{Start: []byte("b"), End: []byte("c"), Position: threshold - 1}
	assertEqual(t, "message", BuildCutMessage(sealed, &cutlinev1.KeyRange{Start: []byte("bb")}), &cutlinev1.Cut{
		Number: 3, Watermark: threshold - 1, SealedAt: baseTime, Lagging: []*cutlinev1.RangePosition{second},
		Ranges: []*cutlinev1.RangePosition{second, {Start: []byte("c"), Position: threshold}},
	})
	assertEqual(t, "range count of prefix b", len(BuildCutMessage(sealed, &cutlinev1.KeyRange{Prefix: []byte("b")}).Ranges), 1)
	assertEqual(t, "range count of an empty range", len(BuildCutMessage(sealed, &cutlinev1.KeyRange{Start: []byte("z"), End: []byte("a")}).Ranges), 0)
	assertEqual(t, "range count without ranges", len(BuildCutMessage(sealed, nil).Ranges), 0)
}

func TestManyLaggingRangesAreMerged(t *testing.T) {
	positions := cut.Positions{Starts: [][]byte{nil}, Values: []int64{baseTime}}
	for index := range int64(100) {
		positions.Starts, positions.Values = append(positions.Starts, fmt.Appendf(nil, "%02d", index)), append(positions.Values, 1000-index)
	}
	positions.Values[51] = baseTime
	var actual []string
	for _, lagging := range BuildCutMessage(cut.New(1, baseTime, positions), nil).Lagging {
		actual = append(actual, fmt.Sprintf("[%s, %s) %d", lagging.Start, lagging.End, lagging.Position))
	}
	assertEqual(t, "lagging ranges", actual, []string{"[00, 50) 951", "[51, ) 901"})
}

func TestConvertRangeIntersectsPrefixAndBounds(t *testing.T) {
	converted := ConvertRange(&cutlinev1.KeyRange{Prefix: []byte("b"), Start: []byte("bb"), End: []byte("z")})
	assertEqual(t, "range", converted, keyspace.Range{Start: []byte("bb"), End: []byte("c")})
	assertEqual(t, "whether a nil KeyRange has every key", ConvertRange(nil).Equal(keyspace.Range{}), true)
}
