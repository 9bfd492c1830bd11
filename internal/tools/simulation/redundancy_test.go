package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
)

// setPlacement sets the region and the mirror regions of prefix in one change.
func (s *scenario) setPlacement(prefix, region string, mirrorRegions ...string) {
	request := &cutlinev1.SetRuleRequest{Prefix: []byte(prefix), Region: &region, Mirrors: &cutlinev1.RegionList{Regions: mirrorRegions}}
	s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("operator", s.Nodes[0]).changeRule(request, done) }))
}

// In these tests, checkRegionCount checks each change of membership.
func TestMirrorStaysUntilItsSuccessorExists(t *testing.T) {
	t.Parallel()
	for name, regions := range map[string][2]string{"new_mirror_region": {"r02", "r01"}, "new_voter_region": {"r01", "r02"}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{Config: mirrorOptions.Config}, func(s *scenario) {
				s.MirrorPrefix("r02", "r00")
				mirror := s.findMirror(s.cell.ID)
				restorePower := cutPower(s.ListRegionNodes(1))
				s.setPlacement("r02", regions[0], regions[1])
				s.Scheduler.RunFor(8 * time.Second)
				s.require(s.findMirror(s.cell.ID) == mirror, "the mirror has moved")
				restorePower()
				s.WaitUntil(RecoveryTimeout, "the mirror is in "+regions[1], func() bool {
					return s.IsHealthy() && s.findMirror(s.cell.ID).Identity.Region == regions[1]
				})
			})
		})
	}
}

func TestMoveToMirrorRegionKeepsRemoteReplica(t *testing.T) {
	t.Parallel()
	for _, mirrorRegion := range []string{"r02", "r00"} {
		t.Run(mirrorRegion, func(t *testing.T) {
			runScenario(t, mirrorOptions, func(s *scenario) {
				s.MirrorPrefix("r02", "r01")
				s.setPlacement("r02", "r01", mirrorRegion)
				s.WaitUntil(RecoveryTimeout, "the mirror is in "+mirrorRegion, func() bool {
					return s.IsHealthy() && s.findMirror(s.cell.ID).Identity.Region == mirrorRegion
				})
				mirror := s.findMirror(s.cell.ID)
				copyCount := s.countInstalledCheckpoints(mirror, s.cell.ID)
				s.require(mirrorRegion != "r02" || copyCount == 0, "the former voter has made %d copies; expected 0", copyCount)
				restartNodes(mirror)
				s.waitForHealth()
				write := s.waitForPut(failoverTimeout, formatKey(s.cell, "moved"), s.Nodes...)
				read := s.requireScan(Target{AsOf: write.Revision}, getScenarioRange(s.cell), mirror)
				s.require(len(read.Rows) == 1, "the mirror returned %v", read.Rows)
			})
		})
	}
}

// stallMoves gives the throttle of each running node a deficit that no rate repays within a test.
func (s *scenario) stallMoves() (resumeMoves func()) {
	const deficitBytes = 1 << 50
	var returnFunctions []func(int)
	for _, throttled := range s.Nodes {
		throttle := throttled.GetRunning().Background
		for _, queue := range []*flow.Queue{throttle.Scans, throttle.Copies} {
			queue.ReturnBytes(-deficitBytes)
			returnFunctions = append(returnFunctions, queue.ReturnBytes)
		}
	}
	return func() {
		for _, returnBytes := range returnFunctions {
			returnBytes(deficitBytes)
		}
	}
}

// waitForReplacement waits until no group has a replica on the node with id.
func (s *scenario) waitForReplacement(id directory.NodeID) {
	s.WaitUntil(20*time.Second, "the lost voters are replaced", func() bool {
		return !slices.ContainsFunc(s.ListGroups(), func(group directory.GroupID) bool { return s.GetMembership(group).HasNode(id) })
	})
}

func TestRepairDoesNotWaitForMoveOfItsGroup(t *testing.T) {
	t.Parallel()
	for _, groupName := range []string{"cell", "root"} {
		for _, fault := range []string{"dead_node", "empty_disk", "dead_source"} {
			options := spareZoneOptions
			if fault == "dead_node" {
				options.Tuning.Balancer.ReplacementDelay = 2 * time.Second
			}
			t.Run(groupName+"/"+fault, func(t *testing.T) {
				runScenario(t, options, func(s *scenario) {
					group := map[string]directory.GroupID{"cell": s.cell.ID, "root": rootID}[groupName]
					_, followers := s.getRoles(group)
					defer s.stallMoves()()
					s.RequestMove(group, followers[0], s.findSubstitute(followers[0]))
					s.Scheduler.RunFor(3 * time.Second)
					s.require(s.GetMembership(group).IsChanging(), "the move is not stalled")
					victim := followers[1]
					if fault == "dead_source" {
						victim = followers[0]
					}
					victimID := victim.GetID()
					victim.PowerLoss()
					if fault == "empty_disk" {
						victim.Machine.GetDisk().Wipe()
						victim.Start()
					}
					s.WaitUntil(15*time.Second, "the lost voter is replaced", func() bool { return !s.GetMembership(group).HasNode(victimID) })
				})
			})
		}
	}
}

