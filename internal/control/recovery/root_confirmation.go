package recovery

import (
	"maps"
	"slices"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// A restarted majority of the root cannot tell a dead node from the only survivor of a recovery, so it refuses changes
// while such a node is silent. An operator who names the silent nodes as stopped ends that without a new epoch.

// confirmsRoot reports whether the operator has stated that no silent node runs a later epoch of the root: by recovering
// the root, or by naming each of listUnnamedRootWitnesses as stopped.
func (c *command) confirmsRoot() bool {
	return !c.survey.isLimitedToCopies && (c.request.GetRoot() || len(c.listUnnamedRootWitnesses()) == 0)
}

// listUnnamedRootWitnesses returns the silent nodes that may know of a later epoch of the root, and that the request omits.
func (c *command) listUnnamedRootWitnesses() (names []string) {
	cluster := c.survey.cluster
	for _, id := range cluster.ListMissingRootWitnesses(func(id directory.NodeID) bool {
		return c.survey.reports[id] != nil || slices.Contains(c.request.StoppedNodes, cluster.GetNode(id).Name)
	}) {
		names = append(names, cluster.GetNode(id).Name)
	}
	return names
}

// isRootConfirmation reports whether the request only names the stopped nodes of a root that has its majority.
func (c *command) isRootConfirmation() bool {
	const id = directory.RootGroupID
	return c.request.GetRoot() && !c.request.AcceptDataLoss && len(c.request.StoppedNodes) > 0 &&
		c.survey.hasMajority(id, c.survey.getNewestMembership(id, c.survey.cluster.Root))
}

// sendRootConfirmation ends the command with an empty response once each node that has answered has the confirmation.
func (c *command) sendRootConfirmation() {
	unnamed := &cutlinev1.RecoverResponse{SilentNodes: c.listUnnamedRootWitnesses()}
	if err := c.survey.checkStoppedNodes(c.request.StoppedNodes, unnamed); err != nil {
		c.done(nil, err)
		return
	}
	epoch := c.survey.getNewestMembership(directory.RootGroupID, c.survey.cluster.Root).GetEpoch()
	survivors := slices.Sorted(maps.Keys(c.survey.reports))
	for _, survivor := range survivors {
		if slices.ContainsFunc(c.survey.reports[survivor].PendingRoots, func(pending Pending) bool { return pending.Epoch > epoch }) {
			c.done(nil, newUnavailableError("nothing was changed, because node %s awaits the outcome of a recovery of the root",
				c.survey.cluster.GetNode(survivor).Name))
			return
		}
	}
	c.callNodes(survivors, &call{ConfirmedRootEpoch: &epoch}, func(responses map[directory.NodeID][]byte) {
		var failedNames []string
		for _, survivor := range survivors {
			if _, hasResponded := responses[survivor]; !hasResponded {
				failedNames = append(failedNames, c.survey.cluster.GetNode(survivor).Name)
			}
		}
		if len(failedNames) > 0 {
			c.done(nil, newUnavailableError("the nodes %s have not accepted the confirmation of root epoch %d; repeat the command",
				strings.Join(failedNames, ","), epoch))
			return
		}
		c.done(new(cutlinev1.RecoverResponse), nil)
	})
}

// acceptRootConfirmation serves call.ConfirmedRootEpoch.
func (s *Service) acceptRootConfirmation(epoch directory.Epoch) error {
	if known := s.config.GetDirectory().Root.GetEpoch(); known != epoch {
		return newUnavailableError("the directory has root epoch %d; expected %d", known, epoch)
	}
	s.config.ConfirmRoot()
	return nil
}
