package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/flow"
)

const slowPacketDelay = 100 * time.Millisecond

func demoteByPacketDelay(c *Cluster, slowed *Node) {
	slowed.AddPacketDelay(slowPacketDelay)
	c.WaitUntil(10*time.Second, "the node is demoted, and leads no cell", func() bool {
		return slowed.GetRunning().GetSpeedStatus().Penalty == flow.MaxPenalty && countLedCells(c, slowed) == 0
	})
	c.Scheduler.RunFor(time.Second)
}

func TestStatusNamesSlowNodeUntilItHasRecovered(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		slowed, followers := s.getRoles(s.cell.ID)
		demoteByPacketDelay(s.Cluster, slowed)
		s.waitForWarnings(followers[0], "node "+slowed.Identity.Name+" is demoted as slow.*round trips take 10")
		s.require(slowed.GetRunning().Gateway.IsSlowForClient(1), "the demoted node keeps its clients")
		s.require(!followers[0].GetRunning().Gateway.IsSlowForClient(1), "a healthy node sends its clients away")
		s.ResetLinks()
		s.waitForWarnings(followers[0], "node "+slowed.Identity.Name+" was slow, and keeps 4/8")
		s.waitForNoWarning(followers[0])
		s.require(!slowed.GetRunning().Gateway.IsSlowForClient(1), "the recovered node sends its clients away")
	})
}

func TestReportNamesThrottledBackgroundWork(t *testing.T) {
	c := startLimitedCluster(t, 3, 3, smallMachine)
	c.StartTraffic(TrafficConfig{ValueBytes: 4 << 10, KeysPerCell: 256}).WriteAllKeys()
	c.StartTraffic(TrafficConfig{Rate: 10_000, ReadFraction: 0.9, Gateways: c.Nodes[:1]})
	c.Scheduler.RunFor(time.Second)
	isThrottling := func() bool { return c.Nodes[0].GetRunning().BuildHealthReport().HasWarning(health.KindThrottling) }
	if isThrottling() {
		t.Fatal("a node without background work reports throttling")
	}
	StartGreedyScans(slices.Repeat(c.Nodes[:1], 8)...)
	c.WaitUntil(2*time.Second, "the node reports throttling", isThrottling)
}

func TestSlowNodeCampaignsLast(t *testing.T) {
	c := startLimitedCluster(t, 6, 6, Hardware{})
	cellID := c.Initial.Cells[0].ID
	slowed := c.FindLeader(cellID)
	// A slow disk delays an election by less than the interval between two campaigns.
	hardware := Hardware{}
	hardware.Disk.SyncLatency = 25 * time.Millisecond
	slowed.SetHardware(hardware)
	c.StartTraffic(TrafficConfig{Rate: 1000})
	c.Scheduler.RunFor(6 * time.Second)
	successor := c.FindLeader(cellID)
	if successor == slowed {
		t.Fatal("the node with the slow disk has kept its leadership")
	}
	initialCount := slowed.GetGroup(cellID).GetWonElectionCount()
	// Raft elects the follower with the longer log, whatever the order of the campaigns.
	hasShorterLog := func(member *Node) bool { return !member.GetGroup(cellID).IsLogAtLeast(successor.GetGroup(cellID)) }
	if !c.Scheduler.RunUntil(time.Second, func() bool { return !slices.ContainsFunc(c.ListReplicaNodes(cellID), hasShorterLog) }) {
		t.Fatal("the followers never have the whole log")
	}
	successor.Kill()
	c.WaitUntil(150*time.Millisecond, "the cell has a leader", func() bool { return c.FindLeader(cellID) != nil })
	checkAtMost(t, "the election count of the slow node", slowed.GetGroup(cellID).GetWonElectionCount(), initialCount)
}