// The only substitute of the victim is the target of more moves than the balancer would start.
func TestRepairDoesNotWaitForMovesOfOtherCells(t *testing.T) {
	options := spareZoneOptions
	options.CellsPerRegion, options.Tuning.Balancer.ReplacementDelay = 16, 2*time.Second
	runScenario(t, options, func(s *scenario) {
		source, victim := s.Nodes[1], s.Nodes[4]
		target := s.AddNode(0, source.Identity.Zone)
		s.waitForHealth()
		defer s.stallMoves()()
		s.requireSuccess(s.startDecommission(source))
		s.WaitUntil(RecoveryTimeout, "the target has 6 learners", func() bool { return len(target.GetRunning().Host.ListGroups()) >= 6 })
		victim.PowerLoss()
		s.waitForReplacement(victim.GetID())
	})
}

func (s *scenario) startDecommission(target *Node) error {
	target.isLeaving = true
	return Await(s.Cluster, func(done func(error)) { s.NewClient("operator", s.Nodes[0]).DecommissionNode(target, done) })
}

func TestMirrorDoesNotWaitForBackgroundWork(t *testing.T) {
	runScenario(t, scenarioOptions{Config: mirrorOptions.Config}, func(s *scenario) {
		defer s.stallMoves()()
		s.MirrorPrefix("r02", "r01")
	})
}

func TestThrottledMoveOutlastsJoinTimeout(t *testing.T) {
	t.Parallel()
	config := Config{Seed: 1, RegionCount: 1, NodesPerRegion: 4, CellsPerRegion: 1}
	config.Tuning.ReportInterval = time.Second
	s := &scenario{Cluster: StartCluster(t, config)}
	cell, source, target := s.Initial.Cells[0].ID, s.Nodes[0], s.Nodes[3]
	if s.GetMembership(cell).HasNode(target.GetID()) {
		source, target = target, source
	}
	s.Scheduler.RunFor(time.Second)
	resumeMoves := s.stallMoves()
	s.RequestMove(cell, source, target)
	s.Scheduler.RunFor(31 * time.Minute)
	s.require(s.GetMembership(cell).IsChanging(), "the move has been cancelled")
	resumeMoves()
	s.WaitUntil(RecoveryTimeout, "the move has ended", func() bool { return !s.GetMembership(cell).HasNode(source.GetID()) })
}

// Each rule names two regions, so checkRegionCount requires a remote replica throughout.
func TestRandomRuleChangesKeepRemoteReplica(t *testing.T) {
	options := scenarioOptions{Config: Config{RegionCount: 3, NodesPerRegion: 4}, seedCount: 3, meanDelay: 200 * time.Millisecond}
	options.Tuning.Balancer = randomBalancerSettings
	runScenario(t, options, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		for range 8 {
			regions := s.random.Perm(3)
			request := &cutlinev1.SetRuleRequest{
				Prefix: []byte("r02"), Region: new(formatRegion(regions[0])),
				Mirrors: &cutlinev1.RegionList{Regions: []string{formatRegion(regions[1])}},
			}
			s.NewClient("operator", s.Nodes...).changeRule(request, func(error) {})
			s.Scheduler.RunFor(chooseDuration(s.random, 0, 6*time.Second))
			victim := chooseElement(s.random, s.findNodes(s.GetMembership(s.cell.ID).ListReplicas()))
			restorePower := cutPower(chooseElement(s.random, [][]*Node{{victim}, {victim}, s.ListRegionNodes(victim.RegionIndex)}))
			s.Scheduler.RunFor(chooseDuration(s.random, 0, 6*time.Second))
			restorePower()
		}
	})
}

func TestMirrorsOfSplitCellsSpreadAndStay(t *testing.T) {
	options := scenarioOptions{Config: Config{RegionCount: 2}, meanDelay: 200 * time.Millisecond}
	options.Tuning.Balancer.Interval = balancerRound
	runScenario(t, options, func(s *scenario) {
		s.MirrorPrefix("r01", "r00")
		operator := s.NewClient("operator", s.ListRegionNodes(1)...)
		for index := range 11 {
			s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SplitCell([]byte(formatKey(s.cell, index)), done) }))
		}
		s.WaitUntil(time.Minute, "each node has 3 to 5 of the 12 mirrors", func() bool {
			return s.IsHealthy() && !slices.ContainsFunc(s.ListRegionNodes(0), func(holder *Node) bool {
				mirrorCount := len(holder.GetRunning().Replicas.GetMirrorLags())
				return mirrorCount < 3 || mirrorCount > 5
			})
		})
		moveCount := s.countLogLines("mirror balance")
		s.Scheduler.RunFor(100 * balancerRound)
		s.require(s.countLogLines("mirror balance") == moveCount, "balanced mirrors keep moving")
	})
}
