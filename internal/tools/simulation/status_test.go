package simulation

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

// waitForWarnings returns the first status of observer in which each of patterns matches a warning.
func (s *scenario) waitForWarnings(observer *Node, patterns ...string) (status *cutlinev1.Status) {
	s.WaitUntil(RecoveryTimeout, "warnings match "+strings.Join(patterns, " and "), func() bool {
		status = s.getStatus(observer)
		return !slices.ContainsFunc(patterns, func(pattern string) bool { return !hasWarning(status, pattern) })
	})
	return status
}

func hasWarning(status *cutlinev1.Status, pattern string) bool {
	return slices.ContainsFunc(status.Warnings, regexp.MustCompile(pattern).MatchString)
}

func (s *scenario) waitForNoWarning(observer *Node) {
	s.WaitUntil(RecoveryTimeout, "the status has no warning", func() bool {
		status := s.getStatus(observer)
		return len(status.Warnings) == 0 && !status.CutOff && status.Root.CutsAdvancing
	})
}

// requireCellStates requires that all cells of the region with regionIndex have the expected state.
func (s *scenario) requireCellStates(status *cutlinev1.Status, regionIndex int, expected cutlinev1.CellState) {
	for _, cell := range status.Cells {
		isExpected := cell.Region != formatRegion(regionIndex) || cell.State == expected
		s.require(isExpected, "cell %d has state %v; expected %v", cell.Id, cell.State, expected)
	}
}

func TestStatusOfHealthyClusterHasNoWarning(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		for _, observer := range s.Nodes {
			s.Scheduler.RunFor(500 * time.Millisecond)
			status := s.getStatus(observer)
			s.require(len(status.Warnings) == 0 && status.Root.CutsAdvancing, "the status is %v", status)
		}
	})
}

func TestStatusWarnsOfExceededMemoryBudget(t *testing.T) {
	config := shortRetention
	config.Budgets.MemoryBytes = 768 << 10
	runScenario(t, scenarioOptions{Config: config, meanDelay: 150 * time.Millisecond}, func(s *scenario) {
		writes := s.fillCell()
		s.Scheduler.RunFor(500 * time.Millisecond)
		status := s.waitForWarnings(s.Nodes[0], `node \S+ refuses puts.*memory`)
		s.requireCellStates(status, 0, cutlinev1.CellState_CELL_STATE_REFUSING_PUTS)
		s.checkRecoveryByDeletion(writes, failoverTimeout)
		s.waitForNoWarning(s.Nodes[0])
	})
}

func TestStatusWarnsOfReachedDiskReserve(t *testing.T) {
	config := Config{RegionCount: 2}
	config.Budgets.DiskReserveBytes = 64 << 20
	runScenario(t, scenarioOptions{Config: config}, func(s *scenario) {
		for _, limited := range s.ListRegionNodes(1) {
			limited.SetDiskCapacity(config.Budgets.DiskReserveBytes / 2)
		}
		s.Scheduler.RunFor(500 * time.Millisecond)
		status := s.waitForWarnings(s.Nodes[0], `node r01\S+ refuses puts.*disk`)
		s.requireCellStates(status, 0, cutlinev1.CellState_CELL_STATE_HEALTHY)
		s.requireCellStates(status, 1, cutlinev1.CellState_CELL_STATE_REFUSING_PUTS)
	})
}

func TestStatusWarnsOfLowDiskBeforeTheReserve(t *testing.T) {
	var config Config
	config.Budgets.DiskReserveBytes = largeDiskReserveBytes
	runScenario(t, scenarioOptions{Config: config}, func(s *scenario) {
		limited := s.Nodes[2]
		limited.SetDiskCapacity(largeDiskReserveBytes * 7 / 4)
		status := s.waitForWarnings(s.Nodes[0], "node "+limited.Identity.Name+" has low disk space")
		s.require(!hasWarning(status, "refuses puts"), "the reserve is reached: %v", status.Warnings)
		limited.SetDiskCapacity(largeDiskReserveBytes * 4)
		s.waitForNoWarning(s.Nodes[0])
	})
}

func TestStatusWarnsOfClockOffset(t *testing.T) {
	const year = 365 * 24 * time.Hour
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		stepped := s.Nodes[2]
		stepped.Machine.StepClock(year)
		s.waitForWarnings(s.Nodes[0], "node "+stepped.Identity.Name+" has a clock offset.* 8760h0m0s ahead of")
		stepped.Machine.StepClock(-year - 2*time.Second)
		s.waitForWarnings(s.Nodes[0], "node "+stepped.Identity.Name+" has a clock offset.* 2s behind")
		stepped.Machine.StepClock(2 * time.Second)
		s.waitForNoWarning(s.Nodes[0])
	})
}

func TestStatusWarnsOfLostQuorumAndLaggingCuts(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		restorePower := cutPower(s.ListRegionNodes(2)[1:])
		s.waitForWarnings(s.Nodes[0], `no quorum is reachable for cell \d+;`, "cuts are lagging")
		restorePower()
		s.waitForNoWarning(s.Nodes[0])
	})
}

