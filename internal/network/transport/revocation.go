package transport

import (
	"errors"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// errDecommissioned is a reason for a rejected handshake. Its text is part of the protocol.
var errDecommissioned = errors.New("the dialer has been decommissioned")

// GetDecommissionSignal returns a channel that receives once a peer has rejected this node as
// decommissioned. With a revoked certificate, the node cannot fetch the directory that states this.
func (t *TCP) GetDecommissionSignal() <-chan struct{} { return t.decommissioned }

// applyRevocations requires that each of nodes has a peer.
func (t *TCP) applyRevocations(nodes []directory.Node) {
	if t.certificates == nil {
		return
	}
	for index := range nodes {
		t.findPeer(nodes[index].ID).isDecommissioned.Store(nodes[index].IsDecommissioned())
	}
	t.certificates.SetRevocations(directory.CollectRevocations(nodes))
}

// getRevocationError returns the reason for rejecting source, whose certificate is revoked. A later
// node with the same name may have started with that certificate by mistake. It must not get
// errDecommissioned, after which it would mark a data directory that the cluster needs as unusable.
func (t *TCP) getRevocationError(source directory.NodeID) error {
	if known := t.findPeer(source); known != nil && known.isDecommissioned.Load() {
		return errDecommissioned
	}
	return certificates.ErrRevoked
}
