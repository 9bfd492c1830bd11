package node

import (
	"bytes"
	"path/filepath"

	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
)

// findOwnerOfUnloaded is findOwner for a child on a copied disk, which gets its keys only once its voters
// have answered or it is fenced. It returns nil until its parent or its checkpoint has shown the first key.
func (n *Node) findOwnerOfUnloaded(current *directory.Directory, group *multiraft.Group) *directory.Cell {
	id := group.GetID()
	start, isStarted := n.unloadedStarts[id]
	if len(start) > 0 {
		return &current.Cells[current.FindCellIndex(start)]
	}
	for _, parent := range n.Host.ListGroups() {
		for _, split := range n.Replicas.ListSplits(parent.GetID()) {
			if split.Child != id || split.Merge != nil {
				continue
			}
			// The replica of a new child may not know its own epoch yet.
			owner := &current.Cells[current.FindCellIndex(split.Key)]
			if owner.Membership.GetEpoch() > split.Membership.GetEpoch() {
				return owner
			}
		}
	}
	if isStarted {
		return nil
	}
	n.unloadedStarts[id] = nil
	group.InspectUnloadedData(func([]byte) bool { return false }, func(data multiraft.UnloadedData, err error) {
		var outline replica.Outline
		if err == nil && data.Store != nil {
			outline, err = replica.ReadOutline(data.Store)
		} else if err == nil {
			outline, err = n.readFencedOutline(id)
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

// readFencedOutline returns the Outline of a fenced checkpoint of the cell with id, or the zero Outline. A crash between
// the move of that checkpoint and the tombstone leaves a replica that knows neither its fence nor its keys. It blocks.
func (n *Node) readFencedOutline(id directory.GroupID) (replica.Outline, error) {
	data := n.newKeptData(n.GetDirectory().GetNode(n.endpoint.GetNodeID()).DiskID)
	paths, err := data.listPaths()
	for _, path := range paths {
		if group, _ := parseStoreName(filepath.Base(path)); group == id {
			kept, err := data.openReplica(path)
			if err != nil {
				return replica.Outline{}, err
			}
			defer kept.Store.Close()
			return replica.ReadOutline(kept.Store)
		}
	}
	return replica.Outline{}, err
}
