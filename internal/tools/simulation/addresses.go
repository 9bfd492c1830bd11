package simulation

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

// SetAddresses kills the process of n, and gives the next one other addresses.
func (n *Node) SetAddresses(peerAddress, clientAddress string) {
	n.Kill()
	n.Machine.SetAddress(peerAddress)
	n.Identity.PeerAddress = peerAddress
	n.Identity.ClientAddress = clientAddress
}

// requestAddresses is node.Config.ExchangeAddresses. Unlike the request of a client, it fails in a partition.
func (n *Node) requestAddresses(endpoint string, announced []directory.Address, done func([]directory.Address)) {
	index := slices.IndexFunc(n.cluster.Nodes, func(other *Node) bool { return other.Identity.ClientAddress == endpoint })
	if index < 0 || !n.Machine.IsConnectedTo(n.cluster.Nodes[index].Machine) {
		return
	}
	requests := n.requests
	Request(n.cluster.Nodes[index], joinTimeout, func(running *node.Node, respond func([]directory.Address, error)) {
		respond(running.ExchangeAddresses(announced), nil)
	}, func(received []directory.Address, err error) {
		if err == nil {
			requests.Post(func() { done(received) })
		}
	})
}

// changePeerAddresses restarts victim, its region or all nodes on new peer addresses. Clients keep their endpoints.
func (i *injector) changePeerAddresses(victim *Node) (end func()) {
	moved := slices.Clone(chooseElement(i.random, [][]*Node{{victim}, i.ListRegionNodes(victim.RegionIndex), i.Nodes}))
	for _, member := range moved {
		member.SetAddresses(member.Identity.PeerAddress+"+", member.Identity.ClientAddress)
	}
	return func() {
		for _, member := range moved {
			member.Start()
		}
	}
}
