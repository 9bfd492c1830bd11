package table

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/arena"
)

func TestCountRangeMatchesScan(t *testing.T) {
	const keyCount = 30_000
	random, subject := rand.New(rand.NewPCG(1, 0)), New(1, new(arena.Arena))
	drawKey := func() []byte { return fmt.Append(nil, random.IntN(keyCount)) }
	for step := range 4 * keyCount {
		if step%2000 == 0 {
			ranges := []keyspace.Range{{}, {Start: drawKey()}, {End: drawKey()}, {Start: drawKey(), End: drawKey()}}
			for _, keys := range append(ranges, keyspace.NewPrefixRange(drawKey())) {
				expected := 0
				for range subject.Scan(keys) {
					expected++
				}
				if actual := subject.CountRange(keys); actual != expected {
					t.Fatalf("at step %d, %v has the count %d; expected %d", step, keys, actual, expected)
				}
			}
		}
		key := drawKey()
		if entry := subject.Find(key, new(record.Record)); step < keyCount {
			subject.Put(entry, &record.Record{Key: key, Revision: 1})
		} else if entry.Exists() {
			subject.Delete(entry)
		}
	}
}
