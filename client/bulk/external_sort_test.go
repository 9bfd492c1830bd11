package bulk

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestExternalSortKeepsLastRowOfEachKey(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	for _, runCount := range []int{1, 2, 4, 10, 27, 28, 50} {
		random, expected := rand.New(rand.NewPCG(1, uint64(runCount))), map[string]string{}
		sorter := externalSorter{ctx: t.Context(), maxMergeCount: 3, replacedCount: new(atomic.Int64)}
		var rowCount int64
		for index := range runCount {
			var rows rowSorter
			for range random.IntN(40) {
				rowCount++
				key, value := fmt.Sprint(random.IntN(300)), fmt.Sprint(rowCount)
				rows.addRow([]byte(key), []byte(value))
				expected[key] = value
			}
			run, replacedCount := rows.takeRun()
			sorter.replacedCount.Add(replacedCount)
			if err := sorter.addRun(run, index == runCount-1); err != nil || len(sorter.runs) > 8 {
				t.Fatalf("run %d has the error %v, and leaves %d files; expected at most 8", index, err, len(sorter.runs))
			}
		}
		var keys []string
		err := sorter.visitRows(func(key, encodedRow []byte) error {
			rows := cutlinev1.NewRowReader(encodedRow)
			if !rows.ReadRow() || string(rows.Row.Value) != expected[string(key)] {
				return fmt.Errorf("key %q has the value %q; expected %q", key, rows.Row.Value, expected[string(key)])
			}
			keys = append(keys, string(key))
			return nil
		})
		sorter.closeFiles()
		if err != nil || !slices.Equal(keys, slices.Sorted(maps.Keys(expected))) || int64(len(keys))+sorter.replacedCount.Load() != rowCount {
			t.Fatalf("%d runs with %d rows give the error %v, %d replaced rows and the keys %q", runCount, rowCount, err, sorter.replacedCount.Load(), keys)
		}
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Fatalf("the temporary directory has the entries %v and the error %v", entries, err)
	}
}
