package table

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/arena"
)

func TestMiddleKeyAndDeleteFromHalveTable(t *testing.T) {
	for _, rowCount := range []int{2, 100, 8000, 30_000} {
		for _, isShuffled := range []bool{false, true} {
			table, order := New(1, new(arena.Arena)), rand.New(rand.NewPCG(1, 0)).Perm(rowCount)
			for index, number := range order {
				if !isShuffled {
					number = index
				}
				putRecord(table, &record.Record{Key: appendKey(nil, number)})
			}
			middle := bytes.Clone(table.FindMiddleKey())
			for table.DeleteFrom(middle, 100) {
			}
			remainingCount := 0
			for row := range table.Scan(keyspace.Range{}) {
				var found record.Record
				if !bytes.Equal(row.Key, appendKey(nil, remainingCount)) || !table.Find(row.Key, &found).Exists() {
					t.Fatalf("row %d has key %q, or is not in the hash index", remainingCount, row.Key)
				}
				remainingCount++
			}
			if !bytes.Equal(middle, appendKey(nil, remainingCount)) || remainingCount < rowCount*45/100 || remainingCount > rowCount*55/100 {
				t.Errorf("%d of %d rows remain below the middle key %q", remainingCount, rowCount, middle)
			}
		}
	}
}
