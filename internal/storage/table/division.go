package table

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
	entries := make([]Entry, 0, maxCount)
	t.ordered.visitFrom(start, func(id recordID) bool {
		hash := t.hashKey(t.records.getKey(id))
		t.hashed.PrefetchSlots(hash)
		entries = append(entries, Entry{id: id, hash: hash})
		return len(entries) < maxCount
	})
	t.Delete(entries...)
	return len(entries) == maxCount
}
