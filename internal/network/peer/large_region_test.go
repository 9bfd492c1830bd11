package peer

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const (
	// Neither of the two regional nodes is a clock peer of the other.
	lowNode, highNode directory.NodeID = 10, 40
	remoteNode        directory.NodeID = regionPingBudget + 2
)

type sentKey struct {
	from, to directory.NodeID
	kind     Kind
}

// largeRegion has the nodes before remoteNode in one region.
type largeRegion struct {
	scheduler  *environment.Scheduler
	network    *environment.Network
	cluster    *directory.Directory
	machines   map[directory.NodeID]*environment.Machine
	endpoints  map[directory.NodeID]*Endpoint
	sentCounts map[sentKey]int
}

type countingNetwork struct {
	transport.Network
	self       directory.NodeID
	sentCounts map[sentKey]int
}

func (n countingNetwork) Send(to directory.NodeID, route transport.Route, header, body []byte) bool {
	n.sentCounts[sentKey{n.self, to, GetKind(header)}]++
	return n.Network.Send(to, route, header, body)
}

func startLargeRegion(cellCount int) *largeRegion {
	scheduler := environment.NewScheduler(1)
	r := &largeRegion{
		scheduler: scheduler, network: environment.NewNetwork(scheduler), sentCounts: map[sentKey]int{},
		cluster:  &directory.Directory{Version: directory.InitialVersion + 1, Cells: make([]directory.Cell, cellCount)},
		machines: map[directory.NodeID]*environment.Machine{}, endpoints: map[directory.NodeID]*Endpoint{},
	}
	for id := directory.NodeID(1); id <= remoteNode; id++ {
		r.cluster.Nodes = append(r.cluster.Nodes, directory.Node{ID: id, PeerAddress: fmt.Sprint(id)})
		r.machines[id] = r.network.AddMachine(fmt.Sprint(id))
	}
	r.cluster.GetNode(remoteNode).Region = "remote"
	r.network.SetLink(r.machines[lowNode], r.machines[remoteNode], environment.Link{Latency: 150 * time.Millisecond})
	for id := directory.NodeID(1); id <= remoteNode; id++ {
		process := r.machines[id].StartProcess()
		r.endpoints[id] = NewEndpoint(Config{
			Self: id, Network: countingNetwork{process.GetNetwork(), id, r.sentCounts},
			Clock: clock.NewCluster(process, 0), Loop: process.NewExecutor("peer", 1),
			Logger: slog.New(slog.DiscardHandler), Starts: AppendStart(nil, 0, 1<<60),
			GetSyncedSequence: func() uint64 { return 0 }, IsStalled: func() bool { return false },
		}, r.cluster)
		r.endpoints[id].Start()
	}
	scheduler.RunFor(time.Second)
	return r
}

// watchPair makes lowNode and highNode ask about each other on every tick, and reports whether both stayed live.
func (r *largeRegion) watchPair(duration time.Duration) bool {
	areLive := true
	for range duration / tickInterval {
		r.scheduler.RunFor(tickInterval)
		areLive = r.endpoints[lowNode].IsLive(highNode) && areLive
		areLive = r.endpoints[highNode].IsLive(lowNode) && areLive
	}
	return areLive
}

func TestPairInLargeRegionSharesFewPings(t *testing.T) {
	r := startLargeRegion(1)
	if !r.watchPair(4 * time.Second) {
		t.Fatal("a healthy node was marked as down")
	}
	pingCount := r.sentCounts[sentKey{lowNode, highNode, kindPing}] + r.sentCounts[sentKey{highNode, lowNode, kindPing}]
	if pingCount > 4*13 {
		t.Errorf("the pair has sent %d pings in 4 s, expected at most 13 a second", pingCount)
	}
	if r.endpoints[20].GetSpeedStatus().RoundTrip == 0 {
		t.Error("the clock peers of a node have too few samples to report its round trip")
	}
}

func TestLargeRegionDetectsEachDirectionOfALink(t *testing.T) {
	r := startLargeRegion(1)
	for round := range 8 {
		r.network.Heal()
		r.watchPair(2*time.Second + time.Duration(round/2)*tickInterval)
		if !r.watchPair(tickInterval) {
			t.Fatalf("round %d: a node is still down after the partition", round)
		}
		pair := []directory.NodeID{lowNode, highNode}
		sender, receiver := pair[round%2], pair[1-round%2]
		r.network.SetBlocked(r.machines[sender], r.machines[receiver], true)
		r.watchPair(regionalSilenceTimeout + 2*tickInterval)
		if r.endpoints[receiver].IsLive(sender) {
			t.Errorf("round %d: node %d has not detected the silence of node %d", round, receiver, sender)
		}
		r.watchPair(2 * tickInterval)
		if r.endpoints[sender].IsLive(receiver) {
			t.Errorf("round %d: node %d has not detected that node %d does not receive", round, sender, receiver)
		}
	}
}

func TestSingleQuestionDetectsSilentPeerInLargeRegion(t *testing.T) {
	r := startLargeRegion(1)
	r.watchPair(time.Second)
	r.scheduler.RunFor(time.Second)
	r.network.Partition(r.machines[highNode])
	r.endpoints[lowNode].IsLive(highNode)
	r.scheduler.RunFor(regionalSilenceTimeout + 2*tickInterval)
	if r.endpoints[lowNode].IsLive(highNode) {
		t.Error("the deferred ping was dropped")
	}
}

func TestLargeRegionPushesNoDirectoryToCurrentPeer(t *testing.T) {
	r := startLargeRegion(1)
	for range 3 {
		r.endpoints[lowNode].IsLive(remoteNode)
		for range watchDuration / time.Second {
			r.cluster = new(*r.cluster)
			r.cluster.Version++
			for id := directory.NodeID(1); id <= remoteNode; id++ {
				r.endpoints[id].SetDirectory(r.cluster)
			}
			r.scheduler.RunFor(1035 * time.Millisecond)
		}
	}
	if pushCount := r.sentCounts[sentKey{lowNode, remoteNode, kindDirectory}]; pushCount > 0 {
		t.Errorf("a peer that always had the current directory has received %d pushes", pushCount)
	}
}

func TestSilentPeerGetsLargeDirectoryRarely(t *testing.T) {
	r := startLargeRegion(2400)
	r.network.SetBlocked(r.machines[highNode], r.machines[lowNode], true)
	r.watchPair(13 * time.Second)
	if pushCount := r.sentCounts[sentKey{lowNode, highNode, kindDirectory}]; pushCount != 1 {
		t.Errorf("the silent peer has received %d pushes in 13 s, expected 1", pushCount)
	}
}
