package state

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// measurePinBytes returns the bytes that the last of pinCount pins of keys allocates. They pin the same cut, in which
// a prefix is declared.
func measurePinBytes(t *testing.T, cellCount, pinCount int, keys keyspace.Range) uint64 {
	t.Helper()
	cluster := newDirectory(cellCount)
	cluster.FeatureLevel = directory.FeatureLevelCrossCellTransactions
	cluster.Rules = []directory.Rule{{Region: "r", ReplicaCount: 3}}
	root := New(cluster)
	declareCrossCell(t, root, "a/")
	positions := make([]int64, cellCount)
	for index := range positions {
		positions[index] = int64(index + 1)
	}
	reportPositions(t, root, slices.Max(positions), positions...)
	var before, after runtime.MemStats
	for index := range pinCount {
		change := Change{CreatePin: &PinRequest{Name: fmt.Sprint("pin", index), Keys: keys}}
		runtime.ReadMemStats(&before)
		assertEqual(t, "the code of the pin", applyNewChange(t, root, root.Time, change), codeOK)
		runtime.ReadMemStats(&after)
	}
	return after.TotalAlloc - before.TotalAlloc
}

// Pins are applied on the loop that seals cuts, and each process of a divided scan creates one at the same moment.
func TestCostOfPinFollowsItsOwnRanges(t *testing.T) {
	oneCell := keyspace.NewPrefixRange([]byte("key0001/"))
	if few, many := measurePinBytes(t, 24, 72, oneCell), measurePinBytes(t, 2400, 72, oneCell); many > 2*few {
		t.Errorf("a pin of one cell allocates %d bytes among 2400 cells, and %d among 24", many, few)
	}
	allKeys := keyspace.Range{}
	if few, many := measurePinBytes(t, 2400, 2, allKeys), measurePinBytes(t, 2400, 72, allKeys); many > 2*few {
		t.Errorf("pin 72 of all keys allocates %d bytes, and pin 2 allocates %d", many, few)
	}
}
