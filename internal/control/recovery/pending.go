package recovery

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// A recovery takes effect before any node has it in its directory: that of cells once it is in the log of the root, and
// that of the root once it is in the log of its source. A command therefore first stores a Pending on the survivors,
// and they pass that to returning nodes.

const (
	// decisionTimeout bounds the time from the first call that stores a Pending to the end of the call that decides the recovery.
	decisionTimeout = callTimeout + 5*time.Second
	// PendingTimeout is the time after which the command of a Pending sends no further decision.
	PendingTimeout = decisionTimeout + time.Second
)

// Pending identifies a recovery that may have taken effect, by its first group and the new epoch of that group.
type Pending struct {
	Cell  directory.GroupID `json:"cell"`
	Epoch directory.Epoch   `json:"epoch"`
	// Source is set if Cell is the root.
	Source directory.NodeID `json:"source,omitempty"`
	// ID is set then too, from directory.FeatureLevelLineages on.
	ID directory.RecoveryID `json:"id,omitempty"`
}

// storedPending is the response to call.StorePending.
type storedPending struct {
	// StartingNodes may have been admitted before the Pending was stored, and too late to answer the second survey.
	StartingNodes []directory.NodeID `json:"starting_nodes,omitempty"`
}

// IsResolvedBy reports whether cluster has the recovery, or another one that supersedes it.
func (p Pending) IsResolvedBy(cluster *directory.Directory) bool {
	return cluster.GetMembership(p.Cell).GetEpoch() >= p.Epoch
}

// IsRoot reports whether p is a recovery of the root.
func (p Pending) IsRoot() bool { return p.Cell == directory.RootGroupID }

// Blocks reports whether the replica of group, whose newest epoch is given, must wait while p is unresolved. A recovery
// of cells blocks every cell, because a replica that has not loaded its keys cannot tell whether it includes them.
func (p Pending) Blocks(group directory.GroupID, epoch directory.Epoch) bool {
	if p.IsRoot() {
		return group == directory.RootGroupID && epoch < p.Epoch
	}
	return group != directory.RootGroupID
}

// storeCellPending is storePending for the cells of planned.
func (c *command) storeCellPending(planned *plan, next func(deadline time.Duration)) {
	rootMembership := c.survey.getNewestMembership(directory.RootGroupID, c.survey.cluster.Root)
	if !rootMembership.HasQuorum(func(voter directory.ReplicaID) bool { return c.survey.reports[voter.GetNode()] != nil }) {
		c.done(nil, newUnavailableError("nothing was changed, because no majority of the root answers; recover the root first"))
		return
	}
	pending := Pending{Cell: planned.cells[0].Cell, Epoch: planned.cells[0].Membership.GetEpoch()}
	c.storePending(planned, pending, next)
}

// storePending sends pending to the nodes that have answered. It calls next, with the deadline for the decision, once all of them have
// stored it, and otherwise fails the command. A returning node may rely on any one.
func (c *command) storePending(planned *plan, pending Pending, next func(deadline time.Duration)) {
	survivors := slices.Sorted(maps.Keys(c.survey.reports))
	deadline := min(c.deadline, c.config.Clock.GetElapsed()+decisionTimeout)
	// StartInterval begins between the surveys, so it omits the last queries of nodes that stopped before the command.
	request := &call{StorePending: &pending, StartInterval: c.config.Clock.GetElapsed() - c.firstSurveyAt - confirmationDelay/2}
	request.ConfirmsRoot = c.confirmsRoot()
	for _, recovery := range planned.cells {
		request.PlannedCells = append(request.PlannedCells, recovery.Cell)
	}
	c.callNodes(survivors, request, func(responses map[directory.NodeID][]byte) {
		for _, survivor := range survivors {
			if err := c.checkStoredPending(planned, survivor, responses[survivor]); err != nil {
				c.done(nil, err)
				return
			}
		}
		if c.config.Clock.GetElapsed() < deadline {
			next(deadline)
		} else {
			c.done(nil, newUnavailableError("nothing was changed, because the nodes have not stored the pending recovery in time"))
		}
	})
}

// checkStoredPending returns an error if survivor may tell, or may have told, a silent replica of planned that there
// is no recovery. response is its storedPending, or nil.
func (c *command) checkStoredPending(planned *plan, survivor directory.NodeID, response []byte) error {
	var stored storedPending
	if json.Unmarshal(response, &stored) != nil {
		return newUnavailableError("nothing was changed, because node %s has not stored the pending recovery; "+
			"repeat the command, and stop that node if it fails again", c.survey.cluster.GetNode(survivor).Name)
	}
	for _, id := range stored.StartingNodes {
		// A node that has answered may have the name of the silent one that it replaces.
		node := c.survey.cluster.GetNode(id)
		if node != nil && c.survey.reports[id] == nil && slices.Contains(planned.response.SilentNodes, node.Name) {
			return newUnavailableError("nothing was changed, because node %s has started during the command", node.Name)
		}
	}
	return nil
}
