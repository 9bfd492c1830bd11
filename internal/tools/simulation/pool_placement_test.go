package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/balancer"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// newPoolOptions returns a region of nodeCount nodes, which splits at 10 nodes into pools of about 6.
func newPoolOptions(nodeCount, cellCount int) scenarioOptions {
	options := scenarioOptions{Config: Config{NodesPerRegion: nodeCount, CellsPerRegion: cellCount}, meanDelay: 100 * time.Millisecond}
	options.CoreCounts = []int{1, 2}
	options.Tuning.Balancer = balancer.Settings{Interval: balancerRound, ReplacementDelay: 3 * time.Second, PoolSize: 6}
	return options
}

func (s *scenario) getPool(member *Node) directory.PoolID {
	return s.GetDirectory().GetNode(member.GetID()).Pool
}

func (s *scenario) countPools(regionIndex int) int {
	pools := make(map[directory.PoolID]bool)
	for _, member := range s.ListRegionNodes(regionIndex) {
		if described := s.GetDirectory().GetNode(member.GetID()); described != nil {
			pools[described.Pool] = true
		}
	}
	return len(pools)
}

// spansPools reports whether cell is moving, or has voters in two pools of one region.
func (s *scenario) spansPools(cell directory.Cell) bool {
	membership, poolsByRegion := s.GetMembership(cell.ID), make(map[int]directory.PoolID)
	for _, voter := range s.findNodes(membership.Voters) {
		if pool, isKnown := poolsByRegion[voter.RegionIndex]; isKnown && pool != s.getPool(voter) {
			return true
		}
		poolsByRegion[voter.RegionIndex] = s.getPool(voter)
	}
	return membership.IsChanging()
}

func (s *scenario) waitForPools(regionIndex, poolCount int) {
	s.WaitUntil(time.Minute, fmt.Sprintf("the region has %d pools, and each cell is in one", poolCount), func() bool {
		return s.countPools(regionIndex) == poolCount && !slices.ContainsFunc(s.ListCells(), s.spansPools)
	})
}

func TestUpgradedRegionDividesIntoPoolsUnderLoad(t *testing.T) {
	options := newPoolOptions(18, 18)
	options.FeatureLevel = directory.MinPeerFeatureLevel
	options.Retention = time.Minute
	runScenario(t, options, func(s *scenario) {
		s.pinWrite(s.cell)
		for _, member := range s.Nodes {
			restartWithLevel(member, directory.SupportedFeatureLevel)
		}
		s.waitForHealth()
		s.Scheduler.RunFor(5 * time.Second)
		s.require(s.countPools(0) == 1, "the region has divided before the finalization")
		s.finalizeUpgrade()
		firstGenerations := make(map[directory.GroupID]uint32)
		for _, cell := range s.ListCells() {
			firstGenerations[cell.ID] = s.GetMembership(cell.ID).Generation
		}
		copies := make(map[directory.GroupID][]directory.ReplicaID)
		s.ObserveMemberships(func(_ *Node, group directory.GroupID, membership directory.Membership) {
			for _, copied := range copies[group] {
				s.require(membership.Contains(copied), "replica %v of group %d has moved again", copied, group)
			}
			copies[group] = slices.DeleteFunc(membership.ListReplicas(), func(member directory.ReplicaID) bool {
				return member.GetGeneration() <= firstGenerations[group]
			})
		})
		firstIndex := len(s.History.Operations)
		s.waitForPools(0, 3)
		s.Scheduler.RunFor(10 * time.Second)
		s.StopLoad()
		for _, operation := range s.History.Operations[firstIndex:] {
			s.require(operation.Revision > 0, "%s of %q is %s: %s", operation.Kind, operation.Key, operation.Outcome, operation.Error)
		}
		s.require(len(copies) > 0, "no cell has moved")
		status, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*cutlinev1.Status, error)) {
			running.Gateway.GetStatus(attemptTimeout, respond)
		})
		s.requireSuccess(err)
		for _, described := range status.Nodes {
			s.require(described.Pool == uint32(s.getPool(s.nodesByName[described.Name])), "the status has %s in pool %d", described.Name, described.Pool)
		}
	})
}

