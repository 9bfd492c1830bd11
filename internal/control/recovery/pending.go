package recovery

import (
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

// IsResolvedBy reports whether cluster has the recovery, or another one that makes the root ignore it.
func (p Pending) IsResolvedBy(cluster *directory.Directory) bool {
	cell := cluster.FindCellByID(p.Cell)
	return cell != nil && cell.Membership.GetEpoch() >= p.Epoch
}

// storePending sends the Pending of planned to all nodes that answer. It calls next, with the timeout for the call to
// the root, once the sources and a majority of the root have stored it, and otherwise fails the command.
func (c *command) storePending(planned *plan, next func(timeout time.Duration)) {
	rootMembership := c.survey.getNewestMembership(directory.RootGroupID, c.survey.cluster.Root)
	if !rootMembership.HasQuorum(func(voter directory.ReplicaID) bool { return c.survey.reports[voter.GetNode()] != nil }) {
		c.done(nil, newUnavailableError("nothing was changed, because no majority of the root answers; recover the root first"))
		return
	}
	deadline := min(c.deadline, c.config.Clock.GetElapsed()+decisionTimeout)
	request := &call{StorePending: &Pending{Cell: planned.cells[0].Cell, Epoch: planned.cells[0].Membership.GetEpoch()}}
	c.callNodes(slices.Sorted(maps.Keys(c.survey.reports)), request, func(responses map[directory.NodeID][]byte) {
		hasStored := func(replica directory.ReplicaID) bool {
			_, hasResponse := responses[replica.GetNode()]
			return hasResponse
		}
		isStored := rootMembership.HasQuorum(hasStored)
		for index := range planned.cells {
			isStored = isStored && planned.cells[index].Membership.HasQuorum(hasStored)
		}
		if timeout := deadline - c.config.Clock.GetElapsed(); isStored && timeout > 0 {
			next(timeout)
		} else {
			c.done(nil, newUnavailableError(
				"nothing was changed, because a source or a majority of the root has not stored the pending recovery in time"))
		}
	})
}
