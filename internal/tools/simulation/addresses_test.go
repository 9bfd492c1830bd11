package simulation

import (
	"slices"
	"testing"
	"time"
)

// startMovedNodes restarts nodes on addresses that end with suffix. Each has the first as its join endpoint.
func startMovedNodes(suffix string, nodes ...*Node) {
	for _, moved := range nodes {
		moved.SetAddresses(moved.Identity.Name+":peer"+suffix, moved.Identity.Name+":client"+suffix)
		moved.JoinEndpoints = []string{nodes[0].Identity.ClientAddress}
	}
	for _, moved := range nodes {
		moved.Start()
	}
}

func (s *scenario) waitForRecordedAddresses() {
	s.WaitUntil(RecoveryTimeout, "each directory has the address of each node", func() bool {
		return !slices.ContainsFunc(s.Nodes, func(holder *Node) bool {
			return holder.GetRunning() == nil || slices.ContainsFunc(s.Nodes, func(described *Node) bool {
				recorded := holder.GetRunning().GetDirectory().FindNodeByName(described.Identity.Name)
				return recorded.PeerAddress != described.Identity.PeerAddress ||
					recorded.ClientAddress != described.Identity.ClientAddress
			})
		})
	})
}

func TestNodesRestartOnNewAddresses(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}, seedCount: 2}, func(s *scenario) {
		leader, _ := s.getRoles(s.cell.ID)
		replicas := leader.GetGroup(s.cell.ID).GetMembership().ListReplicas()
		for index, moved := range [][]*Node{{leader}, s.Nodes} {
			write := s.waitForPut(failoverTimeout, formatKey(s.cell, "before"), leader)
			startMovedNodes(string(rune('1'+index)), moved...)
			s.waitForRecordedAddresses()
			s.waitForHealth()
			s.requireValue(write, s.Nodes...)
			actual := leader.GetGroup(s.cell.ID).GetMembership().ListReplicas()
			s.require(slices.Equal(actual, replicas), "the replicas are %v, expected %v", actual, replicas)
		}
	})
}

// The second move returns to the addresses in the directory, while one node still holds those of the first.
func TestIsolatedRegionRestartsOnNewAddresses(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}, seedCount: 2}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		region := s.ListRegionNodes(leader.RegionIndex)
		s.partitionNodes(region...)
		startMovedNodes("1", region...)
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "moved"), leader)
		startMovedNodes("", followers...)
		write := s.waitForPut(RecoveryTimeout, formatKey(s.cell, "returned"), leader)
		s.Heal()
		s.waitForRecordedAddresses()
		s.waitForHealth()
		s.requireValue(write, s.Nodes...)
	})
}

// The witnesses have moved too, so the rolled-back node must find them before its verification times out (I10).
func TestRolledBackDiskFindsMovedWitnesses(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 2}, seedCount: 3}, func(s *scenario) {
		victim, followers := s.getRoles(s.cell.ID)
		holder, lagging := followers[0], followers[1]
		s.partitionNodes(lagging)
		s.waitForPut(failoverTimeout, formatKey(s.cell, "before"), victim)
		disk := victim.Machine.GetDisk()
		image := disk.TakeSnapshot()
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "rolled back"), victim)
		s.Scheduler.RunFor(3 * time.Second)
		victim.MayLoseData = true
		cutPower([]*Node{victim, holder})
		disk.RestoreBlocks(image)
		s.Network.Heal()
		witnesses := s.ListRegionNodes(0)
		startMovedNodes("1", append([]*Node{lagging, victim}, witnesses...)...)
		s.Scheduler.Schedule(time.Second, cutPower(witnesses))
		s.stepUntil(failoverTimeout, "the rollback is detected", func() bool {
			replica := victim.GetGroup(s.cell.ID)
			s.require(replica == nil || !replica.IsAdmitted(), "the rolled-back replica is admitted")
			return victim.AbandonCount > 0
		})
		s.Heal()
		s.waitForHealth()
		s.requireValue(write, s.Nodes...)
	})
}
