package table

import (
	"math/rand/v2"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/arena"
)

func TestDeletedRowsReturnTheirMemory(t *testing.T) {
	const rowCount, maxRemainingBytes = 100_000, 6 * arena.PageBytes
	for name, deleteRows := range map[string]func(table *Table, keptCount int){
		"random order": func(table *Table, keptCount int) {
			for _, offset := range rand.New(rand.NewPCG(2, 0)).Perm(rowCount - keptCount) {
				deleteKey(table, appendKey(nil, keptCount+offset))
			}
		},
		"purge after a split": func(table *Table, keptCount int) {
			for table.DeleteFrom(appendKey(nil, keptCount), 100) {
			}
		},
	} {
		for _, keptCount := range []int{0, 300} {
			memory := new(arena.Arena)
			table, model := New(1, memory), map[string]*record.Record{}
			for _, number := range rand.New(rand.NewPCG(1, 0)).Perm(rowCount) {
				row := &record.Record{Key: appendKey(nil, number), Revision: int64(number)}
				if putRecord(table, row); number < keptCount {
					model[string(row.Key)] = row
				}
			}
			deleteRows(table, keptCount)
			checkScan(t, table, model, keyspace.Range{})
			for _, expected := range model {
				if found := new(record.Record); !table.Find(expected.Key, found).Exists() || !areEqual(found, expected) {
					t.Fatalf("%s: record of key %q differs from the model", name, expected.Key)
				}
			}
			limit := int64(min(keptCount, 1) * maxRemainingBytes)
			if size := max(table.GetMemoryBytes(), memory.GetAllocatedBytes()); size > limit {
				t.Errorf("%s: %d rows occupy %d bytes, expected at most %d", name, keptCount, size, limit)
			}
		}
	}
}

func TestCompactionMovesAnEmptyLeaf(t *testing.T) {
	const rowCount = 1000
	table, model := New(1, new(arena.Arena)), map[string]*record.Record{}
	insertRow := func(number int) {
		row := &record.Record{Key: appendKey(nil, number)}
		putRecord(table, row)
		model[string(row.Key)] = row
	}
	for number := range rowCount {
		insertRow(number)
	}
	root := table.ordered.innerNodes[table.ordered.root]
	root.insertChild(len(root.children), appendKey(nil, rowCount), table.ordered.allocateNode(0))
	for number := range rowCount / 2 {
		deleteKey(table, appendKey(nil, number))
		delete(model, string(appendKey(nil, number)))
	}
	insertRow(rowCount)
	checkScan(t, table, model, keyspace.Range{})
}
