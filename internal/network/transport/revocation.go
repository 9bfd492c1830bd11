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

// recordRejection raises the signal if err, the result of a dial, is errDecommissioned.
func (t *TCP) recordRejection(err error) {
	if errors.Is(err, errDecommissioned) {
		select {
		case t.decommissioned <- struct{}{}:
		default:
		}
	}
}

// getRevocationError returns the reason for rejecting source, whose certificate is revoked. A later
// node with the same name may have started with that certificate by mistake. It must not get
// errDecommissioned, after which it would mark a data directory that the cluster needs as unusable.
func (t *TCP) getRevocationError(source directory.NodeID) error {
	if known := t.findNode(source); known != nil && known.IsDecommissioned() {
		return errDecommissioned
	}
	return certificates.ErrRevoked
}
