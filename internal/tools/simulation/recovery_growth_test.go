package simulation

import (
	"testing"
	"time"
)

func newGrowthOptions(replicaCount int) scenarioOptions {
	options := newSmallDiskOptions()
	options.HasRecoveries, options.CellsPerRegion = true, 1
	options.NodesPerRegion, options.ReplicaCount = replicaCount, replicaCount
	return options
}

// recoverFromFirstNode leaves the first node as the only voter of the cell, whose copy exceeds 2*smallReserveBytes.
// The other nodes are stopped, with empty disks.
func (s *scenario) recoverFromFirstNode() (source *Node) {
	s.StopLoad()
	source = s.Nodes[0]
	s.writeHistory(200, source)
	cutPower(s.Nodes[1:])
	for _, victim := range s.Nodes[1:] {
		victim.Machine.GetDisk().Wipe()
	}
	s.recoverAllGroups(source)
	return source
}

// startWithSmallDisk returns once member has a learner of the cell, whose copy does not fit.
func (s *scenario) startWithSmallDisk(member *Node) {
	member.SetDiskCapacity(2 * smallReserveBytes)
	member.Start()
	s.WaitUntil(RecoveryTimeout, "the copy lacks space", func() bool {
		return member.GetGroup(s.cell.ID) != nil && s.countLogLines("insufficient disk space") > 0
	})
}

func TestRecoveredCellGrowsWithoutFullLearner(t *testing.T) {
	runScenario(t, newGrowthOptions(3), func(s *scenario) {
		source, full := s.recoverFromFirstNode(), s.Nodes[1]
		// The first change has only this learner, and the next one has both.
		s.startWithSmallDisk(full)
		s.requireNoPut(time.Second, "it has one voter after a recovery", formatKey(s.cell, "key"), source)
		s.Nodes[2].Start()
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "key"), source)
		voters := s.GetMembership(s.cell.ID).Voters
		s.require(len(voters) == 2 && voters[1].GetNode() == s.Nodes[2].GetID(), "the voters are %v", voters)
		full.ClearDiskFaults()
		s.waitForHealth()
	})
}

func TestRecoveredCellOfFiveGrowsWithoutFullLearner(t *testing.T) {
	runSeeds(t, newGrowthOptions(5), func(s *scenario) {
		s.recoverFromFirstNode()
		s.startWithSmallDisk(s.Nodes[1])
		for _, member := range s.Nodes[2:] {
			member.Start()
		}
		s.WaitUntil(RecoveryTimeout, "the cell has four voters", func() bool { return len(s.GetMembership(s.cell.ID).Voters) == 4 })
	})
}
