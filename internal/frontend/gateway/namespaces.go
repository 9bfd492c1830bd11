package gateway

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

// ListenToNamespace calls the method of replica.Manager with that name.
func (g *Gateway) ListenToNamespace(prefix []byte, notify func()) (stop func()) {
	return g.config.Replicas.ListenToNamespace(prefix, notify)
}

// ReadAppliedNamespace calls the method of replica.Manager with that name, if this node serves the cell of prefix.
func (g *Gateway) ReadAppliedNamespace(prefix, request []byte) (response []byte) {
	if cell, isLocal := g.FindLocalCell(prefix, 0); isLocal {
		return g.config.Replicas.ReadAppliedNamespace(cell, prefix, request)
	}
	return nil
}

// ShouldDiscardValues returns namespace.Target.DiscardsValues for the namespace with prefix: whether each majority of its
// cell has a full disk.
func (g *Gateway) ShouldDiscardValues(prefix []byte) bool {
	routes := g.routes.Load()
	hasSpace := func(voter directory.ReplicaID) bool {
		return g.config.Endpoint.GetShortage(voter.GetNode()) != peer.ShortageDisk
	}
	isUsable := func(voter directory.ReplicaID) bool {
		return g.config.Endpoint.IsLive(voter.GetNode()) && hasSpace(voter)
	}
	membership := routes.findRoute(prefix).cell.Membership
	hasFullVoter := slices.ContainsFunc(membership.Voters, func(voter directory.ReplicaID) bool { return !hasSpace(voter) })
	return !membership.HasQuorum(isUsable) && hasFullVoter
}
