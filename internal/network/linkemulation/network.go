// Package linkemulation adds wide-area delays and partitions to the peer traffic
// of nodes on one machine. Each node follows a shared link file.
//
// The receiver applies the delay, so a message still
// arrives if its sender dies in the meantime. Both ends apply a partition. It is
// silent, like a real one: Send succeeds and no disconnect is reported.
package linkemulation

import (
	"context"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	pollInterval = 100 * time.Millisecond
	// Due times are rounded up to deliveryInterval, so that the messages of a burst share a wake-up.
	deliveryInterval = time.Millisecond
)

// PropagationDelay is the time after which running nodes follow a new link file.
const PropagationDelay = 250 * time.Millisecond

// Network is a transport.Network under the conditions of a link file.
type Network struct {
	transport.Network
	nodeName string
	newAlarm func() clock.Alarm
	// handler is set by Start, before inner delivers anything.
	handler transport.Handler
	ctx     context.Context
	cancel  context.CancelFunc
	// links points to an immutable map. An unknown peer has the zero link.
	links atomic.Pointer[map[directory.NodeID]link]

	mutex      sync.Mutex
	conditions Conditions
	nodes      []directory.Node
	queues     map[string]*delayQueue // by source region, or delayed node
	goroutines sync.WaitGroup
}

// link holds the conditions between this node and one peer.
type link struct {
	isPartitioned bool
	delay         time.Duration
	// queue is nil if traffic from the peer's region has never been delayed.
	queue *delayQueue
}

// Wrap returns inner under the conditions of the link file at path, for the node
// named nodeName. The file must be valid now; if it later is not, the last valid
// conditions stay in force.
func Wrap(inner transport.Network, path, nodeName string, logger *slog.Logger) (*Network, error) {
	conditions, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	network := &Network{Network: inner, nodeName: nodeName, newAlarm: clock.NewKernelAlarm, conditions: conditions, queues: make(map[string]*delayQueue)}
	network.ctx, network.cancel = context.WithCancel(context.Background())
	network.rebuildLinks()
	network.goroutines.Go(func() { network.pollFile(path, logger) })
	return network, nil
}

// Start implements transport.Network.
func (n *Network) Start(local transport.Local, handler transport.Handler) {
	n.handler = handler
	n.Network.Start(local, innerHandler{n})
}

// SetNodes implements transport.Network.
func (n *Network) SetNodes(nodes []directory.Node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.nodes = slices.Clone(nodes)
	n.rebuildLinks()
	n.Network.SetNodes(nodes)
}

// Send implements transport.Network.
func (n *Network) Send(to directory.NodeID, route transport.Route, header, body []byte) bool {
	return n.getLink(to).isPartitioned || n.Network.Send(to, route, header, body)
}

// Close stops following the file and drops delayed messages. It does not close
// the inner network.
func (n *Network) Close() error {
	n.mutex.Lock()
	n.cancel()
	n.mutex.Unlock()
	n.goroutines.Wait()
	return nil
}

func (n *Network) getLink(peer directory.NodeID) link { return (*n.links.Load())[peer] }

func (n *Network) pollFile(path string, logger *slog.Logger) {
	for wasValid := true; ; {
		select {
		// All nodes poll at the same instants, which are also those of their ticks.
		case <-time.After(time.Until(time.Now().Truncate(pollInterval).Add(pollInterval))):
		case <-n.ctx.Done():
			return
		}
		conditions, err := ReadFile(path)
		if err != nil && wasValid {
			logger.Warn("keeping the last link conditions", "error", err)
		}
		if wasValid = err == nil; wasValid && n.setConditions(conditions) {
			logger.Info("link conditions changed", "isolated", conditions.Isolated)
		}
	}
}

// setConditions reports whether conditions differ from the current ones.
func (n *Network) setConditions(conditions Conditions) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if reflect.DeepEqual(conditions, n.conditions) {
		return false
	}
	n.conditions = conditions
	n.rebuildLinks()
	return true
}

// rebuildLinks requires mutex.
func (n *Network) rebuildLinks() {
	self := directory.Node{Name: n.nodeName}
	if index := slices.IndexFunc(n.nodes, func(node directory.Node) bool { return node.Name == n.nodeName }); index >= 0 {
		self = n.nodes[index]
	}
	links := make(map[directory.NodeID]link, len(n.nodes))
	for _, node := range n.nodes {
		delay := n.conditions.GetOneWayDelay(node.Region, self.Region)
		source := node.Region
		if nodeDelay, isDelayed := n.conditions.NodeDelayMilliseconds[node.Name]; isDelayed {
			// In the queue of its region, the node would also delay its neighbors.
			source += "/" + node.Name
			delay += time.Duration(nodeDelay) * time.Millisecond
		}
		if delay > 0 && n.queues[source] == nil && n.ctx.Err() == nil {
			queue := &delayQueue{alarm: n.newAlarm()}
			context.AfterFunc(n.ctx, queue.alarm.Close)
			n.queues[source] = queue
			n.goroutines.Go(func() { queue.deliverEvents(n.deliverEvent) })
		}
		isPartitioned := n.conditions.isIsolated(node) != n.conditions.isIsolated(self)
		links[node.ID] = link{isPartitioned: isPartitioned, delay: delay, queue: n.queues[source]}
	}
	n.links.Store(&links)
}

func (n *Network) receiveEvent(received event) {
	switch source := n.getLink(received.from); {
	case source.isPartitioned:
	case source.queue == nil:
		n.deliverEvent(received)
	default:
		dueAt := time.Now().Add(source.delay)
		received.dueAt = dueAt.Add((time.Second - time.Duration(dueAt.Nanosecond())) % deliveryInterval)
		received.message = slices.Clone(received.message)
		received.caller = nil
		source.queue.pushEvent(received)
	}
}

func (n *Network) deliverEvent(delivered event) {
	switch {
	case n.getLink(delivered.from).isPartitioned || n.ctx.Err() != nil:
	case delivered.isDisconnect:
		n.handler.HandleDisconnect(delivered.from)
	default:
		n.handler.HandleMessage(delivered.from, delivered.message, delivered.caller)
	}
}

// innerHandler receives the events of the inner network.
type innerHandler struct{ network *Network }

func (h innerHandler) HandleMessage(from directory.NodeID, message []byte, caller executor.Loop) {
	h.network.receiveEvent(event{from: from, message: message, caller: caller})
}

func (h innerHandler) HandleDisconnect(peer directory.NodeID) {
	h.network.receiveEvent(event{from: peer, isDisconnect: true})
}

func (h innerHandler) HandleChannelFailure(peer directory.NodeID, channel transport.Channel, isPersistent bool) {
	h.network.handler.HandleChannelFailure(peer, channel, isPersistent)
}
