package keyspace

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// drawStarts returns the starts of up to rangeCount adjacent ranges.
func drawStarts(rangeCount int, drawKey func() []byte) [][]byte {
	starts := [][]byte{nil}
	for range rangeCount - 1 {
		starts = append(starts, drawKey())
	}
	slices.SortFunc(starts, bytes.Compare)
	return slices.CompactFunc(starts, bytes.Equal)
}

func searchStarts(starts [][]byte, key []byte) int {
	index, isFound := slices.BinarySearchFunc(starts, key, bytes.Compare)
	if isFound {
		return index
	}
	return index - 1
}

func TestRangeIndexMatchesBinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		// Shared prefixes and trailing zeros give different keys the same head.
		prefix := bytes.Repeat([]byte{byte(random.IntN(2))}, random.IntN(keyHeadBytes+4))
		drawKey := func() []byte {
			key := bytes.Clone(prefix)
			for range random.IntN(6) {
				key = append(key, byte(random.IntN(3)-1))
			}
			return key
		}
		starts := drawStarts(1+random.IntN(40), drawKey)
		index := NewRangeIndex(starts)
		for range 50 {
			key := drawKey()
			if actual, expected := index.FindRange(key), searchStarts(starts, key); actual != expected {
				t.Fatalf("key %q is in range %d of %q; expected %d", key, actual, starts, expected)
			}
		}
		keys := make([][]byte, random.IntN(SearchBatchSize+1))
		for keyIndex := range keys {
			keys[keyIndex] = drawKey()
		}
		var found [SearchBatchSize]int
		index.FindRanges(keys, &found)
		for keyIndex, key := range keys {
			if expected := searchStarts(starts, key); found[keyIndex] != expected {
				t.Fatalf("key %q of a batch is in range %d of %q; expected %d", key, found[keyIndex], starts, expected)
			}
		}
	}
}

func BenchmarkFindRange(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func() []byte { return fmt.Appendf(nil, "policies/r00/%016x/%016x", random.Uint64(), random.Uint64()) }
	var keys [1 << 14][]byte
	for index := range keys {
		keys[index] = drawKey()
	}
	for _, rangeCount := range []int{96, 2400} {
		starts := drawStarts(rangeCount, drawKey)
		index := NewRangeIndex(starts)
		b.Run(fmt.Sprint("index/", rangeCount), func(b *testing.B) {
			for count := 0; b.Loop(); count++ {
				index.FindRange(keys[count%len(keys)])
			}
		})
		b.Run(fmt.Sprint("batch/", rangeCount), func(b *testing.B) {
			var found [SearchBatchSize]int
			for count := 0; count < b.N; count += SearchBatchSize {
				index.FindRanges(keys[count%len(keys):][:SearchBatchSize], &found)
			}
		})
		b.Run(fmt.Sprint("search/", rangeCount), func(b *testing.B) {
			for count := 0; b.Loop(); count++ {
				searchStarts(starts, keys[count%len(keys)])
			}
		})
	}
}
