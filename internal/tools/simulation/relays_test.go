package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// requireOperations requires that each of gateways completes a put and a get of the cell within timeout, three times.
func (s *scenario) requireOperations(timeout time.Duration, gateways ...*Node) {
	for range 3 {
		for _, gateway := range gateways {
			for _, operationType := range []cutlinev1.OperationType{
				cutlinev1.OperationType_OPERATION_TYPE_PUT, cutlinev1.OperationType_OPERATION_TYPE_GET,
			} {
				result := Await(s.Cluster, func(done func(*cutlinev1.Result)) {
					startUnrecorded(gateway, buildKeyOperation(operationType, formatKey(s.cell, "unrecorded")), timeout, done)
				})
				s.require(result.Error == nil, "%v through %s ended with %v", operationType, gateway.Identity.Name, result.Error)
			}
		}
	}
}

func TestRelayWithoutLinkToLeaderIsSkipped(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 1}, seedCount: 2}, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		gateway := s.AddNode(0, followers[0].Identity.Zone)
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "first"), gateway)
		for _, follower := range followers {
			s.blockLinks([]*Node{leader}, []*Node{follower, gateway})
			s.Scheduler.RunFor(2 * failoverTimeout)
			s.require(isLeader(leader, s.cell.ID) && !s.GetMembership(s.cell.ID).HasNode(gateway.GetID()), "the cell has moved")
			s.requireOperations(500*time.Millisecond, gateway)
			s.Network.Heal()
			s.Scheduler.RunFor(failoverTimeout)
		}
	})
}

func TestRegionWithoutLinkToLeaderReadsThroughAnother(t *testing.T) {
	runSeeds(t, newSpanningOptions(), func(s *scenario) {
		s.spanFirstCell(3)
		s.StopLoad()
		s.blockLinks(s.ListRegionNodes(0), s.ListRegionNodes(1))
		s.Scheduler.RunFor(2 * failoverTimeout)
		s.requireOperations(time.Second, s.ListRegionNodes(1)...)
	})
}

func TestNodeWithoutRemoteLinksWritesThroughRegionalVoter(t *testing.T) {
	runSeeds(t, newSpanningOptions(), func(s *scenario) {
		s.spanFirstCell(3)
		s.StopLoad()
		gateway := excludeNodes(s.ListRegionNodes(1), s.ListReplicaNodes(s.cell.ID)...)[0]
		s.blockLinks([]*Node{gateway}, excludeNodes(s.Nodes, s.ListRegionNodes(1)...))
		s.Scheduler.RunFor(2 * failoverTimeout)
		s.requireOperations(time.Second, gateway)
	})
}

func TestRemoteRequestsLeavePairedNodeWithoutLinkToLeader(t *testing.T) {
	runForReplicaCounts(t, newSpanningOptions(), func(s *scenario, replicaCount int) {
		s.spanFirstCell(replicaCount)
		s.StopLoad()
		leader, _ := s.getRoles(s.cell.ID)
		for _, paired := range excludeNodes(s.ListRegionNodes(0), leader) {
			s.blockLinks([]*Node{leader}, []*Node{paired})
			s.Scheduler.RunFor(2 * failoverTimeout)
			s.requireOperations(attemptTimeout, excludeNodes(s.Nodes, s.ListRegionNodes(0)...)...)
			s.Network.Heal()
			s.waitForHealth()
		}
	})
}

func TestWritesAreRelayedAroundSlowLinkToLeader(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 1}, seedCount: 2}, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		slowLink := s.Network.GetLink(leader.Machine, followers[0].Machine)
		slowLink.Latency = 800 * time.Millisecond
		s.Network.SetLink(leader.Machine, followers[0].Machine, slowLink)
		s.Scheduler.RunFor(20 * time.Second)
		s.require(isLeader(leader, s.cell.ID), "the leader has changed")
		for range 3 {
			put := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_PUT, formatKey(s.cell, "unrecorded"))
			startedAt := s.Scheduler.GetTime()
			result := Await(s.Cluster, func(done func(*cutlinev1.Result)) { startUnrecorded(followers[0], put, time.Second, done) })
			duration := s.Scheduler.GetTime() - startedAt
			s.require(result.Error == nil && duration < 100*time.Millisecond, "the put ended after %v with %v", duration, result.Error)
			s.Scheduler.RunFor(10 * time.Second)
		}
	})
}

func TestSpanningCellServesAroundSlowRegionalLink(t *testing.T) {
	runSeeds(t, newSpanningOptions(), func(s *scenario) {
		s.spanFirstCell(5)
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		gateway := excludeNodes(followers, excludeNodes(s.Nodes, s.ListRegionNodes(0)...)...)[0]
		slowLink := s.Network.GetLink(leader.Machine, gateway.Machine)
		slowLink.Latency = 900 * time.Millisecond
		s.Network.SetLink(leader.Machine, gateway.Machine, slowLink)
		s.Scheduler.RunFor(20 * time.Second)
		startedAt := s.Scheduler.GetTime()
		s.requireOperations(5*time.Second, gateway)
		duration := s.Scheduler.GetTime() - startedAt
		s.require(isLeader(leader, s.cell.ID) && duration < 6*slowLink.Latency/2, "six operations took %v", duration)
	})
}
