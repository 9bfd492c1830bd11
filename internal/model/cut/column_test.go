package cut

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

func TestColumnReturnsItsValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 3000 {
		palette := []int64{0, math.MaxInt64, math.MinInt64}
		for range random.IntN(20) {
			palette = append(palette, baseTime+int64(random.Uint64())>>random.IntN(64))
		}
		if random.IntN(2) == 0 {
			// Few values make the short runs of rounded positions.
			palette = palette[len(palette)-2-random.IntN(2):]
		}
		values, base := make([]int64, random.IntN(300)), palette[random.IntN(len(palette))]
		for index := range values {
			if values[index] = palette[random.IntN(len(palette))]; index > 0 && random.IntN(3) == 0 {
				values[index] = values[index-1]
			}
		}
		encoded, decoded := AppendColumn(nil, values, base), make([]int64, len(values))
		reader := codec.NewReader(append(encoded, 7))
		ReadColumn(reader, decoded, base)
		assertEqual(t, "column, next byte and error", []any{decoded, reader.ReadUint(), reader.Finish()}, []any{values, uint64(7), nil})
		if len(values) > 0 {
			reader = codec.NewReader(encoded[:len(encoded)-1])
			ReadColumn(reader, decoded, base)
			assertEqual(t, "a truncated column fails", reader.Err() != nil, true)
		}
	}
}

func FuzzReadColumn(f *testing.F) {
	f.Add(AppendColumn(nil, []int64{5, 5, 0, 9, 5, baseTime}, 3), uint8(6))
	f.Add(AppendColumn(nil, slices.Repeat([]int64{5, 5, 6, 7, 7, 7, 6}, 30), 3), uint8(210))
	f.Fuzz(func(t *testing.T, encoded []byte, count uint8) {
		values, decoded, reader := make([]int64, count), make([]int64, count), codec.NewReader(encoded)
		if ReadColumn(reader, values, 3); reader.Err() == nil {
			ReadColumn(codec.NewReader(AppendColumn(nil, values, 3)), decoded, 3)
			assertEqual(t, "values", decoded, values)
		}
	})
}

func TestMessageOmitsUnchangedCellList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	reports := make([]Report, 400)
	for index := range reports {
		reports[index].Cell = directory.GroupID(index)<<43 | directory.GroupID(random.Uint64N(1<<43))
	}
	var table ReportTable
	var decoder MessageDecoder
	sendRound := func() []byte {
		round := table.GetRound()
		for index := range reports {
			reports[index].Position = baseTime + 10_000*int64(round) + 5000*random.Int64N(2)
		}
		table.Merge(reports)
		message := table.FinishRoundAsMessage(nil, Stream{Origin: 1}, round)
		_, decoded, err := decoder.Decode(message)
		assertEqual(t, "reports and error", []any{decoded, err}, []any{reports, nil})
		return message
	}
	sendRound()
	message := sendRound()
	if len(message) > len(reports)/3 {
		t.Fatalf("%d rounded positions take %d bytes", len(reports), len(message))
	}
	reports[7].Generation++
	sendRound()
	_, decoded, err := decoder.Decode(message)
	assertEqual(t, "a message with the previous list is lost", len(decoded) == 0 && errors.Is(err, ErrUnknownCellList), true)

	table.Merge([]Report{{Cell: reports[7].Cell, Position: math.MaxInt64}})
	assertEqual(t, "report after one of an older generation", table.FinishRound(nil, 0)[7], reports[7])
}

// BenchmarkColumn encodes and decodes 2,400 rounded positions that are 0 to 2 intervals behind.
func BenchmarkColumn(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	columns, encoded := make([][]int64, 64), make([][]byte, 64)
	for index := range columns {
		for range 2400 {
			columns[index] = append(columns[index], baseTime-5000*random.Int64N(3))
		}
		encoded[index] = AppendColumn(nil, columns[index], baseTime)
	}
	b.Run("append", func(b *testing.B) {
		var buffer []byte
		for index := 0; b.Loop(); index++ {
			buffer = AppendColumn(buffer[:0], columns[index%len(columns)], baseTime)
		}
	})
	b.Run("read", func(b *testing.B) {
		values := make([]int64, 2400)
		for index := 0; b.Loop(); index++ {
			ReadColumn(codec.NewReader(encoded[index%len(encoded)]), values, baseTime)
		}
	})
}
