package table

import (
	"bytes"
	"iter"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

// ScanReverse is Scan in descending key order.
func (t *Table) ScanReverse(keys keyspace.Range) iter.Seq[*record.Record] {
	return func(yield func(*record.Record) bool) {
		if t.ordered.leaves.GetLength() == 0 {
			return
		}
		var row record.Record
		t.ordered.visitDescending(t.ordered.root, t.ordered.height, keys.End, func(id recordID) bool {
			decodeSlot(t.records.getSlot(id), &row)
			return bytes.Compare(row.Key, keys.Start) >= 0 && yield(&row)
		})
	}
}

// visitDescending visits the IDs in the subtree of node whose keys are below end, or all if end is empty. It returns
// false once visit has.
func (x *orderedIndex) visitDescending(node nodeID, height int, end []byte, visit func(recordID) bool) bool {
	if height > 0 {
		current := x.innerNodes[node]
		children := current.children
		if len(end) > 0 {
			children = children[:current.findChildIndex(end)+1]
		}
		for _, next := range slices.Backward(children) {
			if !x.visitDescending(next.node, height-1, end, visit) {
				return false
			}
			end = nil
		}
		return true
	}
	current := x.getLeaf(node)
	ids := current.getIDs()
	if len(end) > 0 {
		ids = ids[:x.findIDIndex(current, end)]
	}
	for len(ids) > 0 {
		batch := ids[max(len(ids)-scanBatchSize, 0):]
		ids = ids[:len(ids)-len(batch)]
		x.records.prefetchSlots(batch, 1, maxPrefetchBytes)
		for _, id := range slices.Backward(batch) {
			if !visit(id) {
				return false
			}
		}
	}
	return true
}
