package peer

import (
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// portFlag is added to the kind of a message between ports. Its header ends with the role and the channel.
	portFlag         = 0x40
	portAddressBytes = 2
)

// Role is the job of a loop.
type Role uint8

// The roles of executor.LoopSet.
const (
	RoleConsensus Role = iota
	RoleClient
	roleCount
)

// Address names the Port of another node that sent a message.
type Address struct {
	Node directory.NodeID
	// Channel is the index of the loop that started the exchange.
	Channel uint8
}

// Port exchanges messages between one loop and the loops with the same role on other nodes. Only
// code on that loop may send.
type Port struct {
	endpoint    *Endpoint
	loop        executor.Loop
	role        Role
	index       uint8
	subscribers [kindCount]func(Address, []byte)
	inbox       portInbox
	// header is reused, so that a message does not allocate.
	header [headerBytes + recoveryIDBytes + portAddressBytes]byte
}

func (e *Endpoint) addPorts(role Role, loops []executor.Loop) {
	for index, loop := range loops {
		added := &Port{endpoint: e, loop: loop, role: role, index: uint8(index)}
		added.inbox.signal = executor.NewSignal(loop, func() { added.inbox.drainMessages(added.deliverMessage) })
		e.ports[role] = append(e.ports[role], added)
	}
}

// GetPort returns the Port of the loop of Config.Loops that has role and loopIndex.
func (e *Endpoint) GetPort(role Role, loopIndex int) *Port { return e.ports[role][loopIndex] }

// GetLoop returns the loop of p.
func (p *Port) GetLoop() executor.Loop { return p.loop }

// Subscribe sets the handler of kind, before Endpoint.Start. The handler runs on the loop of p, and
// must not retain payload.
func (p *Port) Subscribe(kind Kind, handler func(from Address, payload []byte)) {
	p.subscribers[kind] = handler
}

// Send is Endpoint.Send for the loop of node whose index is that of p, modulo its number of loops.
func (p *Port) Send(node directory.NodeID, kind Kind, payload []byte) bool {
	return p.Reply(Address{Node: node, Channel: p.index}, kind, payload)
}

// Reply is Send for the Port from which a message came.
func (p *Port) Reply(to Address, kind Kind, payload []byte) bool {
	e := p.endpoint
	if to.Node == e.config.Self {
		return e.selectPort(p.role, to.Channel).inbox.addMessage(to, kind, payload)
	}
	route := transport.Route{Lane: kind.getLane(), Channel: transport.GetClientChannel(to.Channel), Caller: p.loop}
	if p.role == RoleConsensus {
		route.Channel = transport.GetConsensusChannel(to.Channel)
	}
	header := e.appendHeader(p.header[:0], to.Node, byte(kind)|portFlag)
	header = append(header, byte(p.role), to.Channel)
	return e.config.Network.Send(to.Node, route, header, payload)
}

// Dial establishes the connection that Send uses for node, unless it exists.
func (p *Port) Dial(node directory.NodeID) { p.Send(node, kindChannelProbe, nil) }

// Flush writes the messages of this turn now, instead of at its end.
func (p *Port) Flush() { p.endpoint.config.Network.Flush(p.loop) }

// selectPort returns nil if this node has no loop with role.
func (e *Endpoint) selectPort(role Role, channel uint8) *Port {
	if role >= roleCount || len(e.ports[role]) == 0 {
		return nil
	}
	return e.ports[role][int(channel)%len(e.ports[role])]
}

// deliverToPort copies the message only if caller, the loop that has read it, is not that of its Port.
func (e *Endpoint) deliverToPort(from directory.NodeID, kind Kind, message []byte, caller executor.Loop) {
	if len(message) < portAddressBytes {
		return
	}
	source := Address{Node: from, Channel: message[1]}
	switch target := e.selectPort(Role(message[0]), source.Channel); {
	case target == nil:
	case target.loop == caller:
		target.deliverMessage(source, kind, message[portAddressBytes:])
	default:
		target.inbox.addMessage(source, kind, message[portAddressBytes:])
	}
}

func (p *Port) deliverMessage(from Address, kind Kind, payload []byte) {
	if subscriber := p.subscribers[kind]; subscriber != nil {
		subscriber(from, payload)
	}
}
