package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
)

const largeDiskReserveBytes = 64 << 20

func TestDiskPressureKeepsRetentionByDefault(t *testing.T) {
	config := Config{RegionCount: 2, Retention: time.Hour, Tuning: slowTuning}
	config.Budgets.DiskReserveBytes = largeDiskReserveBytes
	runScenario(t, scenarioOptions{Config: config, meanDelay: 5 * time.Second}, func(s *scenario) {
		remoteCell := s.Initial.Cells[0]
		write := s.waitForPut(failoverTimeout, formatKey(remoteCell, "key"), s.Nodes...)
		oldest := Target{Cut: s.waitForContainingCut(write, s.Nodes...).Number}
		s.Scheduler.RunFor(4 * time.Minute)

		leader, _ := s.getRoles(s.cell.ID)
		s.require(!leader.GetRunning().GetUsage().IsDiskLow, "an unlimited disk is reported as low")
		leader.SetDiskCapacity(largeDiskReserveBytes * 3 / 2)
		s.Scheduler.RunFor(2 * time.Minute)
		retention := s.getStatus(s.Nodes[0]).Retention
		s.require(retention.WindowMs == retention.ConfiguredWindowMs, "the status has %v", retention)
		s.require(leader.GetRunning().GetUsage().IsDiskLow, "the disk is not reported as low")

		leader.SetDiskCapacity(largeDiskReserveBytes / 2)
		s.Scheduler.RunFor(20 * time.Second)
		s.requireGrowthRefused()
		s.requireScan(oldest, remoteCell.Range, s.Nodes[0])
		s.requireScan(oldest, s.cell.Range, leader)
	})
}

func TestReplicasLeaveLowDisk(t *testing.T) {
	config := Config{RegionCount: 3, NodesPerRegion: 6, CellsPerRegion: 4}
	config.Budgets = node.Budgets{DiskReserveBytes: largeDiskReserveBytes}
	runScenario(t, scenarioOptions{Config: config, meanDelay: 500 * time.Millisecond}, func(s *scenario) {
		// These are the leader of the root and another voter.
		lowNodes := s.ListReplicaNodes(rootID)[:2]
		countReplicas := func(holder *Node) int { return len(holder.GetRunning().Host.ListGroups()) }
		for _, low := range lowNodes {
			s.require(countReplicas(low) > 1, "%s has no replica of a cell", low.Identity.Name)
			low.SetDiskCapacity(largeDiskReserveBytes * 3 / 2)
		}
		for _, low := range lowNodes {
			isDrained := func() bool { return countReplicas(low) == 0 }
			s.WaitUntil(time.Minute, low.Identity.Name+" has no replica", isDrained)
		}
		s.waitForHealth()
		generation := s.GetMembership(rootID).Generation
		s.Scheduler.RunFor(25 * time.Second)
		final := s.GetMembership(rootID)
		s.require(final.Generation == generation, "the root moved again, to %v", final)
	})
}

func TestEveryNodeListsFullFollowers(t *testing.T) {
	var config Config
	config.Budgets.DiskReserveBytes = largeDiskReserveBytes
	runScenario(t, scenarioOptions{Config: config}, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		for _, follower := range followers {
			follower.SetDiskCapacity(largeDiskReserveBytes / 2)
		}
		s.Scheduler.RunFor(5 * time.Second)
		s.requireGrowthRefused()
		for _, observer := range s.Nodes {
			full := observer.running.Gateway.ListFullNodes()
			s.require(len(full) == 2 && slices.Contains(full, followers[0].GetID()) && slices.Contains(full, followers[1].GetID()),
				"%s lists the full nodes %v", observer.Identity.Name, full)
		}
	})
}
