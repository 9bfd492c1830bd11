package node

import (
	"math/rand/v2"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/addresses"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
)

// A node warns after every roundsPerAddressWarning rounds of gossip: after about 12 s, and then every 30 s.
const roundsPerAddressWarning = 30

// addressState belongs to controlLoop, except for gossip.
type addressState struct {
	gossip      *addresses.Gossip
	isRecording bool
	roundCount  int
}

// gossipNetwork passes the nodes of each directory through the gossip, which corrects their addresses.
type gossipNetwork struct {
	transport.Network
	gossip *addresses.Gossip
}

func (n gossipNetwork) SetNodes(nodes []directory.Node) { n.gossip.SetNodes(nodes) }

// HasMoved reports whether the node with identity has other addresses than described, its entry in a directory.
func HasMoved(described *directory.Node, identity *cutlinev1.NodeIdentity) bool {
	return described.PeerAddress != identity.PeerAddress || described.ClientAddress != identity.ClientAddress
}

// LoadNode returns the entry of this node in its saved directory. The disk must be initialized.
func (d *Disk) LoadNode() (*directory.Node, error) {
	saved, err := d.loadDirectory()
	if err != nil {
		return nil, err
	}
	return saved.FindNodeByDisk(d.GetID()), nil
}

func (n *Node) newGossipNetwork() transport.Network {
	config := &n.config
	n.addresses.gossip = addresses.NewGossip(addresses.Config{
		Self: directory.Address{
			DiskID: config.Disk.GetID(), Peer: config.Identity.PeerAddress, Client: config.Identity.ClientAddress,
		},
		JoinEndpoints: config.JoinEndpoints, Loop: n.controlLoop,
		Random:       rand.New(rand.NewPCG(n.record.Starts[len(n.record.Starts)-1].StartID, 0)),
		GetDirectory: n.GetDirectory, Exchange: config.ExchangeAddresses, Record: n.recordAddresses,
		SetNodes: config.Network.SetNodes,
	})
	return gossipNetwork{Network: config.Network, gossip: n.addresses.gossip}
}

// ExchangeAddresses is addresses.Gossip.Exchange.
func (n *Node) ExchangeAddresses(announced []directory.Address) []directory.Address {
	return n.addresses.gossip.Exchange(announced)
}

// recordAddresses proposes unrecorded if this node leads the root. The gossip of all other nodes reaches the leader.
func (n *Node) recordAddresses(unrecorded []directory.Address) {
	n.addresses.roundCount++
	if n.addresses.roundCount%roundsPerAddressWarning == 0 {
		n.config.Logger.Warn("the root has not recorded the new addresses of nodes yet; "+
			"if all nodes have moved, join must list new addresses", "node_count", len(unrecorded))
	}
	rootReplica := n.Host.GetGroup(directory.RootGroupID)
	if n.addresses.isRecording || rootReplica == nil || !rootReplica.IsLeader() {
		return
	}
	n.addresses.isRecording = true
	// The next round repeats an update that has failed.
	n.Root.UpdateAddresses(unrecorded, rootCallTimeout, func(error) {
		n.controlLoop.Post(func() { n.addresses.isRecording = false })
	})
}
