package peer

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// trackedLoop records whether one of its tasks is running.
type trackedLoop struct {
	executor.Loop
	isRunning bool
}

func (l *trackedLoop) Post(task func()) {
	l.Loop.Post(func() {
		l.isRunning = true
		task()
		l.isRunning = false
	})
}

// newPortEndpoint returns the endpoint of node, with loopCount loops for each role.
func newPortEndpoint(
	network *environment.Network, cluster *directory.Directory, node directory.Node, loopCount int,
) *Endpoint {
	process := network.AddMachine(node.PeerAddress).StartProcess()
	config := Config{Self: node.ID, Network: process.GetNetwork(), Starts: []Stamp{{StartID: 1}}, DefersStamps: true}
	config.Clock = clock.NewCluster(process, 0)
	config.Loop = process.NewExecutor("peer", 1)
	config.Logger = slog.New(slog.DiscardHandler)
	config.IsStalled = func() bool { return false }
	for range loopCount {
		config.Loops.Consensus = append(config.Loops.Consensus, &trackedLoop{Loop: process.NewLoop("consensus")})
		config.Loops.Client = append(config.Loops.Client, &trackedLoop{Loop: process.NewLoop("client")})
	}
	return NewEndpoint(config, cluster)
}

func TestReplyReturnsToItsLoopWhateverTheLoopCounts(t *testing.T) {
	// A region of two nodes has a connection for each loop, and one of five shares a connection.
	for _, nodeCount := range []directory.NodeID{2, 5} {
		for role := range roleCount {
			scheduler := environment.NewScheduler(1)
			network := environment.NewNetwork(scheduler)
			cluster := new(directory.Directory)
			for index := range nodeCount {
				cluster.Nodes = append(cluster.Nodes, directory.Node{ID: index + 1, PeerAddress: fmt.Sprint(index)})
			}
			sender := newPortEndpoint(network, cluster, cluster.Nodes[0], 3)
			responder := newPortEndpoint(network, cluster, cluster.Nodes[1], 2)
			var paths []string
			for _, port := range slices.Concat(sender.ports[role], responder.ports[role]) {
				port.Subscribe(KindGroup, func(from Address, payload []byte) {
					path := fmt.Sprintf("%s>%d", payload, port.index)
					switch {
					case !port.loop.(*trackedLoop).isRunning:
						t.Errorf("the message with path %s was delivered on another loop", path)
					case port.endpoint == responder:
						port.Reply(from, KindGroup, []byte(path))
					default:
						paths = append(paths, path)
					}
				})
			}
			sender.Start()
			responder.Start()
			for _, port := range sender.ports[role] {
				port.loop.Post(func() { port.Send(2, KindGroup, fmt.Append(nil, port.index)) })
			}
			scheduler.RunFor(time.Second)
			slices.Sort(paths)
			if expected := []string{"0>0>0", "1>1>1", "2>0>2"}; !slices.Equal(paths, expected) {
				t.Errorf("%d nodes, role %d: the paths are %q; expected %q", nodeCount, role, paths, expected)
			}
		}
	}
}

func TestFullInboxDropsMessagesUntilItIsDrained(t *testing.T) {
	process := environment.NewNetwork(environment.NewScheduler(1)).AddMachine("first").StartProcess()
	for payloadBytes, expectedCount := range map[int]int{0: maxInboxMessageCount, maxInboxBytes / 2: 2} {
		inbox := portInbox{signal: executor.NewSignal(process.NewLoop("client"), func() {})}
		payload := make([]byte, payloadBytes)
		for range expectedCount + 1 {
			inbox.addMessage(Address{}, KindGroup, payload)
		}
		deliveredCount := 0
		inbox.drainMessages(func(Address, Kind, []byte) { deliveredCount++ })
		if deliveredCount != expectedCount || !inbox.addMessage(Address{}, KindGroup, nil) {
			t.Errorf("the inbox held %d messages, or stayed full; expected %d", deliveredCount, expectedCount)
		}
	}
}