func TestOtherRegionsAvoidSlowPairedNode(t *testing.T) {
	t.Parallel()
	c := StartCluster(t, Config{Seed: *firstSeed})
	c.Scheduler.RunFor(4 * time.Second)
	cell := c.Initial.Cells[0]
	replicaNodes := c.ListReplicaNodes(cell.ID)
	traffic := c.StartTraffic(TrafficConfig{
		Rate: 300, ReadFraction: 0.5, Cells: c.Initial.Cells[:1], Gateways: excludeNodes(c.Nodes, replicaNodes...),
	})
	c.Scheduler.RunFor(time.Second)
	beforeWindow := runBaseline(c, 2*time.Second)
	demoteByPacketDelay(c, replicaNodes[1])
	slowWindow := c.RunWindow(2 * time.Second)
	traffic.Stop()
	before := logWindow(t, "before", traffic, beforeWindow)
	slow := logWindow(t, "slow", traffic, slowWindow)
	checkAtMost(t, "the p99 of gets", slow.Reads.P99, before.Reads.P99+slowPacketDelay/4)
}

// The faulty node answers the pings of other regions, but reaches no leader.
func TestOtherRegionsAvoidPairedNodeWithoutRegionalLinks(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 2}, seedCount: 2}, func(s *scenario) {
		replicaNodes := s.ListReplicaNodes(s.cell.ID)
		faulty := replicaNodes[0]
		for _, other := range replicaNodes[1:] {
			s.Network.SetBlocked(faulty.Machine, other.Machine, true)
			s.Network.SetBlocked(other.Machine, faulty.Machine, true)
		}
		s.Scheduler.RunFor(failoverTimeout)
		for _, origin := range excludeNodes(s.Nodes, replicaNodes...) {
			s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), origin)
			for range 3 {
				startedAt := s.Scheduler.GetTime()
				s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), origin))
				duration := s.Scheduler.GetTime() - startedAt
				s.require(duration < 500*time.Millisecond, "a put through %s took %v, expected less than 500ms", origin.Identity.Name, duration)
			}
		}
	})
}

func TestScansAvoidSlowNode(t *testing.T) {
	c := startLimitedCluster(t, 6, 12, newTwoCoreMachine())
	c.StartTraffic(TrafficConfig{}).WriteAllKeys()
	scans := StartGreedyScans(c.Nodes[:5]...)
	countScans := func() int {
		initialCount := scans.CompletedCount
		c.Scheduler.RunFor(time.Second)
		return scans.CompletedCount - initialCount
	}
	beforeCount := countScans()
	demoteByPacketDelay(c, c.Nodes[5])
	slowCount := countScans()
	t.Logf("%d scans/s before, and %d with the slow node", beforeCount, slowCount)
	checkAtMost(t, "the lost fraction of the scan rate", 1-float64(slowCount)/float64(beforeCount+1), 0.1)
}

// One slow link demotes nobody, so only a second replica can shorten the reads that use it.
func TestLateGetsGoToSecondReplica(t *testing.T) {
	t.Parallel()
	const linkDelay = 180 * time.Millisecond
	for _, name := range []string{"local", "forwarded"} {
		t.Run(name, func(t *testing.T) {
			c := startLimitedCluster(t, 6, 6, Hardware{})
			cells := c.Initial.Cells[:1]
			leader := c.FindLeader(cells[0].ID)
			gateways := excludeNodes(c.ListReplicaNodes(cells[0].ID), leader)[:1]
			if name == "forwarded" {
				gateways = excludeNodes(c.Nodes, c.ListReplicaNodes(cells[0].ID)...)[:1]
			}
			traffic := c.StartTraffic(TrafficConfig{Rate: 50, ReadFraction: 1, Cells: cells, Gateways: gateways})
			traffic.WriteAllKeys()
			link := c.Network.GetLink(gateways[0].Machine, leader.Machine)
			link.Latency += linkDelay
			c.Network.SetLink(gateways[0].Machine, leader.Machine, link)
			window := c.RunWindow(4 * time.Second)
			traffic.Stop()
			slow := logWindow(t, "slow link", traffic, window)
			checkAtMost(t, "the p50 of gets", slow.Reads.P50, linkDelay*2/3)
			checkAtMost(t, "the error fraction", slow.GetErrorFraction(), 0)
			checkAtMost(t, "the number of leader changes", slow.TermCount, 0)
		})
	}
}

