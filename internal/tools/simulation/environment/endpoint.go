package environment

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
)

// maxBacklogLength bounds the messages that wait for a paused process.
const maxBacklogLength = 4096

// endpoint implements transport.Network for one process.
type endpoint struct {
	process   *Process
	clusterID string
	self      directory.NodeID
	// handler is nil before Start.
	handler transport.Handler
	peers   map[directory.NodeID]*peer
	// backlog holds the deliveries that arrived during a pause.
	backlog []delivery
	// connections and inboxes exist only where bandwidth or CPU is limited.
	connections map[connectionKey]*connection
	inboxes     map[connectionKey]*inbox
}

type peer struct {
	id      directory.NodeID
	address string
	// hasSharedConnection means that client messages use the control connection.
	hasSharedConnection bool
	// isDisconnecting is set while a HandleDisconnect for the peer is in flight.
	isDisconnecting bool
}

// delivery is a call of a transport.Handler.
type delivery struct {
	from         directory.NodeID
	message      []byte
	isDisconnect bool
}

func (e *endpoint) Start(clusterID string, self directory.NodeID, handler transport.Handler) {
	e.clusterID, e.self, e.handler = clusterID, self, handler
}

func (e *endpoint) SetNodes(nodes []directory.Node) {
	e.peers = make(map[directory.NodeID]*peer, len(nodes))
	nodeCounts := make(map[string]int)
	var ownRegion string
	for _, node := range nodes {
		nodeCounts[node.Region]++
		if node.PeerAddress == e.process.machine.address {
			ownRegion = node.Region
		}
	}
	for _, node := range nodes {
		isShared := node.Region == ownRegion && transport.SharesConnections(nodeCounts[ownRegion]-1)
		e.peers[node.ID] = &peer{id: node.ID, address: node.PeerAddress, hasSharedConnection: isShared}
	}
}

func (e *endpoint) Send(to directory.NodeID, lane transport.Lane, header, body []byte) bool {
	target := e.peers[to]
	if !e.process.IsAlive() || e.handler == nil || target == nil || len(header)+len(body) > transport.MaxMessageBytes {
		return false
	}
	source := e.process.machine
	network := source.network
	e.process.cpu.messageBytes += int64(len(header) + len(body))
	destination := network.byAddress[target.address]
	if destination == nil || !source.canReach(destination) {
		return true
	}
	link := network.GetLink(source, destination)
	receiver := destination.GetProcess()
	if receiver == nil || receiver.endpoint.handler == nil || receiver.endpoint.self != to || receiver.endpoint.clusterID != e.clusterID {
		// The connection or its handshake is refused. Later sends fail at once.
		wasDisconnecting := target.isDisconnecting
		e.scheduleDisconnect(target, destination, link.Latency)
		return !wasDisconnecting
	}
	if limited := e.findConnection(target, receiver, lane); limited != nil {
		return limited.enqueueMessage(lane, header, body)
	}
	e.transmitMessage(target, receiver, lane, header, body)
	return true
}

// transmitMessage applies the conditions of the link to a message that has left its sender.
func (e *endpoint) transmitMessage(target *peer, receiver *Process, lane transport.Lane, header, body []byte) {
	source, destination := e.process.machine, receiver.machine
	network, scheduler := source.network, e.process.scheduler
	link := network.GetLink(source, destination)
	if scheduler.drawBool(link.LossProbability) {
		return
	}
	transmit := func(delay time.Duration) {
		message := slices.Concat(header, body)
		scheduler.Schedule(delay, func() {
			switch {
			case !source.canReach(destination):
			case receiver.IsAlive() && receiver.cpu.isLimited():
				receiver.endpoint.getInbox(e.process, lane).addDelivery(delivery{from: e.self, message: message})
			case receiver.IsAlive():
				receiver.endpoint.receiveMessage(delivery{from: e.self, message: message})
			default:
				e.scheduleDisconnect(target, destination, 0)
			}
		})
	}
	delay := network.drawOrderedDelay(source, destination, lane)
	if scheduler.drawBool(link.DuplicateProbability) {
		transmit(delay + scheduler.drawDuration(link.ReorderDelay))
	}
	if scheduler.drawBool(link.ReorderProbability) {
		delay += scheduler.drawDuration(link.ReorderDelay)
	}
	transmit(delay)
}

// scheduleDisconnect lets remote, the machine of target, reset the connection after
// delay. A machine that is powered off or cannot reach e stays silent.
func (e *endpoint) scheduleDisconnect(target *peer, remote *Machine, delay time.Duration) {
	local := e.process.machine
	if target.isDisconnecting || remote.isPoweredOff || !remote.canReach(local) {
		return
	}
	target.isDisconnecting = true
	e.process.scheduler.Schedule(delay+local.network.drawOrderedDelay(remote, local, transport.LaneControl), func() {
		target.isDisconnecting = false
		if remote.canReach(local) {
			e.receiveMessage(delivery{from: target.id, isDisconnect: true})
		}
	})
}

// closeConnections notifies the peers of a process that was killed.
func (e *endpoint) closeConnections() {
	local := e.process.machine
	for _, machine := range local.network.machines {
		process := machine.GetProcess()
		if process == nil || process.endpoint.handler == nil || process.endpoint.clusterID != e.clusterID {
			continue
		}
		if target := process.endpoint.peers[e.self]; target != nil && target.address == local.address {
			process.endpoint.scheduleDisconnect(target, local, 0)
		}
	}
}

func (e *endpoint) receiveMessage(arrived delivery) {
	if !e.process.isPaused && len(e.backlog) == 0 {
		e.deliverMessage(arrived)
	} else if len(e.backlog) < maxBacklogLength {
		e.backlog = append(e.backlog, arrived)
	}
}

func (e *endpoint) deliverBacklog() {
	for len(e.backlog) > 0 && !e.process.isPaused {
		next := e.backlog[0]
		e.backlog[0], e.backlog = delivery{}, e.backlog[1:]
		e.deliverMessage(next)
	}
}

func (e *endpoint) deliverMessage(arrived delivery) {
	switch {
	case !e.process.IsAlive():
	case arrived.isDisconnect:
		e.handler.HandleDisconnect(arrived.from)
	default:
		e.process.scheduler.AddToTrace(xxh3.Hash(arrived.message))
		e.handler.HandleMessage(arrived.from, arrived.message)
	}
}
