package environment

import (
	"os"
	"syscall"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/network/transport"
)

// An unanswered dial is retransmitted after dialRetryInterval.
const dialRetryInterval = 20 * time.Millisecond

// connector implements transport.Connector for one process.
type connector struct {
	process *Process
	local   transport.Local
	// addStream is nil before Start.
	addStream func(transport.Hello, socket.Stream)
	addresses map[directory.NodeID]string
	// streams holds the open ones.
	streams []*stream
}

func (c *connector) Start(local transport.Local, addStream func(transport.Hello, socket.Stream)) {
	c.local = local
	c.addStream = addStream
}

func (c *connector) SetNodes(nodes []directory.Node) {
	c.addresses = make(map[directory.NodeID]string, len(nodes))
	for index := range nodes {
		c.addresses[nodes[index].ID] = nodes[index].PeerAddress
	}
}

func (c *connector) findMachine(id directory.NodeID) *Machine {
	return c.process.machine.network.byAddress[c.addresses[id]]
}

func (c *connector) Dial(destination *directory.Node, offer transport.Hello, reportFailure func(error)) {
	scheduler := c.process.scheduler
	started := &dial{
		dialer: c, remote: c.findMachine(destination.ID), offer: offer,
		deadline: scheduler.now + transport.DialTimeout, reportFailure: reportFailure,
	}
	scheduler.Schedule(0, started.sendRequest)
}

// dial is a connection attempt, which takes one round trip. A block hides a refusal. It does not prevent
// a connection, because the endpoint applies blocks to messages.
type dial struct {
	dialer *connector
	// remote is nil if no machine has the address.
	remote        *Machine
	offer         transport.Hello
	deadline      time.Duration
	reportFailure func(error)
}

func (d *dial) sendRequest() {
	local, scheduler := d.dialer.process.machine, d.dialer.process.scheduler
	switch {
	case !d.dialer.process.IsAlive():
	case d.remote == nil || scheduler.now >= d.deadline:
		scheduler.Schedule(d.deadline-scheduler.now, func() { d.reportFailure(os.ErrDeadlineExceeded) })
	default:
		scheduler.Schedule(local.network.drawDelay(local, d.remote), d.handleRequest)
	}
}

func (d *dial) handleRequest() {
	local, scheduler := d.dialer.process.machine, d.dialer.process.scheduler
	process := d.remote.GetProcess()
	responseDelay := local.network.drawDelay(d.remote, local)
	switch {
	case d.remote.firewall.DropsInboundDials:
		scheduler.Schedule(dialRetryInterval, d.sendRequest)
	case process != nil && process.endpoint.connector.acceptsOffer(d.offer):
		acceptor := &process.endpoint.connector
		dialed, accepted := newStreamPair(d.dialer, acceptor)
		acceptor.addStream(d.offer, accepted)
		scheduler.Schedule(responseDelay, func() { d.dialer.addStream(d.offer, dialed) })
	case d.remote.isPoweredOff || !local.canReach(d.remote) || !d.remote.canReach(local):
		scheduler.Schedule(dialRetryInterval, d.sendRequest)
	default:
		scheduler.Schedule(responseDelay, func() { d.reportFailure(syscall.ECONNREFUSED) })
	}
}

func (c *connector) acceptsOffer(offer transport.Hello) bool {
	return c.addStream != nil && offer.CheckDestination(c.local) == nil
}

// closeStreams notifies the peers of a process that was killed.
func (c *connector) closeStreams() {
	for len(c.streams) > 0 {
		c.streams[0].Close()
	}
}
