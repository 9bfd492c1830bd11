package simulation

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

// A cut counts as current until it is 2 s old.
func TestKnownBugIsolatedNodeServesSupersededCutAsCurrent(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		leader, followers := s.getRoles(rootID)
		isolated := excludeNodes(followers, s.FindLeader(s.cell.ID))[0]
		s.partitionNodes(isolated)
		published := s.waitForContainingCut(s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), leader), leader)
		current, err := awaitRequest(s, isolated, func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
			running.Root.GetCut(&cutlinev1.GetCutRequest{RequireCurrent: true}, attemptTimeout, respond)
		})
		s.requireSuccess(err)
		s.require(current.Number < published.Number, "the isolated node has cut %d; expected one below %d", current.Number, published.Number)
	})
}
