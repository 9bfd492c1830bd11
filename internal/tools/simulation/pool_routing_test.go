package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

const routedPoolSize = 6

// newPooledConfig describes one region of poolCount pools.
func newPooledConfig(poolCount int) Config {
	config := Config{Seed: *firstSeed, RegionCount: 1, NodesPerRegion: poolCount * routedPoolSize, CellsPerRegion: poolCount * routedPoolSize}
	config.Tuning.Balancer.PoolSize = routedPoolSize
	config.Tuning.ReportInterval = 100 * time.Millisecond
	return config
}

// listBusyPeers runs c for duration, and returns the nodes to which each node has sent at least minBytes.
func listBusyPeers(c *Cluster, duration time.Duration, minBytes int64) map[*Node][]*Node {
	sentBytes := make(map[[2]*Node]int64)
	for _, from := range c.Nodes {
		for _, to := range c.Nodes {
			sentBytes[[2]*Node{from, to}] = c.Network.GetSentBytes(from.Machine, to.Machine)
		}
	}
	c.Scheduler.RunFor(duration)
	peers := make(map[*Node][]*Node)
	for _, from := range c.Nodes {
		for _, to := range c.Nodes {
			if c.Network.GetSentBytes(from.Machine, to.Machine)-sentBytes[[2]*Node{from, to}] >= minBytes {
				peers[from] = append(peers[from], to)
			}
		}
	}
	return peers
}

func (c *Cluster) getPool(member *Node) directory.PoolID {
	return c.Initial.GetNode(member.GetID()).Pool
}

func TestNodeSendsValuesToOneNodeOfEachOtherPool(t *testing.T) {
	t.Parallel()
	const poolCount, valueBytes = 5, 32 << 10
	c := StartCluster(t, newPooledConfig(poolCount))
	traffic := c.StartTraffic(TrafficConfig{Rate: 1000, ValueBytes: valueBytes, KeysPerCell: 1, ReadFraction: 0.8})
	// Pings, reports and cuts stay below the size of one value.
	for from, peers := range listBusyPeers(c, time.Second, valueBytes) {
		var otherPools []directory.PoolID
		for _, to := range peers {
			if pool := c.getPool(to); slices.Contains(otherPools, pool) {
				t.Errorf("%s has sent values to several nodes of pool %d", from.Identity.Name, pool)
			} else if pool != c.getPool(from) {
				otherPools = append(otherPools, pool)
			}
		}
		if len(otherPools) == 0 {
			t.Errorf("%s has sent no value to another pool", from.Identity.Name)
		}
	}
	traffic.Stop()
}

// runOutsidePool calls run with a node outside the pool of s.cell, and the nodes in that pool that are no voters.
func runOutsidePool(t *testing.T, run func(s *scenario, origin *Node, nonVoters []*Node)) {
	runScenario(t, scenarioOptions{Config: newPooledConfig(2), meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		voters := s.ListReplicaNodes(s.cell.ID)
		pool := slices.DeleteFunc(slices.Clone(s.Nodes), func(member *Node) bool { return s.getPool(member) != s.getPool(voters[0]) })
		run(s, excludeNodes(s.Nodes, pool...)[0], excludeNodes(pool, voters...))
	})
}

func (s *scenario) requirePromptPutAndGet(origin *Node) {
	const maxDuration = 500 * time.Millisecond
	startedAt := s.Scheduler.GetTime()
	s.requireValue(s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), origin)), origin)
	duration := s.Scheduler.GetTime() - startedAt
	s.require(duration < maxDuration, "a put and a get through %s took %v; expected under %v", origin.Identity.Name, duration, maxDuration)
}

func TestCellOfOtherPoolIsReachedThroughAnyOfItsNodes(t *testing.T) {
	runOutsidePool(t, func(s *scenario, origin *Node, nonVoters []*Node) {
		pool := slices.Concat(nonVoters, s.ListReplicaNodes(s.cell.ID))
		for _, reachable := range pool {
			s.blockLinks([]*Node{origin}, excludeNodes(pool, reachable))
			s.waitForPut(2*failoverTimeout, formatKey(s.cell, "key"), origin)
			s.requirePromptPutAndGet(origin)
			s.Network.Heal()
		}
	})
}

// The faulty nodes answer the pings of the other pool, but reach no voter.
func TestPairedNodeWithoutLinksInItsPoolIsAvoided(t *testing.T) {
	runOutsidePool(t, func(s *scenario, _ *Node, nonVoters []*Node) {
		voters := s.ListReplicaNodes(s.cell.ID)
		s.blockLinks(nonVoters, voters)
		s.Scheduler.RunFor(failoverTimeout)
		for _, origin := range excludeNodes(s.Nodes, slices.Concat(nonVoters, voters)...) {
			s.waitForPut(RecoveryTimeout, formatKey(s.cell, "key"), origin)
			s.requirePromptPutAndGet(origin)
		}
	})
}
