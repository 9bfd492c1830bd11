package simulation

import (
	"slices"
	"testing"
	"time"
)

// requestRootRecoveryFromCopies loses one of three nodes, and sends one command to the copies of the others.
func (s *scenario) requestRootRecoveryFromCopies(prepareSurvivor func(*Node)) (survivors []*Node) {
	s.StopLoad()
	survivors = s.Nodes[:2]
	s.Nodes[2].Kill()
	restartOnCopies(survivors...)
	s.Scheduler.RunFor(5 * time.Second)
	for _, survivor := range survivors {
		prepareSurvivor(survivor)
	}
	request := newRootRecovery()
	request.AcceptDataLoss = true
	_, err := s.requestRecovery(request, survivors...)
	s.require(err == nil, "the command failed: %v", err)
	return survivors
}

func hasStartedRootEpoch(survivor *Node) bool {
	return survivor.GetGroup(rootID) != nil && survivor.GetGroup(rootID).GetMembership().GetEpoch() > 0
}

func TestOneCommandRecoversRootFromCopies(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		survivors := s.requestRootRecoveryFromCopies(func(*Node) {})
		s.WaitUntil(failoverTimeout, "the epoch has started", func() bool { return slices.ContainsFunc(survivors, hasStartedRootEpoch) })
		s.recoverAllGroups(survivors...)
	})
}

// The source loads its checkpoint only after it has stopped repeating the start.
func TestSecondCommandRecoversRootFromSlowCopies(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		survivors := s.requestRootRecoveryFromCopies(func(survivor *Node) { survivor.GetProcess().SetExecutorStalled("recovery", true) })
		s.Scheduler.RunFor(time.Minute)
		for _, survivor := range survivors {
			survivor.GetProcess().SetExecutorStalled("recovery", false)
		}
		s.Scheduler.RunFor(time.Second)
		s.require(!slices.ContainsFunc(survivors, hasStartedRootEpoch), "the epoch has started without a second command")
		s.recoverAllGroups(survivors...)
	})
}
