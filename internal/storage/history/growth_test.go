package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

func TestBaseWaitsWhileDeltasAreMostlyLive(t *testing.T) {
	// The files of a newly loaded cell with this range may reach 1.38 times its live size, and those of any other
	// cell its live size. That takes 6 and 2 batches of overwrites, and each bound permits one more.
	t.Run("loaded", func(t *testing.T) { checkBaseWaitsForOverwrites(t, 0, 7) })
	t.Run("growing", func(t *testing.T) { checkBaseWaitsForOverwrites(t, 3, 3) })
}

// checkBaseWaitsForOverwrites writes 8 batches of new keys, of which baseBatchCount form the first
// base. The others must cause no base, and at most maxOverwriteCount batches of overwrites must.
func checkBaseWaitsForOverwrites(t *testing.T, baseBatchCount, maxOverwriteCount int) {
	const rowsPerBatch, rowBytes = 20, 200
	h := newHarness(t, memoryfs.New(), Config{MinBaseIntervalBytes: 1})
	writeBatch := func(keyPrefix int) {
		for index := range rowsPerBatch {
			h.writeKey(fmt.Sprint(keyPrefix, "/", index), strings.Repeat("v", rowBytes*3/4))
		}
		h.flushHistory()
	}
	maintainFiles := func() (baseCount int) {
		h.runMaintenance(0)
		requireSuccess(t, h.checkPosition(h.revision))
		return len(h.history.layout.Load().bases)
	}
	for index := range baseBatchCount {
		writeBatch(index + 1)
	}
	initialBaseCount := maintainFiles()
	for batchCount := baseBatchCount + 1; batchCount <= 8; batchCount++ {
		h.history.SetLiveBytes(int64(batchCount * rowsPerBatch * rowBytes))
		writeBatch(batchCount)
		if baseCount := maintainFiles(); baseCount != min(baseBatchCount, 1) {
			t.Fatalf("%d batches of new keys caused %d bases", batchCount, baseCount)
		}
	}
	for range maxOverwriteCount {
		writeBatch(1)
		if maintainFiles() > initialBaseCount {
			return
		}
	}
	t.Fatalf("%d batches of overwrites caused no base", maxOverwriteCount)
}

func TestLoadedCellsWriteTheirFirstBasesAtDifferentTimes(t *testing.T) {
	const cellCount, rowCount, stepCount, valueBytes = 40, 100, 10, 200
	var baseCountByStep [2 * stepCount]int
	for cellIndex := range cellCount {
		keys := keyspace.Range{Start: fmt.Append(nil, cellIndex)}
		h := newHarness(t, memoryfs.New(), Config{MinBaseIntervalBytes: 1, Range: keys})
		writeDelta := func(rowCount int) {
			for index := range rowCount {
				h.writeKey(fmt.Sprint(cellIndex, "/", index), strings.Repeat("v", valueBytes))
			}
			h.flushHistory()
		}
		if cellIndex%2 == 1 {
			// This cell has a small base from before the load.
			writeDelta(1)
			h.runMaintenance(0)
		}
		writeDelta(rowCount)
		loaded := h.history.layout.Load()
		h.history.SetLiveBytes(sumUncompressedSizes(loaded.deltas))
		step := 0
		for ; len(h.history.layout.Load().bases) == len(loaded.bases); step++ {
			if step > stepCount+1 {
				t.Fatalf("cell %d has no new base after overwrites of more than its size", cellIndex)
			}
			writeDelta(rowCount / stepCount)
			h.runMaintenance(0)
		}
		baseCountByStep[step]++
	}
	if slices.Max(baseCountByStep[:]) > cellCount/3 {
		t.Errorf("the numbers of bases by step are %v, expected at most %d in each", baseCountByStep, cellCount/3)
	}
}
