package replica

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// SetKeyGroups makes each cell that this node leads adopt groups through its log, unless it
// has newer ones.
func (m *Manager) SetKeyGroups(groups keyspace.KeyGroups) { m.keyGroups.Store(&groups) }

// keyGroupsProposal tracks the attempt that proposeKeyGroups has started. It ends on the event loop.
type keyGroupsProposal struct{ isPending bool }

func (p *keyGroupsProposal) FinishAttempt(*cutlinev1.Result) { p.isPending = false }

// proposeKeyGroups runs on each tick, which also repeats a failed attempt.
func (r *replica) proposeKeyGroups() {
	groups := r.manager.keyGroups.Load()
	if groups == nil || groups.Version <= r.cell.GetKeyGroups().Version || r.keyGroupsProposal.isPending || !r.group.IsLeader() {
		return
	}
	r.keyGroupsProposal.isPending = true
	r.acceptWrite(&Attempt{Cell: r.id, Operation: cell.NewKeyGroupsOperation(*groups), Done: &r.keyGroupsProposal})
}
