package root

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const (
	testRetention = 10 * time.Second
	testLatency   = 10 * time.Millisecond
	testTimeout   = 5 * time.Second
)

// testCluster has three root replicas in three regions. It replaces Raft with a
// shared log, and delivers every call twice. Node 1 has the client, and its region
// has cell 2, which holds the keys below "m".
type testCluster struct {
	t         *testing.T
	scheduler *environment.Scheduler
	loop      executor.Loop
	nodes     [4]*testNode // by ID
	leader    directory.NodeID
	entries   [][]byte
	// dropsProposals makes accepted proposals never commit.
	dropsProposals bool
	client         *Client
}

// testNode is the Endpoint, the clock and the Raft group of one node.
type testNode struct {
	*testCluster
	id           directory.NodeID
	machine      multiraft.Machine
	appliedCount int
	// An isolated node reaches only itself; a removed one receives no entries.
	isIsolated, isRemoved, isAdmitted bool
	receiveMessage                    func(directory.NodeID, []byte)
	receiveCall                       func(directory.NodeID, []byte, func([]byte, error))
}

func startCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, scheduler: environment.NewScheduler(1), leader: 3}
	process := environment.NewNetwork(c.scheduler).AddMachine("machine").StartProcess()
	c.loop = process.NewLoop("loop")
	membership := directory.Membership{Generation: 1, Voters: []directory.ReplicaID{1, 2, 3}}
	cluster := &directory.Directory{
		ClusterID: "test", Version: directory.InitialVersion, Root: membership, Retention: testRetention,
		Nodes: []directory.Node{{ID: 1, Region: "a"}, {ID: 2, Region: "b"}, {ID: 3, Region: "c"}},
		Cells: []directory.Cell{
			{ID: 2, Region: "a", Range: keyspace.Range{End: []byte("m")}, Membership: membership},
			{ID: 3, Region: "b", Range: keyspace.Range{Start: []byte("m")}, Membership: membership},
		},
	}
	for _, described := range cluster.Nodes {
		node := &testNode{testCluster: c, id: described.ID, isAdmitted: true}
		service := NewService(Config{
			Endpoint: node, Clock: node, FlushWorkers: c.loop, ReadWorkers: c.loop, Logger: slog.New(slog.DiscardHandler), SegmentCutCount: 4,
		})
		store, err := checkpoint.Create(process.GetFileSystem(), "/"+described.Region, checkpoint.Manifest{State: NewInitialState(cluster)})
		if err == nil {
			node.machine, err = loadMachine(service, node, store)
		}
		if c.nodes[node.id] = node; err != nil {
			t.Fatal(err)
		}
		node.machine.Start()
		executor.Repeat(c.loop, 50*time.Millisecond, node.machine.Tick)
		executor.Repeat(c.loop, time.Second, func() {
			node.machine.Checkpoint(checkpoint.Metadata{}, func(err error) { assertEqual(t, "checkpoint error", err, nil) })
		})
	}
	c.client = NewClient(ClientConfig{
		Endpoint: c.nodes[1], Clock: c.nodes[1], Loop: c.loop, Random: c.scheduler.NewRandom(),
		GetDirectory: func() *directory.Directory { return cluster },
	})
	c.scheduler.RunFor(100 * time.Millisecond)
	return c
}

func (c *testCluster) getTime() int64 {
	return environment.InitialWallTime + c.scheduler.GetTime().Microseconds()
}

// reportPosition sends a summary to node 2, which relays it, and runs for 100 ms.
func (c *testCluster) reportPosition(position int64) {
	c.nodes[2].receiveMessage(2, cut.EncodeMessage(cut.Stream{Origin: 2}, []cut.Report{{Cell: 2, Position: position}, {Cell: 3, Position: position / 2}}))
	c.scheduler.RunFor(100 * time.Millisecond)
}

func (c *testCluster) setLeader(leader directory.NodeID) {
	c.leader = leader
	for _, node := range c.nodes[1:] {
		node.machine.HandleLeadershipChange()
	}
}

