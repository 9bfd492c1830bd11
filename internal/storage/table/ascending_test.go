package table

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/arena"
)

// TestAscendingBatchesKeepKeyOrder mixes dense and sparse batches, overwrites, skips and deletes.
func TestAscendingBatchesKeepKeyOrder(t *testing.T) {
	for seed := range uint64(20) {
		random, subject, expected := rand.New(rand.NewPCG(seed, 0)), New(seed, new(arena.Arena)), map[string]bool{}
		var batch AscendingBatch
		var found record.Record
		for range 600 {
			number, maxStep := random.IntN(1<<16), 1<<random.IntN(12)
			keys := make([][]byte, 1+random.IntN(PrefetchBatchSize))
			for index := range keys {
				number += 1 + random.IntN(maxStep)
				keys[index] = fmt.Appendf(nil, "%06d", number)
			}
			batch.Prepare(subject, keys)
			for index, key := range keys {
				if random.IntN(16) > 0 {
					batch.Put(index, subject.Find(key, &found), &record.Record{Key: key, Value: make([]byte, random.IntN(64))})
					expected[string(key)] = true
				}
			}
			for ; random.IntN(64) > 0; number++ {
				if key := fmt.Sprintf("%06d", number); expected[key] {
					subject.Delete(subject.Find([]byte(key), &found))
					delete(expected, key)
				}
			}
		}
		var actual []string
		for row := range subject.Scan(keyspace.Range{}) {
			actual = append(actual, string(row.Key))
		}
		if !slices.Equal(actual, slices.Sorted(maps.Keys(expected))) {
			t.Fatalf("seed %d: the table has %d keys, sorted: %t; expected %d", seed, len(actual), slices.IsSorted(actual), len(expected))
		}
		// A delete finds its leaf by the separators, and panics if the key is in another one.
		for _, key := range actual {
			subject.Delete(subject.Find([]byte(key), &found))
		}
	}
}
