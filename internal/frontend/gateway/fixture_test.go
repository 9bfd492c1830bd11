package gateway

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
	"github.com/muralto/cutline/internal/tools/simulation/peertest"
)

const (
	unavailable = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
	unknown     = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	overloaded  = cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED
	testStartID = peertest.StartID
	// deliveryTime exceeds the time that a message and its reply take.
	deliveryTime = 10 * time.Millisecond
)

// fixture is a gateway on node 1, and scripted peers. The only cell has its first replica on node 2.
type fixture struct {
	*Gateway
	front     *FrontEnd
	scheduler *environment.Scheduler
	network   refusingNetwork
	peers     []*peer.Endpoint
	// answer returns the result of an attempt on a peer, or nil for no reply.
	answer     func(attemptIndex int) *cutlinev1.Result
	leaderHint directory.NodeID
	lastTarget directory.NodeID
	// attempts are the operations that peers have received, and requestIDs their IDs.
	attempts   []*cutlinev1.Operation
	requestIDs []uint64
	// results are those for the clients of node 1, and replies those for its peers.
	results, replies []*cutlinev1.Result
}

// refusingNetwork refuses to send the next refusalCount messages with forwarded requests.
type refusingNetwork struct {
	transport.Network
	refusalCount int
}

func (n *refusingNetwork) Send(to directory.NodeID, route transport.Route, header, body []byte) bool {
	if peer.GetKind(header) == peer.KindForward && n.refusalCount > 0 {
		n.refusalCount--
		return false
	}
	return n.Network.Send(to, route, header, body)
}

// newFixture adds a replica of the cell on each of followers.
func newFixture(t testing.TB, followers ...directory.NodeID) *fixture {
	f := &fixture{scheduler: environment.NewScheduler(1), answer: func(int) *cutlinev1.Result { return nil }}
	cluster := &directory.Directory{Cells: []directory.Cell{{ID: 2}}}
	for _, node := range append([]directory.NodeID{1, 2}, followers...) {
		cluster.Nodes = append(cluster.Nodes, directory.Node{ID: node, PeerAddress: fmt.Sprint("node", node)})
		if node != 1 {
			cluster.Cells[0].Membership.Voters = append(cluster.Cells[0].Membership.Voters, directory.ReplicaID(node))
		}
	}
	network := environment.NewNetwork(f.scheduler)
	for _, node := range cluster.Nodes {
		endpoint, config := peertest.NewEndpoint(network, cluster, node.ID)
		if node.ID == 1 {
			f.network.Network = config.Network
			config.Network = &f.network
			endpoint = peer.NewEndpoint(config, cluster)
			f.createGateway(t, endpoint, config, cluster)
		} else {
			f.scriptPeer(node.ID, endpoint.GetPort(peer.RoleClient, 0))
			f.peers = append(f.peers, endpoint)
		}
		endpoint.Start()
	}
	f.scheduler.RunFor(time.Second)
	return f
}

func (f *fixture) createGateway(t testing.TB, endpoint *peer.Endpoint, node peer.Config, cluster *directory.Directory) {
	random := rand.New(rand.NewPCG(1, 1))
	host, err := multiraft.NewHost(multiraft.Config{
		FS: memoryfs.New(), Directory: "/groups", Endpoint: endpoint, Clock: node.Clock, Random: random,
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	f.Gateway = New(Config{
		GetUnconfirmedDowntime: func() time.Duration { return 0 },

		Background:  flow.NewScheduler(flow.SchedulerConfig{GetElapsed: node.Clock.GetElapsed, PostAfter: node.Loop.PostAfter}),
		Endpoint:    endpoint,
		Host:        host,
		Replicas:    replica.NewManager(replica.Config{Clock: node.Clock}),
		Clock:       node.Clock,
		Loop:        node.Loop,
		ClientLoops: node.Loops.Client,
		Random:      random,
	}, cluster)
	f.front = f.frontEnds[0]
}

// scriptPeer makes node answer requests with f.answer, and record the replies that it receives.
func (f *fixture) scriptPeer(node directory.NodeID, port *peer.Port) {
	port.Subscribe(peer.KindForward, func(from peer.Address, payload []byte) {
		reader := codec.NewReader(payload)
		startID := reader.ReadUint()
		f.lastTarget = node
		for id := reader.ReadUint(); reader.HasMore(); id++ {
			var buffer cutlinev1.OperationBuffer
			readForwardedRequest(reader, &buffer)
			if result := f.answer(len(f.attempts)); result != nil {
				result.Id = id
				port.Reply(from, peer.KindForwardReply, encodeReply(startID, f.leaderHint, result))
			}
			f.attempts = append(f.attempts, buffer.Operation.CloneVT())
			f.requestIDs = append(f.requestIDs, id)
		}
	})
	port.Subscribe(peer.KindForwardReply, func(_ peer.Address, payload []byte) {
		reader := codec.NewReader(payload)
		for reader.ReadUint(); reader.HasMore(); {
			reply, encoded := readForwardedReply(reader)
			result, _ := new(cutlinev1.ResponseBuffer).DecodeResult(encoded)
			result.Id = reply.requestID
			f.replies = append(f.replies, result.CloneVT())
		}
	})
}

func encodeReply(startID uint64, leader directory.NodeID, result *cutlinev1.Result) []byte {
	return forwardedReply{requestID: result.Id, leader: leader}.appendTo(codec.AppendUint(nil, startID), result)
}

// deliverMessage passes payload to handler as a message of node.
func (f *fixture) deliverMessage(handler func(peer.Address, []byte), node directory.NodeID, payload []byte) {
	f.front.port.GetLoop().Post(func() { handler(peer.Address{Node: node}, payload) })
	f.scheduler.RunFor(deliveryTime)
}

func (f *fixture) startOperation(operation *cutlinev1.Operation, done resultCallback) {
	f.front.port.GetLoop().Post(func() { f.front.StartOperation(operation, Caller{Receiver: done}) })
}

func (f *fixture) recordResult(result *cutlinev1.Result) {
	f.results = append(f.results, result.CloneVT())
}

func (f *fixture) startPut() {
	put := &cutlinev1.Operation{Id: 7, Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("key"), TimeoutMs: 3000}
	f.Execute([]*cutlinev1.Operation{put}, f.recordResult)
}

func (f *fixture) getLink(node directory.NodeID) *link { return f.front.forwarder.getLink(node) }

// awaitResults requires expectedCount results, and that no call remains admitted.
func (f *fixture) awaitResults(t *testing.T, expectedCount int) {
	t.Helper()
	f.scheduler.RunFor(10 * time.Second)
	inFlightBytes, retryBytes := f.getLink(2).inFlightBytes, f.front.retries.sizeBytes
	if len(f.results) != expectedCount || inFlightBytes != 0 || retryBytes != 0 {
		t.Fatalf("%d results, expected %d; %d bytes are admitted, %d await a retry",
			len(f.results), expectedCount, inFlightBytes, retryBytes)
	}
}

func (f *fixture) checkLinkCount(t *testing.T) {
	t.Helper()
	if linkCount := len(f.front.forwarder.byNode); linkCount > 3 {
		t.Fatalf("the gateway has %d links for 2 nodes", linkCount)
	}
}
