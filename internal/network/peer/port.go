package peer

import (
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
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
}

func (e *Endpoint) addPorts(role Role, loops []executor.Loop) {
	for index, loop := range loops {
		e.ports[role] = append(e.ports[role], &Port{endpoint: e, loop: loop, role: role, index: uint8(index)})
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
	p.endpoint.Subscribe(kind, func(from directory.NodeID, message []byte) {
		if len(message) < 2 || Role(message[0]) >= roleCount {
			return
		}
		ports := p.endpoint.ports[message[0]]
		target := ports[int(message[1])%len(ports)]
		target.loop.Post(func() {
			if subscriber := target.subscribers[kind]; subscriber != nil {
				subscriber(Address{Node: from, Channel: message[1]}, message[2:])
			}
			// This exposes a handler that retains its payload.
			clear(message)
		})
	})
}

// Send is Endpoint.Send for the loop of node whose index is that of p, modulo its number of loops.
func (p *Port) Send(node directory.NodeID, kind Kind, payload []byte) bool {
	return p.Reply(Address{Node: node, Channel: p.index}, kind, payload)
}

// Reply is Send for the Port from which a message came.
func (p *Port) Reply(to Address, kind Kind, payload []byte) bool {
	return p.endpoint.Send(to.Node, kind, append([]byte{byte(p.role), to.Channel}, payload...))
}

// Flush writes the messages of this turn now, instead of at its end.
func (p *Port) Flush() {}
