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
	var precedingIDs []recordID
	for len(records.unusedIDs) > keptCount {
		start := max(len(records.unusedIDs)-PrefetchBatchSize, keptCount)
		batch := records.unusedIDs[start:]
		records.unusedIDs = records.unusedIDs[:start]
		var hashes [PrefetchBatchSize]uint32
		firstMovedID := records.getLastID() - recordID(len(batch)) + 1
		for index := range batch {
			if slot := records.findSlot(firstMovedID + recordID(index)); slot != nil {
				hashes[index] = t.hashKey(decodeKey(slot))
				t.hashed.PrefetchSlots(hashes[index])
			}
		}
		for index, unusedID := range slices.Backward(batch) {
			if lastID := records.getLastID(); lastID != unusedID {
				if unusedID >= firstMovedID {
					// The record moves again within this batch.
					hashes[unusedID-firstMovedID] = hashes[index]
				}
				t.hashed.ReplaceID(hashes[index], lastID, unusedID)
				precedingIDs = t.ordered.replaceID(lastID, unusedID, precedingIDs)
				records.replaceID(lastID, unusedID)
			}
			records.locations.RemoveLast()
		}
	}
}

// PrefetchHashSlots loads the hash slots of keys.
func (t *Table) PrefetchHashSlots(keys [][]byte) {
	for _, key := range keys {
		t.hashed.PrefetchSlots(t.hashKey(key))
	}
}

// replaceID makes x refer to the record with previousID by nextID, and returns the IDs before it in its leaf.
// precedingIDs is nil, or that result of the last call. It ends with previousID if the two records were written in key
// order, which saves the search.
func (x *orderedIndex) replaceID(previousID, nextID recordID, precedingIDs []recordID) []recordID {
	ids, index := precedingIDs, len(precedingIDs)-1
	if index < 0 || ids[index] != previousID {
		ids = x.getLeaf(*x.findLeafReference(x.records.getKey(previousID))).getIDs()
		index = slices.Index(ids, previousID)
	}
	ids[index] = nextID
	return ids[:index]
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
