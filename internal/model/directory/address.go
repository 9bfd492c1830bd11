package directory

import "cmp"

// Address is where the node with a disk has announced that it runs.
type Address struct {
	DiskID string `json:"disk_id"`
	// Version is 0 for the address with which the node has joined, and rises with each announcement.
	Version uint64 `json:"version"`
	Peer    string `json:"peer"`
	Client  string `json:"client"`
}

// Supersedes reports whether a replaces other, which is for the same disk. Two starts of a node can announce the same
// Version. Their order is then arbitrary, but equal on all nodes, so the running node learns if it has lost.
func (a Address) Supersedes(other Address) bool {
	order := cmp.Or(
		cmp.Compare(a.Version, other.Version), cmp.Compare(a.Peer, other.Peer), cmp.Compare(a.Client, other.Client),
	)
	return a.Version > 0 && a.Peer != "" && order > 0
}

// GetAddress returns the address that the directory has for n.
func (n *Node) GetAddress() Address {
	return Address{DiskID: n.DiskID, Version: n.AddressVersion, Peer: n.PeerAddress, Client: n.ClientAddress}
}

// UpdateAddress gives n the announced address if that supersedes its own, and reports whether it does.
func (n *Node) UpdateAddress(announced Address) bool {
	if !announced.Supersedes(n.GetAddress()) {
		return false
	}
	n.AddressVersion = announced.Version
	n.PeerAddress = announced.Peer
	n.ClientAddress = announced.Client
	return true
}
