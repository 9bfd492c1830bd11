package root

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/route"
	"github.com/muralto/cutline/internal/root/state"
)

// refuseUnsafeChange reports whether it has failed incoming because the root could lose change after acknowledging it:
// with the disk of its only voter, or when it learns of a recovery that has superseded it.
func (m *machine) refuseUnsafeChange(incoming *request, change *state.Change) bool {
	if !m.state.NeedsDurableRoot(change) {
		return false
	}
	var err *cutlinev1.Error
	if membership := m.group.GetMembership(); membership.GetEpoch() > 0 && len(membership.Voters) == 1 {
		err = newUnavailable("the root has one voter since its recovery, and accepts no change of pins, rules, grants or " +
			"namespaces until a node in a second zone has its copy")
	} else if check := m.service.config.CheckRecoveries; check != nil && !m.vacatesSilentRegion(change) {
		err = check(membership.GetEpoch())
	}
	if err != nil {
		incoming.sendError(err)
	}
	return err != nil
}

// vacatesSilentRegion reports whether change only moves replicas out of a region with an unreachable node. That must
// precede the decommission of a lost region, which ends the doubt about a recovery.
func (m *machine) vacatesSilentRegion(change *state.Change) bool {
	vacated := m.state.ListVacatedRegions(change)
	return len(vacated) > 0 && slices.ContainsFunc(m.state.Directory.Nodes, func(node directory.Node) bool {
		return node.IsActive() && slices.Contains(vacated, node.Region) && !route.IsReachable(m.service.config.Endpoint, node.ID)
	})
}
