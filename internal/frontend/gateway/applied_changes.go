package gateway

import (
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/history"
)

// FindLocalCell returns the cell that owns key, and whether this node has a serving replica of it that has
// applied position.
func (g *Gateway) FindLocalCell(key []byte, position int64) (directory.GroupID, bool) {
	cell := g.routes.Load().findRoute(key).cell.ID
	group := g.config.Host.GetGroup(cell)
	return cell, group != nil && group.IsServing() && g.config.Replicas.GetPosition(cell) >= position
}

// ReadAppliedChanges calls the method of replica.Manager with that name.
func (g *Gateway) ReadAppliedChanges(cell directory.GroupID, query *history.ChangeQuery) (history.ChangePage, bool) {
	return g.config.Replicas.ReadAppliedChanges(cell, query)
}
