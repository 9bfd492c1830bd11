package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// recoverUnawareOfEarlierRecovery recovers the cell of region r02, which has a mirror in r01, from that mirror. It runs
// recoverEarlier before, while r01 is down. It returns whether a put of the later recovery exists once all nodes run.
func (s *scenario) recoverUnawareOfEarlierRecovery(recoverEarlier func(nodes []*Node)) (isPutKept bool) {
	s.MirrorPrefix("r02", "r01")
	s.StopLoad()
	s.Scheduler.RunFor(2 * time.Second)
	unaware := s.ListRegionNodes(1)
	others := excludeNodes(s.Nodes, unaware...)
	startUnaware := cutPower(unaware)
	recoverEarlier(others)
	s.Scheduler.RunFor(4 * failoverTimeout)

	startOthers := cutPower(others)
	startUnaware()
	s.Scheduler.RunFor(failoverTimeout)
	s.RecoverGroups(newRootRecovery(), unaware...)
	s.RecoverGroups(newPrefixRecovery("r02"), unaware...)
	key := formatKey(s.cell, "later")
	s.waitForPut(RecoveryTimeout, key, unaware...)
	startOthers()
	s.Scheduler.RunFor(8 * failoverTimeout)
	for _, gateway := range []*Node{unaware[0], s.ListRegionNodes(2)[0]} {
		result := s.executeUnrecorded(gateway, buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_GET, key), failoverTimeout)
		if result.Row == nil {
			s.Logf("the get through %s returned {%v}", gateway.Identity.Name, result)
			return false
		}
	}
	return true
}

// recoverFromOneVoter recovers the cell of region r02 from its node with a root replica, and restarts the others.
func (s *scenario) recoverFromOneVoter(nodes []*Node) {
	region := s.ListRegionNodes(2)
	lostNodes := excludeNodes(region, s.ListReplicaNodes(rootID)...)
	startLostNodes := cutPower(lostNodes)
	s.RecoverGroups(newPrefixRecovery("r02"), excludeNodes(nodes, lostNodes...)...)
	startLostNodes()
}

func TestRecoveryOfCellSupersedesOneThatTheRootHasLost(t *testing.T) {
	runSeeds(t, newIntervalEndOptions(), func(s *scenario) {
		s.require(s.recoverUnawareOfEarlierRecovery(s.recoverFromOneVoter), "the acknowledged put is lost")
	})
}

// Nothing orders the two lineages, so neither fences the other.
func TestKnownBugRecoveriesOfRootThatMissEachOtherShareEpoch(t *testing.T) {
	runSeeds(t, newIntervalEndOptions(), func(s *scenario) {
		requireFailure(s.reporter.(*testing.T), s.Cluster, fmt.Sprintf("group %d starts", rootID), func() {
			s.recoverUnawareOfEarlierRecovery(func([]*Node) {
				cutPower(s.ListRegionNodes(0))
				s.RecoverGroups(newRootRecovery(), s.ListRegionNodes(2)...)
			})
		})
	})
}
