package simulation

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

func getCurrentCut(s *scenario, gateway *Node) (*cutlinev1.Cut, error) {
	return awaitRequest(s, gateway, func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
		running.Root.GetCut(&cutlinev1.GetCutRequest{RequireCurrent: true}, failoverTimeout, respond)
	})
}

func TestIsolatedNodeRefusesSupersededCut(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		leader, followers := s.getRoles(rootID)
		isolated := excludeNodes(followers, s.FindLeader(s.cell.ID))[0]
		s.partitionNodes(isolated)
		published := s.waitForContainingCut(s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), leader), leader)
		current, err := getCurrentCut(s, isolated)
		s.require(cutlinev1.ConvertError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the isolated node has cut %d and the error %v after cut %d; expected UNAVAILABLE", current.GetNumber(), err, published.Number)
	})
}

func TestCurrentCutIsServedAcrossRootElection(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		leader, followers := s.getRoles(rootID)
		published := s.waitForContainingCut(s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), leader), leader)
		leader.Kill()
		current, err := getCurrentCut(s, followers[0])
		s.requireSuccess(err)
		s.require(current.Number >= published.Number, "the current cut is %d; expected at least %d", current.Number, published.Number)
	})
}
