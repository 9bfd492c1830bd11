package table

import "slices"

// compactIDs gives the unused IDs beyond getHoleLimit to the records with the last IDs.
func (t *Table) compactIDs() {
	records := &t.records
	if len(records.unusedIDs) == int(records.getLastID()) {
		t.Release()
		return
	}
	keptCount := int(getHoleLimit(records.getLastID()))
	if len(records.unusedIDs) <= keptCount {
		return
	}
	slices.Sort(records.unusedIDs)
	for _, unusedID := range slices.Backward(records.unusedIDs[keptCount:]) {
		if lastID := records.getLastID(); lastID != unusedID {
			t.replaceIndexedID(lastID, unusedID)
			records.replaceID(lastID, unusedID)
		}
		records.locations.RemoveLast()
	}
	records.unusedIDs = records.unusedIDs[:keptCount]
}

// PrefetchDeletions loads the hash slots that deleting keys changes: theirs, and those of the records that compactIDs
// then moves.
func (t *Table) PrefetchDeletions(keys [][]byte) {
	movedID := t.records.getLastID()
	for _, key := range keys {
		t.hashed.PrefetchSlots(t.hashKey(key))
		if slot := t.records.findSlot(movedID); slot != nil {
			t.hashed.PrefetchSlots(t.hashKey(decodeKey(slot)))
		}
		movedID = max(movedID, 1) - 1
	}
}

// replaceIndexedID makes both indexes refer to the record with previousID by nextID.
func (t *Table) replaceIndexedID(previousID, nextID recordID) {
	key := t.records.getKey(previousID)
	hash := t.hashKey(key)
	t.hashed.Delete(hash, previousID)
	t.hashed.Insert(hash, nextID)
	ids := t.ordered.getLeaf(*t.ordered.findLeafReference(key)).getIDs()
	ids[slices.Index(ids, previousID)] = nextID
}

// findLeafReference returns the field that holds the ID of the leaf of key.
func (x *orderedIndex) findLeafReference(key []byte) *nodeID {
	reference := &x.root
	for range x.height {
		parent := x.innerNodes[*reference]
		reference = &parent.children[parent.findChildIndex(key)].node
	}
	return reference
}

// searchLeafReference traverses subtree, and returns the field that holds leafID, or nil.
func (x *orderedIndex) searchLeafReference(subtree *nodeID, height int, leafID nodeID) *nodeID {
	if height == 0 {
		if *subtree == leafID {
			return subtree
		}
		return nil
	}
	children := x.innerNodes[*subtree].children
	for index := range children {
		if reference := x.searchLeafReference(&children[index].node, height-1, leafID); reference != nil {
			return reference
		}
	}
	return nil
}

// removeUnusedLeaves overwrites each unused leaf with the last leaf, and shortens x.leaves.
func (x *orderedIndex) removeUnusedLeaves() {
	slices.Sort(x.unusedLeaves)
	for _, unusedID := range slices.Backward(x.unusedLeaves) {
		if lastID := nodeID(x.leaves.GetLength() - 1); lastID != unusedID {
			moved := x.getLeaf(lastID)
			if moved.count > 0 {
				*x.findLeafReference(x.records.getKey(moved.ids[0])) = unusedID
			} else {
				// Empty leaves are rare: a leaf that has a sibling merges when it becomes empty.
				*x.searchLeafReference(&x.root, x.height, lastID) = unusedID
			}
			*x.getLeaf(unusedID) = *moved
		}
		x.leaves.RemoveLast()
	}
	x.unusedLeaves = x.unusedLeaves[:0]
}
