package aggregator

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/cut"
	"github.com/muralto/cutline/internal/directory"
	"github.com/muralto/cutline/internal/peer"
	"github.com/muralto/cutline/internal/simulation/environment"
)

// Nodes 1 to 3 form one region, and node 2 has its root replica. Nodes 4 and 5 are
// remote root replicas; node 4 is nearer. Node i leads the cell with ID i.
const (
	regionNodeCount = 3
	localRoot       = 2
	nearRoot        = 4
	farRoot         = 5
)

type testCluster struct {
	t         *testing.T
	scheduler *environment.Scheduler
	handlers  [farRoot + 1]func(directory.NodeID, []byte)
	isDown    [farRoot + 1]bool
	isLossy   bool
	leader    directory.NodeID
	position  int64
	// summaries merges the summaries that each root replica has received.
	summaries     [farRoot + 1]cut.ReportTable
	summaryCounts [farRoot + 1]int // by sender
}

type testEndpoint struct {
	*testCluster
	id directory.NodeID
}

func (e testEndpoint) GetNodeID() directory.NodeID                      { return e.id }
func (e testEndpoint) IsLive(node directory.NodeID) bool                { return !e.isDown[node] }
func (e testEndpoint) GetRoundTrip(node directory.NodeID) time.Duration { return time.Duration(node) }
func (e testEndpoint) GetElapsed() time.Duration                        { return e.scheduler.GetTime() }
func (e testEndpoint) GetClusterTime() (int64, bool)                    { return 0, false }

func (e testEndpoint) Subscribe(_ peer.Kind, handler func(directory.NodeID, []byte)) {
	e.handlers[e.id] = handler
}

func (e testEndpoint) Send(to directory.NodeID, kind peer.Kind, payload []byte) bool {
	switch {
	case e.isLossy || e.isDown[to] || e.isDown[e.id]:
	case kind == peer.KindNodeReport:
		e.handlers[to](e.id, payload)
	default:
		_, reports, err := cut.DecodeMessage(payload, nil)
		if err != nil {
			e.t.Fatal(err)
		}
		e.summaries[to].Merge(reports)
		e.summaryCounts[e.id]++
	}
	return true
}

func startCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, scheduler: environment.NewScheduler(1), leader: farRoot, position: 1}
	cluster := &directory.Directory{Root: directory.Membership{Voters: []directory.ReplicaID{farRoot, nearRoot, localRoot}}}
	for index, region := range []string{"home", "home", "home", "near", "far"} {
		cluster.Nodes = append(cluster.Nodes, directory.Node{ID: directory.NodeID(index + 1), Region: region})
	}
	process := environment.NewNetwork(c.scheduler).AddMachine("machine").StartProcess()
	for id := directory.NodeID(1); id <= regionNodeCount; id++ {
		endpoint := testEndpoint{testCluster: c, id: id}
		Start(Config{
			Endpoint: endpoint, Clock: endpoint, Loop: process.NewExecutor("loop", 1),
			GetDirectory: func() *directory.Directory { return cluster },
			AppendReports: func(reports []cut.Report) []cut.Report {
				return append(reports, cut.Report{Cell: directory.GroupID(id), Position: c.position})
			},
			GetRootLeader: func() directory.NodeID {
				if id == localRoot {
					return c.leader
				}
				return 0
			},
		})
	}
	c.runRounds(refreshRoundCount + 2)
	return c
}

func (c *testCluster) runRounds(roundCount int) {
	c.scheduler.RunFor(time.Duration(roundCount) * defaultInterval)
}

// assertDelivery checks that within roundCount intervals root has the current position
// of each node that is up.
func (c *testCluster) assertDelivery(root directory.NodeID, roundCount int) {
	c.t.Helper()
	c.runRounds(roundCount)
	reports := c.summaries[root].FinishRound(nil, 0)
	for index := range regionNodeCount {
		if !c.isDown[index+1] && (len(reports) != regionNodeCount || reports[index].Position != c.position) {
			c.t.Fatalf("node %d has reports %v, expected position %d", root, reports, c.position)
		}
	}
}

func TestRegionSendsOneSummaryPerIntervalAndFewWhenIdle(t *testing.T) {
	c := startCluster(t)
	const roundCount = 10 * refreshRoundCount
	c.summaryCounts = [farRoot + 1]int{}
	for range roundCount / 2 {
		c.position++
		c.assertDelivery(farRoot, 2)
	}
	if counts := c.summaryCounts; counts[1]+counts[3] != 0 || counts[localRoot] > roundCount+10 {
		t.Fatalf("summary counts by node are %v after %d busy intervals", counts, roundCount)
	}
	c.runRounds(sendCount)
	c.summaryCounts[localRoot] = 0
	if c.runRounds(roundCount); c.summaryCounts[localRoot] > 20 {
		t.Fatalf("%d summaries were sent in %d idle intervals", c.summaryCounts[localRoot], roundCount)
	}
}

func TestLossIsRepaired(t *testing.T) {
	c := startCluster(t)
	for _, loss := range []struct{ lostRoundCount, repairRoundCount int }{{sendCount - 1, 2}, {10, refreshRoundCount + 1}} {
		c.position, c.isLossy = c.position+1, true
		c.runRounds(loss.lostRoundCount)
		c.isLossy = false
		c.assertDelivery(farRoot, loss.repairRoundCount)
	}
}

func TestStandbyReplacesAggregatorUntilItReturns(t *testing.T) {
	c := startCluster(t)
	c.position, c.isDown[localRoot] = 2, true
	c.assertDelivery(nearRoot, 2)
	c.assertDelivery(farRoot, 3*refreshRoundCount)

	c.position, c.isDown[localRoot] = 3, false
	c.assertDelivery(farRoot, 2)
	c.runRounds(idleRoundCount)
	c.summaryCounts[1] = 0
	if c.runRounds(idleRoundCount); c.summaryCounts[1] != 0 {
		t.Fatalf("the standby sent %d summaries, expected none", c.summaryCounts[1])
	}
}

func TestSummaryUsesRelayWithoutReachableLeader(t *testing.T) {
	c := startCluster(t)
	c.position, c.isDown[farRoot] = 2, true
	c.assertDelivery(nearRoot, 2)
	c.position, c.isDown[farRoot], c.leader = 3, false, 0
	c.assertDelivery(nearRoot, 2)
	c.runRounds(2 * sendCount)
	c.leader = farRoot
	c.assertDelivery(farRoot, 1)
}