func (n *testNode) GetElapsed() time.Duration                      { return n.scheduler.GetTime() }
func (n *testNode) GetClusterTime() (int64, bool)                  { return n.getTime(), true }
func (n *testNode) GetNodeID() directory.NodeID                    { return n.id }
func (n *testNode) GetRoundTrip(id directory.NodeID) time.Duration { return time.Duration(id) }
func (n *testNode) GetLoop() executor.Loop                         { return n.loop }
func (n *testNode) GetLeader() directory.NodeID                    { return n.leader }
func (n *testNode) IsLeader() bool                                 { return n.leader == n.id }
func (n *testNode) IsAdmitted() bool                               { return n.isAdmitted }
func (*testNode) IsAwaitingRepair() bool                           { return false }
func (n *testNode) ReportCorruption(err error)                     { n.t.Fatal(err) }
func (n *testNode) YieldLeadership(cause error)                    { n.t.Fatal(cause) }
func (*testNode) ListUncommitted() [][]byte                        { return nil }
func (n *testNode) RequestFlush()                                  { n.loop.Post(n.machine.Flush) }

func (n *testNode) GetMembership() directory.Membership {
	return directory.Membership{Voters: []directory.ReplicaID{1, 2, 3}}
}

func (n *testNode) IsLive(id directory.NodeID) bool {
	return id == n.id || !n.isIsolated && !n.nodes[id].isIsolated
}

func (n *testNode) Subscribe(kind peer.Kind, handler func(directory.NodeID, []byte)) {
	if kind == peer.KindRegionSummary {
		n.receiveMessage = handler
	}
}

func (n *testNode) Serve(_ peer.Method, handler func(directory.NodeID, []byte, func([]byte, error))) {
	n.receiveCall = handler
}

func (n *testNode) deliverMessage(to directory.NodeID, delay time.Duration, task func()) {
	n.loop.PostAfter(delay, func() {
		if n.IsLive(to) {
			task()
		}
	})
}

func (n *testNode) Send(to directory.NodeID, kind peer.Kind, payload []byte) bool {
	if kind != peer.KindRegionSummary {
		return true
	}
	payload = slices.Clone(payload)
	n.deliverMessage(to, testLatency, func() { n.nodes[to].receiveMessage(n.id, payload) })
	return true
}

func (n *testNode) Call(to directory.NodeID, _ peer.Method, request []byte, timeout time.Duration, done func([]byte, error)) {
	isDone := false
	finish := func(response []byte, err error) {
		if !isDone {
			isDone = true
			done(response, err)
		}
	}
	n.loop.PostAfter(timeout, func() { finish(nil, peer.ErrNoResponse) })
	for _, delay := range []time.Duration{testLatency, 50 * testLatency} {
		n.deliverMessage(to, delay, func() {
			n.nodes[to].receiveCall(n.id, request, func(response []byte, err error) {
				n.deliverMessage(to, testLatency, func() { finish(response, err) })
			})
		})
	}
}

func (n *testNode) Propose(data []byte) error {
	if !n.IsLeader() {
		return multiraft.ErrNotLeader
	}
	if !n.dropsProposals {
		n.entries = append(n.entries, slices.Clone(data))
		for _, replica := range n.nodes[1:] {
			n.loop.PostAfter(testLatency, func() { replica.applyEntries() })
		}
	}
	return nil
}

// applyEntries returns false if the node receives no entries.
func (n *testNode) applyEntries() bool {
	if n.leader == 0 || n.isRemoved || !n.IsLive(n.leader) {
		return false
	}
	for ; n.appliedCount < len(n.entries); n.appliedCount++ {
		assertEqual(n.t, "Apply error", n.machine.Apply(n.entries[n.appliedCount]), nil)
	}
	return true
}

func (n *testNode) ConfirmRead(done func(error)) {
	n.loop.PostAfter(testLatency, func() {
		if n.applyEntries() {
			done(nil)
		} else {
			done(multiraft.ErrUnavailable)
		}
	})
}
