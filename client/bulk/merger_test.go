package bulk

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestMergedRunsEqualOneSortedRun(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for runCount := range maxMergedRunCount + 1 {
		var whole rowSorter
		var runs [][]byte
		var replacedCount int64
		for range runCount {
			var part rowSorter
			for range random.IntN(40) {
				key := fmt.Append(nil, random.IntN(150))
				value := fmt.Append(nil, random.Int())
				part.addRow(key, value)
				whole.addRow(key, value)
			}
			run, partCount := part.takeRun()
			runs = append(runs, run)
			replacedCount += partCount
		}
		merged, mergedCount := mergeRuns(runs, 0)
		expected, expectedCount := whole.takeRun()
		if !bytes.Equal(merged, expected) || replacedCount+mergedCount != expectedCount {
			t.Fatalf("%d runs merge to %q with %d replaced rows; expected %q with %d",
				runCount, merged, replacedCount+mergedCount, expected, expectedCount)
		}
	}
}
