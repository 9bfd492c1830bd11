package table

import "slices"

// FindMiddleKey returns a key with about half of the records below it, or nil if the table
// is empty. It takes time proportional to a hundredth of the number of records.
func (t *Table) FindMiddleKey() []byte {
	x := &t.ordered
	if x.leaves.GetLength() == 0 {
		return nil
	}
	nodes := []nodeID{x.root}
	for range x.height {
		var children []nodeID
		for _, node := range nodes {
			for _, next := range x.innerNodes[node].children {
				children = append(children, next.node)
			}
		}
		nodes = children
	}
	// The middle of an even number of leaves is the start of one.
	for _, node := range nodes[len(nodes)/2:] {
		if ids := x.getLeaf(node).getIDs(); len(ids) > 0 {
			return t.records.getKey(ids[len(nodes)%2*len(ids)/2])
		}
	}
	return nil
}

// DeleteFrom removes up to maxCount of the lowest records whose keys are at least start, and
// reports whether it has found that many.
func (t *Table) DeleteFrom(start []byte, maxCount int) (mayHaveMore bool) {
	ids := make([]recordID, 0, maxCount)
	t.ordered.visitFrom(start, func(id recordID) bool {
		ids = append(ids, id)
		return len(ids) < maxCount
	})
	// The slots of a loaded table are in the order of their IDs, so descending order moves the fewest.
	slices.Sort(ids)
	entries := make([]Entry, len(ids))
	for index, id := range ids {
		entries[index] = Entry{id: id, hash: t.hashKey(t.records.getKey(id))}
		t.hashed.PrefetchSlots(entries[index].hash)
	}
	for _, entry := range slices.Backward(entries) {
		t.removeEntry(entry)
	}
	t.compactIDs()
	return len(ids) == maxCount
}
