package cut

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

const baseTime = 1_800_000_000_000_000

func assertEqual(t *testing.T, name string, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

// newPositions returns ranges that start at "", "b", "c" and so on.
func newPositions(values ...int64) Positions {
	starts := make([][]byte, len(values))
	for index := 1; index < len(values); index++ {
		starts[index] = []byte{byte('a' + index)}
	}
	return Positions{Starts: starts, Values: values}
}

func newRange(start, end string) keyspace.Range {
	return keyspace.Range{Start: []byte(start), End: []byte(end)}
}

func TestReportEncodingIsExactAndCompact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var busy, scattered []Report
	for cell := range directory.GroupID(2400) {
		busy = append(busy, Report{Cell: cell + 2, Position: baseTime + random.Int64N(5000)})
		scattered = append(scattered, Report{Cell: directory.GroupID(random.Uint64()), Position: random.Int64()})
	}
	slices.SortFunc(scattered, func(left, right Report) int { return cmp.Compare(left.Cell, right.Cell) })
	stream := Stream{Origin: 7, Level: 2, IsStandby: true}
	for _, reports := range [][]Report{busy, scattered} {
		message := EncodeMessage(stream, reports)
		IncrementRelayCount(message)
		header, decoded, err := new(MessageDecoder).Decode(message)
		assertEqual(t, "decoded message", []any{header, decoded, err}, []any{MessageHeader{Stream: stream, RelayCount: 1, HasCellList: true}, reports, nil})
	}
	size := len(EncodeMessage(stream, busy))
	if t.Logf("%d reports take %d bytes", len(busy), size); size > 2*len(busy)+16 {
		t.Fatal("expected at most 2 bytes per report")
	}
}

func TestReportTableMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	var table ReportTable
	positions, changeRounds := map[directory.GroupID]int64{}, map[directory.GroupID]uint64{}
	for round := range uint64(500) {
		reports := make([]Report, random.IntN(10))
		for index := range reports {
			report := Report{Cell: directory.GroupID(random.IntN(20)), Position: 1 + int64(round) + random.Int64N(50)}
			if reports[index] = report; report.Position > positions[report.Cell] {
				positions[report.Cell], changeRounds[report.Cell] = report.Position, round
			}
		}
		table.Merge(reports)
		firstRound := round - min(round, random.Uint64N(5))
		var expected []Report
		for _, cell := range slices.Sorted(maps.Keys(positions)) {
			if changeRounds[cell] >= firstRound {
				expected = append(expected, Report{Cell: cell, Position: positions[cell]})
			}
		}
		assertEqual(t, "changed reports", table.FinishRound(nil, firstRound), expected)
	}
}

func TestSegmentReturnsItsCuts(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	expected := []*Cut{New(7, baseTime, newPositions(make([]int64, 12)...))}
	builder := NewSegmentBuilder(expected[0])
	keyframeOnly := builder.GetSegment()
	for range 200 {
		last := expected[len(expected)-1]
		positions := last.Positions.Clone()
		for range random.IntN(20) {
			positions.Values[random.IntN(12)] += random.Int64N(1 << random.IntN(50))
		}
		expected = append(expected, New(last.Number+1, last.SealedAt+random.Int64N(3), positions))
		assertEqual(t, "Append", builder.Append(expected[len(expected)-1]), true)
	}
	assertEqual(t, "Append with other ranges", builder.Append(New(208, 2*baseTime, newPositions(1))), false)
	omittedCount := 0
	for index, first := range expected {
		var decoded []*Cut
		assertEqual(t, "VisitFrom error", builder.GetSegment().VisitFrom(first.Number, func(current *Cut) bool {
			decoded = append(decoded, current.Clone())
			return true
		}), nil)
		omittedCount = len(expected) - len(decoded)
		assertEqual(t, "cuts of VisitFrom", decoded, expected[min(omittedCount, index):])
	}
	assertEqual(t, "the last search omits most cuts", omittedCount > len(expected)/2, true)
	for _, segment := range []Segment{builder.GetSegment(), keyframeOnly} {
		var decoded []*Cut
		assertEqual(t, "Visit error", segment.Visit(func(current *Cut) bool {
			decoded = append(decoded, current.Clone())
			return true
		}), nil)
		assertEqual(t, "cuts", decoded, expected)
		expected = expected[:1]
	}
}

func FuzzDecode(f *testing.F) {
	builder := NewSegmentBuilder(New(1, 5, newPositions(1, 2, 3)))
	builder.Append(New(2, 6, newPositions(1, 2, 4)))
	f.Add([]byte(builder.GetSegment()))
	f.Add(EncodeMessage(Stream{}, []Report{{Cell: 2, Position: 9}, {Cell: 7, Position: 3}}))
	f.Add(EncodeMessage(Stream{Origin: 3, Level: 1, IsStandby: true}, []Report{{Cell: 2, Position: 9}, {Cell: 3, Position: 9}, {Cell: 1 << 50, Generation: 4, Position: baseTime}}))
	f.Add((&Retention{Floor: newPositions(1, 2), Pins: []Pin{{Positions: newPositions(0, 1)}}}).AppendTo(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_ = Segment(encoded).Visit(func(current *Cut) bool {
			first, end := current.Positions.FindOverlap(keyspace.Range{})
			assertEqual(t, "range count", end-first, len(current.Positions.Values))
			return true
		})
		_ = Segment(encoded).VisitFrom(100, func(*Cut) bool { return true })
		ReadRetention(codec.NewReader(encoded)).ListSpans(newRange("a", "x"))
		var merged ReportTable
		header, reports, err := new(MessageDecoder).Decode(encoded)
		_, mergeErr := new(MessageDecoder).MergeInto(&merged, encoded)
		expected := listNewestReports(reports)
		assertEqual(t, "merged reports and error", []any{merged.FinishRound(nil, 0), mergeErr}, []any{expected, err})
		if len(reports) > 0 {
			decodedHeader, decoded, err := new(MessageDecoder).Decode(EncodeMessage(header.Stream, reports))
			assertEqual(t, "stream, reports and error", []any{decodedHeader.Stream, decoded, err}, []any{header.Stream, expected, nil})
		}
	})
}

// listNewestReports returns the highest report of each cell, sorted by cell. That is reports
// itself for any message that a ReportTable has built.
func listNewestReports(reports []Report) (newest []Report) {
	byCell := map[directory.GroupID]Report{}
	for _, report := range reports {
		if known, isFound := byCell[report.Cell]; !isFound || report.Generation > known.Generation || report.Generation == known.Generation && report.Position > known.Position {
			byCell[report.Cell] = report
		}
	}
	for _, cell := range slices.Sorted(maps.Keys(byCell)) {
		newest = append(newest, byCell[cell])
	}
	return newest
}

// BenchmarkVisitSegment decodes 256 cuts in which each of 2,400 ranges advances.
func BenchmarkVisitSegment(b *testing.B) {
	positions := Positions{Values: make([]int64, 2400), Starts: make([][]byte, 2400)}
	for index := 1; index < len(positions.Starts); index++ {
		positions.Starts[index] = []byte{byte(index >> 8), byte(index)}
	}
	builder := NewSegmentBuilder(New(1, 0, positions))
	for number := uint64(2); number <= 256; number++ {
		positions = positions.Clone()
		for index := range positions.Values {
			positions.Values[index] += 5000
		}
		builder.Append(New(number, 0, positions))
	}
	for b.Loop() {
		if err := builder.GetSegment().Visit(func(*Cut) bool { return true }); err != nil {
			b.Fatal(err)
		}
	}
}
