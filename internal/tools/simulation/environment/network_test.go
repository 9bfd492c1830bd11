package environment

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/executor"
)

// cluster has three nodes, each of which records the calls of its handler.
type cluster struct {
	scheduler *Scheduler
	network   *Network
	nodes     []directory.Node
	machines  map[directory.NodeID]*Machine
	processes map[directory.NodeID]*Process
	events    []string
}

type recorder struct {
	cluster *cluster
	self    directory.NodeID
}

func (r recorder) HandleMessage(from directory.NodeID, message []byte, _ executor.Loop) {
	r.cluster.events = append(r.cluster.events, fmt.Sprintf("%d>%d:%s", from, r.self, message))
	clear(message)
}

func (recorder) HandleChannelFailure(directory.NodeID, transport.Channel, bool) {}

func (r recorder) HandleDisconnect(peer directory.NodeID) {
	r.HandleMessage(peer, []byte("disconnect"), nil)
}

func startCluster(seed uint64) *cluster {
	c := &cluster{scheduler: NewScheduler(seed), machines: map[directory.NodeID]*Machine{}, processes: map[directory.NodeID]*Process{}}
	c.network = NewNetwork(c.scheduler)
	for id := directory.NodeID(1); id <= 3; id++ {
		c.machines[id] = c.network.AddMachine(fmt.Sprint("node-", id))
		c.nodes = append(c.nodes, directory.Node{ID: id, PeerAddress: c.machines[id].GetAddress()})
	}
	for _, node := range c.nodes {
		c.startNode(node.ID, "cluster", node.ID)
	}
	return c
}

// startConnectedCluster returns a cluster whose nodes have opened their liveness connections.
func startConnectedCluster() *cluster {
	c := startCluster(1)
	c.sendMessage(1, 2, "connect")
	c.sendMessage(2, 3, "connect")
	c.sendMessage(3, 1, "connect")
	c.scheduler.RunFor(time.Second)
	c.events = nil
	return c
}

// startNode starts a process with the given identity on the machine of node id.
func (c *cluster) startNode(id directory.NodeID, clusterID string, self directory.NodeID) {
	c.processes[id] = c.machines[id].StartProcess()
	c.processes[id].GetNetwork().SetNodes(c.nodes)
	c.processes[id].GetNetwork().Start(transport.Local{ClusterID: clusterID, ID: self}, recorder{c, self})
}

func (c *cluster) sendMessage(from, to directory.NodeID, text string) bool {
	return c.processes[from].GetNetwork().Send(to, transport.Route{Lane: transport.LaneLiveness}, []byte(text[:1]), []byte(text[1:]))
}

// requireEvents runs for a second and compares the new events, in sorted order. A repeated event has its count
// after "*". Each failed dial is a disconnect, and the wait between dials doubles from 5 to 80 ms.
func (c *cluster) requireEvents(t *testing.T, expected string) {
	t.Helper()
	c.scheduler.RunFor(time.Second)
	slices.Sort(c.events)
	counts := map[string]int{}
	for _, event := range c.events {
		counts[event]++
	}
	events := slices.Compact(c.events)
	for index, event := range events {
		if counts[event] > 1 {
			events[index] = fmt.Sprint(event, "*", counts[event])
		}
	}
	requireEqual(t, "list of events", strings.Join(events, " "), expected)
	c.events = nil
}

func (c *cluster) sendSequence(link Link) {
	c.network.SetLink(c.machines[1], c.machines[2], link)
	for index := range 1000 {
		c.sendMessage(1, 2, fmt.Sprintf("%04d", index))
	}
	c.scheduler.RunFor(time.Second)
}

func TestLinkConditions(t *testing.T) {
	for _, test := range []struct {
		link               Link
		minCount, maxCount int
		isOrdered          bool
	}{
		{Link{Jitter: time.Millisecond}, 1000, 1000, true},
		{Link{Latency: 2 * time.Second}, 0, 0, true},
		{Link{LossProbability: 0.3}, 600, 800, true},
		{Link{DuplicateProbability: 1}, 2000, 2000, true},
		{Link{ReorderProbability: 0.1, ReorderDelay: time.Millisecond}, 1000, 1000, false},
	} {
		c := startCluster(1)
		c.sendSequence(test.link)
		if count := len(c.events); count < test.minCount || count > test.maxCount || slices.IsSorted(c.events) != test.isOrdered {
			t.Errorf("%+v: %d messages, ordered %v", test, count, slices.IsSorted(c.events))
		}
	}
}

