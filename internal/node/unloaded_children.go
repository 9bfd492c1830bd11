package node

import (
	"bytes"

	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
)

// findOwnerOfUnloaded is findOwner for a child on a copied disk, which loads its checkpoint only once its voters
// have answered or it is fenced. It returns nil until it has read the first key from that checkpoint.
func (n *Node) findOwnerOfUnloaded(current *directory.Directory, group *multiraft.Group) *directory.Cell {
	id := group.GetID()
	start, isStarted := n.unloadedStarts[id]
	if len(start) > 0 {
		return &current.Cells[current.FindCellIndex(start)]
	}
	if isStarted {
		return nil
	}
	n.unloadedStarts[id] = nil
	group.InspectUnloadedData(func([]byte) bool { return false }, func(data multiraft.UnloadedData, err error) {
		var outline replica.Outline
		if err == nil && data.Store != nil {
			outline, err = replica.ReadOutline(data.Store)
		}
		firstKey := bytes.Clone(outline.Keys.Start)
		n.controlLoop.Post(func() {
			if n.unloadedStarts[id] = firstKey; err != nil || len(firstKey) == 0 {
				// The next check tries again. The load of the replica reports an unreadable checkpoint.
				delete(n.unloadedStarts, id)
			}
		})
	})
	return nil
}
