package aggregator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// Nodes 1 and 2 are remote root replicas, and node 2 is nearer. The others form one region,
// whose root replica is node 3. Node i leads the cell with ID i.
const (
	farRoot   = 1
	nearRoot  = 2
	localRoot = 3
	// In a region of three nodes:
	primaryNode = 4
	standbyNode = 5

	idleRoundCount = (idleRefreshCount + 1) * refreshRoundCount
)

type testCluster struct {
	t         *testing.T
	scheduler *environment.Scheduler
	cluster   *directory.Directory
	nodes     []testNode // by ID
	isLossy   bool
	// clockSkew separates the clocks of consecutive nodes, which are then not valid.
	clockSkew time.Duration
	// lostStreams have lost a message since their destination last got a cell list.
	lostStreams                map[streamLink]bool
	leader                     directory.NodeID
	position, notifiedPosition int64
}

type streamLink struct {
	stream cut.Stream
	to     directory.NodeID
}

type testNode struct {
	aggregator *Aggregator
	handler    func(directory.NodeID, []byte)
	// A silent node loses all messages, but its peers consider it live.
	isDown, isSilent bool
	notify           func()
	// summaries merges what a root replica has received.
	summaries     cut.ReportTable
	decoder       cut.MessageDecoder
	receivedCount int
	// These count the summaries that the node has sent in each tree.
	primaryCount, standbyCount int
}

type testEndpoint struct {
	*testCluster
	id directory.NodeID
}

func (e testEndpoint) GetNodeID() directory.NodeID       { return e.id }
func (e testEndpoint) IsLive(node directory.NodeID) bool { return !e.nodes[node].isDown }
func (e testEndpoint) GetRoundTrip(node directory.NodeID) time.Duration {
	return time.Duration(9 - node)
}
func (e testEndpoint) GetElapsed() time.Duration { return e.scheduler.GetTime() }

func (e testEndpoint) GetClusterTime() (int64, bool) {
	offset := e.clockSkew * time.Duration(e.id)
	return environment.InitialWallTime + (e.GetElapsed() + offset).Microseconds(), offset == 0
}

func (e testEndpoint) Subscribe(_ peer.Kind, handler func(directory.NodeID, []byte)) {
	e.nodes[e.id].handler = handler
}

func (e testEndpoint) Send(to directory.NodeID, kind peer.Kind, payload []byte) bool {
	sender, receiver := &e.nodes[e.id], &e.nodes[to]
	header, err := cut.DecodeHeader(payload)
	if err != nil || header.Origin != e.id {
		e.t.Fatalf("a message of node %d has header %+v and error %v", e.id, header, err)
	}
	link := streamLink{stream: header.Stream, to: to}
	if e.isLossy || sender.isDown || sender.isSilent || receiver.isDown || receiver.isSilent {
		e.lostStreams[link] = true
		return true
	}
	if header.HasCellList {
		delete(e.lostStreams, link)
	}
	if receiver.receivedCount++; kind == peer.KindNodeReport {
		receiver.handler(e.id, payload)
		return true
	}
	_, reports, err := receiver.decoder.Decode(payload)
	if err != nil && (!errors.Is(err, cut.ErrUnknownCellList) || !e.lostStreams[link]) {
		e.t.Fatalf("node %d cannot decode a summary of node %d: %v", to, e.id, err)
	}
	receiver.summaries.Merge(reports)
	if header.IsStandby {
		sender.standbyCount++
	} else {
		sender.primaryCount++
	}
	return true
}

func startCluster(t *testing.T, regionNodeCount int) *testCluster {
	c := &testCluster{t: t, scheduler: environment.NewScheduler(1), leader: farRoot, position: 1, nodes: make([]testNode, localRoot+regionNodeCount)}
	c.lostStreams = make(map[streamLink]bool)
	c.cluster = &directory.Directory{Root: directory.Membership{Voters: []directory.ReplicaID{farRoot, nearRoot, localRoot}}}
	for index, region := range append([]string{"far", "near"}, slices.Repeat([]string{"home"}, regionNodeCount)...) {
		c.cluster.Nodes = append(c.cluster.Nodes, directory.Node{ID: directory.NodeID(index + 1), Region: region, Zone: fmt.Sprint(index % 3)})
	}
	process := environment.NewNetwork(c.scheduler).AddMachine("machine").StartProcess()
	for id := directory.NodeID(localRoot); int(id) < len(c.nodes); id++ {
		endpoint := testEndpoint{testCluster: c, id: id}
		c.nodes[id].aggregator = Start(Config{
			CoreCount: 4,
			Endpoint:  endpoint, Clock: endpoint, Loop: process.NewExecutor("loop", 1),
			GetDirectory: func() *directory.Directory { return c.cluster },
			AppendReports: func(reports []cut.Report) []cut.Report {
				return append(reports, cut.Report{Cell: directory.GroupID(id), Position: c.position})
			},
			NotifyOfPosition: func(notify func()) { c.nodes[id].notify = notify },
			GetRootLeader:    func() directory.NodeID { return c.leader },
		})
	}
	c.runRounds(refreshRoundCount + 2)
	return c
}