// The follower acknowledges so late that the leader pauses its appends.
func TestGetsBypassLaggingReplica(t *testing.T) {
	c := startLimitedCluster(t, 3, 1, Hardware{})
	cellID := c.Initial.Cells[0].ID
	leader := c.FindLeader(cellID)
	lagging := excludeNodes(c.Nodes, leader)[0]
	hardware := Hardware{}
	hardware.Disk.SyncLatency = 800 * time.Millisecond
	lagging.SetHardware(hardware)
	writes := c.StartTraffic(TrafficConfig{Rate: 2000, ValueBytes: 8 << 10, Gateways: []*Node{leader}})
	reads := c.StartTraffic(TrafficConfig{Rate: 1000, ReadFraction: 0.9, Gateways: []*Node{lagging}})
	c.Scheduler.RunFor(time.Second)
	window := c.RunWindow(3 * time.Second)
	writes.Stop()
	reads.Stop()
	report := logWindow(t, "lagging", reads, window)
	checkAtMost(t, "the p50 of gets", report.Reads.P50, 5*time.Millisecond)
	checkAtMost(t, "the p99 of gets", report.Reads.P99, 150*time.Millisecond)
}

// Every replica waits for the leader, so a read must not move between them repeatedly.
func TestGetsOfSlowLeaderMoveAtMostOnce(t *testing.T) {
	c := startLimitedCluster(t, 6, 6, Hardware{})
	cells := c.Initial.Cells[:1]
	leader := c.FindLeader(cells[0].ID)
	config := TrafficConfig{Rate: 500, ReadFraction: 1, Cells: cells, Gateways: excludeNodes(c.Nodes, leader)}
	traffic := c.StartTraffic(config)
	c.Scheduler.RunFor(time.Second)
	leader.AddPacketDelay(slowPacketDelay)
	// The window ends before the demotion.
	window := c.RunWindow(2 * time.Second)
	traffic.Stop()
	slow := logWindow(t, "slow leader", traffic, window)
	checkAtMost(t, "the p99 of gets", slow.Reads.P99, slowPacketDelay*5/2)
}

// The rate is above the budget for late gets, so the gateway must avoid the link before a get is late.
func TestGetsAvoidSaturatedLink(t *testing.T) {
	const linkDelay = 120 * time.Millisecond
	c := startLimitedCluster(t, 6, 6, Hardware{})
	cells := c.Initial.Cells[:1]
	leader := c.FindLeader(cells[0].ID)
	gateways := excludeNodes(c.Nodes, c.ListReplicaNodes(cells[0].ID)...)[:1]
	traffic := c.StartTraffic(TrafficConfig{Rate: 2000, ReadFraction: 1, Cells: cells, Gateways: gateways})
	traffic.WriteAllKeys()
	link := c.Network.GetLink(leader.Machine, gateways[0].Machine)
	link.Latency += linkDelay
	c.Network.SetLink(leader.Machine, gateways[0].Machine, link)
	c.Scheduler.RunFor(time.Second)
	window := c.RunWindow(2 * time.Second)
	traffic.Stop()
	slow := logWindow(t, "saturated link", traffic, window)
	checkAtMost(t, "the p99 of gets", slow.Reads.P99, linkDelay/10)
	checkAtMost(t, "the error fraction", slow.GetErrorFraction(), 0)
}

// The results fill the send queue of the leader. Pings have their own connection, and do not show that backlog.
func TestGetsAvoidBackloggedLink(t *testing.T) {
	c := startLimitedCluster(t, 6, 6, Hardware{})
	config := TrafficConfig{Rate: 2000, ReadFraction: 1, ValueBytes: 16 << 10, Cells: c.Initial.Cells[:1]}
	config.Gateways = c.listNodesWithoutReplica(config.Cells[0].ID)[:1]
	traffic := c.StartTraffic(config)
	traffic.WriteAllKeys()
	from, to := c.FindLeader(config.Cells[0].ID).Machine, config.Gateways[0].Machine
	narrow := c.Network.GetLink(from, to)
	narrow.BytesPerSecond = 20 << 20
	c.Network.SetLink(from, to, narrow)
	c.Scheduler.RunFor(2 * time.Second)
	window := c.RunWindow(2 * time.Second)
	traffic.Stop()
	report := logWindow(t, "backlogged link", traffic, window)
	checkAtMost(t, "the p99 of gets", report.Reads.P99, 2*flow.MinLateWriteAge)
	checkAtMost(t, "the error fraction", report.GetErrorFraction(), 0)
}