func TestStatusWarnsOfLeaderlessRoot(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		voters := s.findNodes(s.Initial.Root.Voters)
		restorePower := cutPower(voters[:len(voters)/2+1])
		observer := voters[len(voters)-1]
		status := s.waitForWarnings(observer, "the root has no reachable quorum, and so no leader", "cuts are stalled")
		s.require(!status.CutOff && !status.Root.CutsAdvancing, "every region answers, and the status is %v", status)
		restorePower()
		s.waitForNoWarning(observer)
	})
}

func TestStatusOfIsolatedRegionNamesThePartition(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		// Region 0 has the leader of the root at first.
		for _, regionIndex := range []int{0, 2} {
			isolatedNodes := s.ListRegionNodes(regionIndex)
			s.partitionNodes(isolatedNodes...)
			for _, observer := range isolatedNodes {
				status := s.getStatus(observer)
				isNamed := status.CutOff && strings.HasPrefix(status.Warnings[0], "this region is cut off")
				s.require(isNamed && !status.Root.CutsAdvancing, "the isolated status is %v", status)
				s.require(!hasWarning(status, "is down|for cell"), "the warnings are %q", status.Warnings)
				s.requireCellStates(status, regionIndex, cutlinev1.CellState_CELL_STATE_HEALTHY)
				s.requireCellStates(status, 1, cutlinev1.CellState_CELL_STATE_UNKNOWN)
			}
			observer := s.ListRegionNodes(1)[0]
			status := s.waitForWarnings(observer, "no node answers in region "+formatRegion(regionIndex), "lagging")
			s.require(!status.CutOff, "the majority side has the status %v", status)
			s.require(hasWarning(status, "unreachable; may still be serving") && !hasWarning(status, "is down|for cell"),
				"the majority side has the warnings %q", status.Warnings)
			s.requireCellStates(status, regionIndex, cutlinev1.CellState_CELL_STATE_UNKNOWN)
			s.Heal()
			s.waitForNoWarning(isolatedNodes[0])
		}
	})
}

func TestStatusOfIsolatedNodeNamesThePartition(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		s.partitionNodes(s.Nodes[0])
		status := s.waitForWarnings(s.Nodes[0], "^this node is cut off", "no quorum is reachable for cell")
		s.require(!hasWarning(status, "is down"), "the warnings are %q", status.Warnings)
		status = s.waitForWarnings(s.Nodes[1], "node "+s.Nodes[0].Identity.Name+" is down")
		s.require(!status.CutOff, "the majority side has the status %v", status)
	})
}

func TestStatusNamesBrokenLinkBetweenFollowers(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		s.waitForNoWarning(leader)
		s.blockLinks(followers[:1], followers[1:])
		names := []string{followers[0].Identity.Name, followers[1].Identity.Name}
		s.waitForWarnings(leader, "voters do not reach each other over link "+slices.Min(names)+" to "+slices.Max(names)+";")
		s.Network.Heal()
		s.waitForNoWarning(leader)
		followers[0].Kill()
		status := s.waitForWarnings(leader, "node "+names[0]+" is down")
		s.require(!hasWarning(status, "do not reach each other"), "the warnings are %q", status.Warnings)
	})
}

func TestStatusNamesCorruptCutLogUntilItsRepair(t *testing.T) {
	config := Config{Retention: time.Hour, Tuning: node.Tuning{FlushInterval: time.Second, SegmentCutCount: 8}}
	runScenario(t, scenarioOptions{Config: config, seedCount: 2}, func(s *scenario) {
		replicas := s.ListReplicaNodes(rootID)
		corruptCutLogs := func(victims ...*Node) {
			s.Scheduler.RunFor(3 * time.Second)
			start := cutPower(s.Nodes)
			for _, victim := range victims {
				s.damageFiles(victim, `/groups/1-.*\.data$`, flipBits)
			}
			start()
			s.Scheduler.RunFor(10 * time.Second)
		}
		corruptCutLogs(replicas[0])
		s.waitForNoWarning(s.Nodes[0])
		corruptCutLogs(replicas...)
		for _, replica := range replicas {
			s.waitForWarnings(s.Nodes[0], "node "+replica.Identity.Name+" has corrupt or unreadable files in the cut log,")
		}
	})
}

func TestStatusWarnsWhileRootRefusesChanges(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.StopLoad()
		const warning = "reports that the root accepts no change .* --stopped"
		silentNodes := s.ListRegionNodes(2)
		startSilentNodes := cutPower(silentNodes)
		restartNodes(excludeNodes(s.Nodes, silentNodes...)...)
		s.waitForPut(RecoveryTimeout, "r00/key", s.ListRegionNodes(0)...)
		s.requireRootRefusesChanges("refused", s.Nodes[0])
		s.waitForWarnings(s.Nodes[0], warning)
		startSilentNodes()
		s.waitForHealth()
		status := s.waitForWarnings(s.Nodes[0])
		s.require(!hasWarning(status, warning), "the warnings are %q", status.Warnings)
	})
}
