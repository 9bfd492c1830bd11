package recovery

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// A recovery of cells can take effect once it is in the log of the root, which is before any node has it in its
// directory. A command therefore first stores a Pending on the survivors, and they pass that to returning nodes.

const (
	// decisionTimeout bounds the time from the first call that stores a Pending to the end of the call to the root.
	decisionTimeout = callTimeout + 5*time.Second
	// PendingTimeout is the time after which the command of a Pending sends the root no further change.
	PendingTimeout = decisionTimeout + time.Second
)

// Pending identifies a recovery that the root may have recorded, by its first cell and the new epoch of that cell.
type Pending struct {
	Cell  directory.GroupID `json:"cell"`
	Epoch directory.Epoch   `json:"epoch"`
}

// storedPending is the response to call.StorePending.
type storedPending struct {
	// StartingNodes may have been admitted before the Pending was stored, and too late to answer the second survey.
	StartingNodes []directory.NodeID `json:"starting_nodes,omitempty"`
}

// IsResolvedBy reports whether cluster has the recovery, or another one that makes the root ignore it.
func (p Pending) IsResolvedBy(cluster *directory.Directory) bool {
	cell := cluster.FindCellByID(p.Cell)
	return cell != nil && cell.Membership.GetEpoch() >= p.Epoch
}

// storePending sends the Pending of planned to all nodes that answer. It calls next, with the timeout for the call to
// the root, once all of them have stored it, and otherwise fails the command. A returning node may rely on any one.
func (c *command) storePending(planned *plan, next func(timeout time.Duration)) {
	rootMembership := c.survey.getNewestMembership(directory.RootGroupID, c.survey.cluster.Root)
	if !rootMembership.HasQuorum(func(voter directory.ReplicaID) bool { return c.survey.reports[voter.GetNode()] != nil }) {
		c.done(nil, newUnavailableError("nothing was changed, because no majority of the root answers; recover the root first"))
		return
	}
	deadline := min(c.deadline, c.config.Clock.GetElapsed()+decisionTimeout)
	// StartInterval begins between the surveys, so it omits the last queries of nodes that stopped before the command.
	request := &call{
		StorePending:  &Pending{Cell: planned.cells[0].Cell, Epoch: planned.cells[0].Membership.GetEpoch()},
		StartInterval: c.config.Clock.GetElapsed() - c.firstSurveyAt - confirmationDelay/2,
	}
	survivors := slices.Sorted(maps.Keys(c.survey.reports))
	c.callNodes(survivors, request, func(responses map[directory.NodeID][]byte) {
		for _, survivor := range survivors {
			if err := c.checkStoredPending(planned, survivor, responses[survivor]); err != nil {
				c.done(nil, err)
				return
			}
		}
		if timeout := deadline - c.config.Clock.GetElapsed(); timeout > 0 {
			next(timeout)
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
