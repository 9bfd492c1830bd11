package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/muralto/cutline/internal/keyspace"
)

func TestBaseWaitsWhileDeltasAreMostlyLive(t *testing.T) {
	const rowsPerDelta, rowBytes = 20, 200
	h := newHarness(t, vfs.NewMem(), Config{MinBaseIntervalBytes: 1})
	writeDelta := func(keyPrefix int) (baseCount int) {
		for index := range rowsPerDelta {
			h.writeKey(fmt.Sprint(keyPrefix, "/", index), strings.Repeat("v", rowBytes*3/4))
		}
		h.flushHistory()
		h.runMaintenance(0)
		requireSuccess(t, h.checkPosition(h.revision))
		return len(h.history.layout.Load().bases)
	}
	for deltaCount := 1; deltaCount <= 8; deltaCount++ {
		h.history.SetLiveBytes(int64(deltaCount * rowsPerDelta * rowBytes))
		if baseCount := writeDelta(deltaCount); baseCount != 0 {
			t.Fatalf("%d deltas of new keys caused %d bases", deltaCount, baseCount)
		}
	}
	for overwriteCount := 1; writeDelta(1) == 0; overwriteCount++ {
		// The chain then has more than twice the live size.
		if overwriteCount == 16 {
			t.Fatalf("%d deltas of overwrites caused no base", overwriteCount)
		}
	}
}

func TestLoadedCellsWriteTheirFirstBasesAtDifferentTimes(t *testing.T) {
	const cellCount, rowCount, stepCount, valueBytes = 40, 100, 10, 200
	var baseCountByStep [2 * stepCount]int
	for cellIndex := range cellCount {
		keys := keyspace.Range{Start: fmt.Append(nil, cellIndex)}
		h := newHarness(t, vfs.NewMem(), Config{MinBaseIntervalBytes: 1, Range: keys})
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