func TestTraceHashDependsOnlyOnSeed(t *testing.T) {
	getHash := func(seed uint64) uint64 {
		c := startCluster(seed)
		c.sendSequence(Link{Jitter: time.Millisecond, LossProbability: 0.1, DuplicateProbability: 0.1})
		return c.scheduler.GetTraceHash()
	}
	requireEqual(t, "hash of the second run", getHash(1), getHash(1))
	requireEqual(t, "equality of the hashes of two seeds", getHash(1) == getHash(2), false)
}

func TestPartitions(t *testing.T) {
	c := startCluster(1)
	sendAll := func() {
		c.sendMessage(1, 2, "a")
		c.sendMessage(2, 1, "b")
		c.sendMessage(2, 3, "c")
	}
	sendAll()
	c.network.SetBlocked(c.machines[1], c.machines[2], true)
	c.requireEvents(t, "2>1:b 2>3:c")
	c.network.Partition(c.machines[1])
	sendAll()
	c.requireEvents(t, "2>3:c")
	c.network.Heal()
	sendAll()
	c.requireEvents(t, "1>2:a 2>1:b 2>3:c")
}

func TestKillDisconnectsAndPowerLossIsSilent(t *testing.T) {
	c := startConnectedCluster()
	c.processes[2].Kill()
	c.requireEvents(t, "2>1:disconnect*17 2>3:disconnect")
	c.sendMessage(1, 2, "a")
	requireEqual(t, "result of a second Send", c.sendMessage(1, 2, "a"), false)
	c.requireEvents(t, "2>1:disconnect*12")
	// The dials end after 25 attempts without a Send.
	c.requireEvents(t, "2>1:disconnect*13")
	c.requireEvents(t, "")
	c.processes[3].PowerLoss()
	c.sendMessage(1, 3, "a")
	c.requireEvents(t, "")
	requireEqual(t, "result of Send to an unknown node", c.sendMessage(1, 4, "a"), false)
}

func TestMessageReachesOnlyItsIncarnationAndIdentity(t *testing.T) {
	c := startConnectedCluster()
	c.network.SetDefaultLink(Link{Latency: time.Millisecond, DuplicateProbability: 1})
	c.sendMessage(1, 2, "old")
	c.processes[2].PowerLoss()
	c.startNode(2, "cluster", 2)
	c.requireEvents(t, "2>1:disconnect")
	c.sendMessage(1, 2, "new")
	c.requireEvents(t, "1>2:new*2")

	c.processes[2].PowerLoss()
	c.startNode(2, "cluster", 4)
	c.processes[3].PowerLoss()
	c.startNode(3, "other", 3)
	c.sendMessage(1, 2, "a")
	c.sendMessage(1, 3, "a")
	c.requireEvents(t, "2>1:disconnect*16 3>1:disconnect*17")
}

func TestPausedProcessReceivesMessagesAfterResume(t *testing.T) {
	c := startCluster(1)
	c.processes[2].Pause()
	c.sendMessage(1, 2, "a")
	c.requireEvents(t, "")
	c.processes[2].Resume()
	c.requireEvents(t, "1>2:a")
}

func TestArmedCrashDropsRestOfTask(t *testing.T) {
	for kind, expected := range map[CrashKind]string{CrashKill: "1>2:before 1>2:disconnect 1>3:disconnect*17", CrashPowerLoss: "1>2:before"} {
		c := startConnectedCluster()
		loop, network := c.processes[1].livenessLoop, c.processes[1].GetNetwork()
		writeMessage := func(text string) {
			network.Send(2, transport.Route{Lane: transport.LaneLiveness, Caller: loop}, nil, []byte(text))
			network.Flush(loop)
		}
		c.machines[1].GetDisk().ArmCrash(1, kind)
		loop.Post(func() {
			writeMessage("before")
			requireError(t, c.processes[1].GetFileSystem().MkdirAll("d", 0o700), ErrCrashed)
			writeMessage("after")
			loop.Post(func() { t.Error("a task runs after the crash") })
		})
		c.requireEvents(t, expected)
		requireEqual(t, "running process", c.machines[1].GetProcess(), nil)
	}
}