// The link to one follower carries half of what its only cell writes, so the leader withholds ever more entries.
func TestGetsLeaveFollowerWithWithheldEntries(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name      string
		nodeCount int
	}{{"local", 6}, {"local", 12}, {"forwarded", 6}, {"forwarded", 12}} {
		t.Run(fmt.Sprint(test.name, "_", test.nodeCount), func(t *testing.T) {
			c := startLimitedCluster(t, test.nodeCount, 6, Hardware{})
			cells := c.Initial.Cells[:1]
			leader := c.FindLeader(cells[0].ID)
			follower := excludeNodes(c.ListReplicaNodes(cells[0].ID), leader)[0]
			// This rate is above the budget for late gets.
			config := TrafficConfig{Rate: 20_000, ReadFraction: 1, Cells: cells, Gateways: []*Node{follower}}
			if test.name == "forwarded" {
				config.Rate = 300
				// A leader with delays on half of its links would be demoted.
				config.Gateways = c.listNodesWithoutReplica(cells[0].ID)[:test.nodeCount/4]
				// These gateways avoid their links to the leader.
				for _, gateway := range config.Gateways {
					link := c.Network.GetLink(leader.Machine, gateway.Machine)
					link.Latency += 90 * time.Millisecond
					c.Network.SetLink(leader.Machine, gateway.Machine, link)
				}
			}
			writes := c.StartTraffic(TrafficConfig{Rate: 250, ValueBytes: 4 << 10, Cells: cells, Gateways: []*Node{leader}})
			narrow := c.Network.GetLink(leader.Machine, follower.Machine)
			narrow.BytesPerSecond = 512 << 10
			c.Network.SetLink(leader.Machine, follower.Machine, narrow)
			reads := c.StartTraffic(config)
			c.Scheduler.RunFor(2 * time.Second)
			window := c.RunWindow(3 * time.Second)
			reads.Stop()
			writes.Stop()
			report := logWindow(t, "withheld entries", reads, window)
			checkAtMost(t, "the number of leader changes", report.TermCount, 0)
			checkAtMost(t, "the error fraction", report.GetErrorFraction(), 0)
			checkAtMost(t, "the p99 of gets", report.Reads.P99, 500*time.Millisecond)
		})
	}
}

// While the cell is unavailable, its requests fail on every paired node.
func TestSuccessEndsAvoidanceOfPairedNode(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 2}, seedCount: 2}, func(s *scenario) {
		replicaNodes, key := s.ListReplicaNodes(s.cell.ID), formatKey(s.cell, "key")
		setBlocked := func(left, right int, isBlocked bool) {
			s.Network.SetBlocked(replicaNodes[left].Machine, replicaNodes[right].Machine, isBlocked)
			s.Network.SetBlocked(replicaNodes[right].Machine, replicaNodes[left].Machine, isBlocked)
		}
		setBlocked(0, 1, true)
		setBlocked(0, 2, true)
		setBlocked(1, 2, true)
		s.Scheduler.RunFor(2 * failoverTimeout)
		s.StopLoad()
		setBlocked(1, 2, false)
		s.Scheduler.RunFor(failoverTimeout)
		for _, origin := range excludeNodes(s.Nodes, replicaNodes...) {
			s.waitForPut(failoverTimeout, key, origin)
			startedAt := s.Scheduler.GetTime()
			s.requireAcknowledged(s.putKey(key, origin))
			duration := s.Scheduler.GetTime() - startedAt
			s.require(duration < 500*time.Millisecond, "a put through %s took %v, expected less than 500ms", origin.Identity.Name, duration)
		}
	})
}
