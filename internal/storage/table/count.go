package table

import "github.com/muralto/cutline/internal/model/keyspace"

// CountRange returns the number of records in keys. It adds the sizes of the leaves, and reads records only in the two
// leaves at the bounds. Counts in the inner nodes would make it logarithmic, but would cost every insert and delete.
func (t *Table) CountRange(keys keyspace.Range) int {
	if keys.IsEmpty() || t.ordered.leaves.GetLength() == 0 {
		return 0
	}
	return t.ordered.countBelow(t.ordered.root, t.ordered.height, keys)
}

// countBelow counts the IDs of keys in the subtree of node.
func (x *orderedIndex) countBelow(node nodeID, height int, keys keyspace.Range) (idCount int) {
	if height == 0 {
		current := x.getLeaf(node)
		idCount = int(current.count)
		if len(keys.End) > 0 {
			idCount = x.findIDIndex(current, keys.End)
		}
		if len(keys.Start) > 0 {
			idCount -= x.findIDIndex(current, keys.Start)
		}
		return idCount
	}
	current := x.innerNodes[node]
	first, last := current.findChildIndex(keys.Start), len(current.children)-1
	if len(keys.End) > 0 {
		last = current.findChildIndex(keys.End)
	}
	for index := first; index <= last; index++ {
		var part keyspace.Range
		if index == first {
			part.Start = keys.Start
		}
		if index == last {
			part.End = keys.End
		}
		idCount += x.countBelow(current.children[index].node, height-1, part)
	}
	return idCount
}