func (c *testCluster) runRounds(roundCount int) {
	for id := range c.nodes {
		if node := &c.nodes[id]; node.notify != nil && c.position != c.notifiedPosition {
			node.notify()
			node.notify = nil
		}
	}
	c.notifiedPosition = c.position
	c.scheduler.RunFor(time.Duration(roundCount) * defaultInterval)
}

func (c *testCluster) resetCounts() {
	for id := range c.nodes {
		c.nodes[id].primaryCount, c.nodes[id].standbyCount, c.nodes[id].receivedCount = 0, 0, 0
	}
}

// assertDelivery checks that within roundCount intervals root has the current position
// of each node that can send, one report for each other node, and nothing else.
func (c *testCluster) assertDelivery(root directory.NodeID, roundCount int) {
	c.t.Helper()
	c.runRounds(roundCount)
	reports := c.nodes[root].summaries.FinishRound(nil, 0)
	if len(reports) != len(c.nodes)-localRoot {
		c.t.Fatalf("node %d has reports %v, expected %d", root, reports, len(c.nodes)-localRoot)
	}
	for index, report := range reports {
		id := localRoot + index
		expected := cut.Report{Cell: directory.GroupID(id), Position: c.position}
		if c.nodes[id].isDown || c.nodes[id].isSilent {
			expected.Position = min(report.Position, c.position-1)
		}
		if report != expected {
			c.t.Fatalf("node %d has report %v, expected %v", root, report, expected)
		}
	}
}

// assertSummaryCounts checks the summaries of a region of three nodes since resetCounts.
func (c *testCluster) assertSummaryCounts(maxPrimaryCount, maxStandbyCount int) {
	c.t.Helper()
	limits := map[int][2]int{primaryNode: {maxPrimaryCount, 0}, standbyNode: {0, maxStandbyCount}}
	for id, node := range c.nodes {
		if node.primaryCount > limits[id][0] || node.standbyCount > limits[id][1] {
			c.t.Fatalf("node %d sent %d primary and %d standby summaries, expected at most %v", id, node.primaryCount, node.standbyCount, limits[id])
		}
	}
}

func TestEachChangeArrivesInTwoIntervalsWithOneSummaryPerInterval(t *testing.T) {
	const roundCount = 10 * refreshRoundCount
	for clockSkew := time.Duration(0); clockSkew < defaultInterval; clockSkew += 700 * time.Microsecond {
		c := startCluster(t, 3)
		c.clockSkew = clockSkew
		c.runRounds(refreshRoundCount)
		c.resetCounts()
		for range roundCount / 2 {
			c.position++
			c.assertDelivery(farRoot, 2)
		}
		c.assertSummaryCounts(roundCount+roundCount/refreshRoundCount, roundCount/standbyRoundCount+roundCount/refreshRoundCount)
	}
}

func TestMessageRatesAreBoundedAtAnyRegionSize(t *testing.T) {
	const roundCount = int(time.Second / defaultInterval)
	for _, nodeCount := range []int{3, 16, 17, 160, 300} {
		c := startCluster(t, nodeCount)
		c.resetCounts()
		for range roundCount {
			c.position++
			c.runRounds(1)
		}
		summaryCount := 0
		for id, node := range c.nodes {
			if summaryCount += node.primaryCount + node.standbyCount; node.receivedCount > 4000 || id == localRoot && node.receivedCount > 60 {
				t.Fatalf("node %d of %d received %d messages in a second", id, nodeCount, node.receivedCount)
			}
		}
		if summaryCount > 262 {
			t.Fatalf("a region of %d nodes sent %d summaries in a second", nodeCount, summaryCount)
		}
		// A late timer costs an interval at each level.
		c.assertDelivery(farRoot, 1+len(planTree(c.cluster, localRoot, defaultFanIn)))
	}
}

func TestIdleRegionSendsFewSummaries(t *testing.T) {
	c := startCluster(t, 3)
	c.runRounds(fullRateRefreshCount * refreshRoundCount)
	c.resetCounts()
	c.runRounds(10 * refreshRoundCount)
	c.assertSummaryCounts(4, 4)
}

func TestIdleRegionRepairsLongLoss(t *testing.T) {
	for lostRoundCount := refreshRoundCount; lostRoundCount < 2*idleRoundCount; lostRoundCount += 7 {
		c := startCluster(t, 3)
		c.position, c.isLossy = 2, true
		c.runRounds(lostRoundCount)
		c.isLossy = false
		c.assertDelivery(farRoot, quietRefreshStride*refreshRoundCount+2)
	}
}

