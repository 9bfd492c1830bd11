package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/muralto/cutline/internal/model/record"
)

func TestSequenceDetector(t *testing.T) {
	const rowCount, strideBytes = 10_000, 1000
	random := rand.New(rand.NewPCG(1, 1))
	for _, test := range []struct {
		name        string
		getNumber   func(index int) int
		isAscending bool
	}{
		{"ascending", func(index int) int { return index }, true},
		{"concurrent writers", func(index int) int { return index + random.IntN(1000) }, true},
		{"beside other keys", func(index int) int { return index + 1e6*(random.IntN(50)/49) }, true},
		{"random", func(int) int { return random.IntN(rowCount) }, false},
		{"descending", func(index int) int { return rowCount - index }, false},
		{"two sequences", func(index int) int { return index + 1e6*random.IntN(2) }, false},
	} {
		var detector sequenceDetector
		for index := range rowCount {
			detector.addCreatedRow(&record.Record{Key: fmt.Appendf(nil, "%010d", test.getNumber(index))}, strideBytes)
		}
		end := string(detector.findEnd())
		isNearEnd := end > fmt.Sprintf("%010d", rowCount-1000) && end < fmt.Sprintf("%010d", rowCount+1000)
		if isNearEnd != test.isAscending || !test.isAscending && end != "" {
			t.Errorf("%s: the end is %q", test.name, end)
		}
	}
}