func TestPoolThatLosesZoneIsRepaired(t *testing.T) {
	runScenario(t, newPoolOptions(18, 9), func(s *scenario) {
		s.pinWrite(s.cell)
		first := s.ListReplicaNodes(s.cell.ID)[0]
		victims := slices.DeleteFunc(slices.Clone(s.Nodes), func(member *Node) bool {
			return member.Identity.Zone != first.Identity.Zone || s.getPool(member) != s.getPool(first)
		})
		restart := cutPower(victims)
		s.WaitUntil(failoverTimeout, "the cell has borrowed a node", func() bool { return !s.GetMembership(s.cell.ID).HasNode(first.GetID()) })
		s.require(s.spansPools(s.cell), "the repair has waited for a change of pools")
		s.waitForPools(0, 3)
		restart()
	})
}

func TestPoolsSplitAndDissolveWithMirrorsAndSpreadCells(t *testing.T) {
	options := newPoolOptions(9, 6)
	options.RegionCount, options.meanDelay = 3, 400*time.Millisecond
	runScenario(t, options, func(s *scenario) {
		s.setVoters("r01", 5, "r01", "r02", "r00")
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("operator", s.Nodes...).SetMirrors("r02", []string{"r01"}, done) }))
		s.waitForHealth()
		for zone := range 3 {
			s.AddNode(1, fmt.Sprint("z", zone))
		}
		s.waitForPools(1, 2)
		s.waitForHealth()
		for _, leaving := range s.ListRegionNodes(1)[3:9] {
			leaving.isLeaving = true
			s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("operator", s.Nodes[0]).DecommissionNode(leaving, done) }))
		}
		s.waitForPools(1, 1)
	})
}

// The first added node divides its region, and each lost node changes the pools again.
func TestPoolsChangeUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= max(2, *scenarioSeedCount); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			log := new(bytes.Buffer)
			runRandomVariant(t, seed, log, func(config *Config) {
				config.RegionCount, config.NodesPerRegion, config.CellsPerRegion = 3, 6, 4
				config.ReplicaCount, config.ZoneCount = 3, 3
				config.Tuning.Balancer.PoolSize = 4
			})
			for _, expected := range []string{"changing node pools", placement.ReasonGathering} {
				if !strings.Contains(log.String(), expected) {
					t.Errorf("no node has logged %q", expected)
				}
			}
		})
	}
}

func TestCellsWithFiveVotersEnterPools(t *testing.T) {
	options := newPoolOptions(9, 6)
	options.ReplicaCount = 5
	runScenario(t, options, func(s *scenario) {
		s.AddNode(0, "z4")
		s.waitForPools(0, 2)
	})
}

func TestBalancerOfLargeRegionHasFewPeers(t *testing.T) {
	t.Parallel()
	s := &scenario{Cluster: StartCluster(t, Config{Seed: 1, RegionCount: 1, NodesPerRegion: 72, CellsPerRegion: 12, CoreCounts: []int{1}})}
	s.Scheduler.RunFor(15 * time.Second)
	balancerNode := s.findNode(placement.ListBalancerCandidates(s.GetDirectory(), "r00")[0])
	recipients := make(map[directory.NodeID]bool)
	s.ObserveMessages(func(sender *environment.Process, to directory.NodeID) {
		if sender == balancerNode.GetProcess() {
			recipients[to] = true
		}
	})
	s.Scheduler.RunFor(3 * time.Second)
	t.Logf("the balancer has sent to %d of %d nodes", len(recipients), len(s.Nodes))
	s.require(len(recipients) <= len(s.Nodes)/2, "the balancer has sent to %d nodes", len(recipients))
}