func TestIdleRegionReachesReturningLeaderWithinOneRefresh(t *testing.T) {
	c := startCluster(t, 3)
	c.position, c.nodes[farRoot].isDown = 2, true
	c.runRounds(idleRoundCount)
	c.nodes[farRoot].isDown = false
	c.assertDelivery(farRoot, refreshRoundCount+1)
}

func TestLossIsRepaired(t *testing.T) {
	c := startCluster(t, 3)
	for _, loss := range []struct{ lostRoundCount, repairRoundCount int }{{sendCount - 1, 2}, {10, refreshRoundCount + 1}} {
		c.position, c.isLossy = c.position+1, true
		c.runRounds(loss.lostRoundCount)
		c.isLossy = false
		c.assertDelivery(farRoot, loss.repairRoundCount)
	}
}

func TestNextCandidateReplacesAggregatorUntilItReturns(t *testing.T) {
	c := startCluster(t, 3)
	c.position, c.nodes[primaryNode].isDown = 2, true
	c.assertDelivery(farRoot, 2)

	c.position, c.nodes[primaryNode].isDown = 3, false
	c.assertDelivery(farRoot, 2)
	c.runRounds(idleRoundCount)
	c.resetCounts()
	for range idleRoundCount {
		c.position++
		c.runRounds(1)
	}
	c.assertSummaryCounts(idleRoundCount+idleRoundCount/refreshRoundCount, idleRoundCount/standbyRoundCount+idleRoundCount/refreshRoundCount)
}

func TestRefreshesReachEveryRootReplicaWithoutKnownLeader(t *testing.T) {
	c := startCluster(t, 3)
	c.position, c.leader, c.nodes[localRoot].isDown = 2, 0, true
	c.assertDelivery(nearRoot, 2)
	c.assertDelivery(farRoot, 3*refreshRoundCount)
}

func TestStandbyTreeCoversUndetectedFailureOfAnyNode(t *testing.T) {
	c := startCluster(t, 40)
	for id := localRoot + 1; id < len(c.nodes); id++ {
		c.position, c.nodes[id].isSilent = c.position+1, true
		c.runRounds(standbyRoundCount + 1)
		// Either tree may be the intact one, for each node.
		c.nodes[farRoot].summaries.Merge(c.nodes[localRoot].summaries.FinishRound(nil, 0))
		c.assertDelivery(farRoot, 0)
		c.nodes[id].isSilent = false
		c.runRounds(refreshRoundCount)
	}
}

func TestSummaryUsesRelayWithoutReachableLeader(t *testing.T) {
	c := startCluster(t, 3)
	c.position, c.nodes[farRoot].isDown = 2, true
	c.assertDelivery(localRoot, 2)
	c.position, c.nodes[localRoot].isDown = 3, true
	c.assertDelivery(nearRoot, 2)
	c.position, c.nodes[farRoot].isDown, c.leader = 4, false, 0
	c.assertDelivery(nearRoot, 2)
	c.runRounds(2 * sendCount)
	c.leader = farRoot
	c.nodes[primaryNode].aggregator.HandleRootLeaderChange()
	c.assertDelivery(farRoot, 1)
}

func TestRoundedPositionIsTrueAndAtMostTwoRoundsOld(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var subject rounder
	var exact [3][8]int64 // by age and cell
	var reported [8]int64
	roundedCount := 0
	for round := range 20_000 {
		exact[2], exact[1] = exact[1], exact[0]
		var reports []cut.Report
		for cell := range reported {
			// The cells range from idle to busy, and some have a revision that is ahead of the clock.
			if random.IntN(len(reported)-1) < cell {
				exact[0][cell] = max(exact[0][cell]+1, int64(round)*5000-random.Int64N(9000)+int64(random.IntN(500)/499)*400_000)
			}
			reports = append(reports, cut.Report{Cell: directory.GroupID(cell + 1), Position: exact[0][cell]})
		}
		subject.roundReports(reports, defaultInterval)
		for cell, report := range reports {
			reported[cell] = max(reported[cell], report.Position)
			if isQuiet := exact[0][cell] == exact[1][cell]; reported[cell] > exact[0][cell] || reported[cell] < exact[2][cell] || isQuiet && reported[cell] != exact[0][cell] {
				t.Fatalf("round %d: cell %d is reported at %d; its last positions are %v", round, cell, reported[cell], []int64{exact[0][cell], exact[1][cell], exact[2][cell]})
			}
			if report.Position < exact[0][cell] {
				roundedCount++
			}
		}
	}
	if roundedCount < 10_000 {
		t.Fatalf("only %d reports were rounded", roundedCount)
	}
}
