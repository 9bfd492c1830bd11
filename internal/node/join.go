package node

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

// probeTimeout is how long a node has to show that its name is still in use.
const probeTimeout = time.Second

// Join adds the node with identity to the cluster, and returns a directory that
// contains it. A node of the same name is retired, unless it is running elsewhere.
// Its disk stays usable; see retirement.go. certificateIssuedAt is 0 without TLS.
func (n *Node) Join(
	identity *cutlinev1.NodeIdentity, certificateIssuedAt int64, timeout time.Duration,
	done func(*directory.Directory, error),
) {
	// A founding node that `init` did not reach creates its replicas like the others.
	if n.initial != nil && n.initial.FindNodeByDisk(identity.DiskId) != nil {
		done(n.initial, nil)
		return
	}
	addNode := func() {
		n.Root.Join(identity, certificateIssuedAt, timeout, func(current *directory.Directory, err error) {
			if err == nil {
				n.acceptDirectory(current)
			}
			done(current, err)
		})
	}
	namesake := n.GetDirectory().FindNodeByName(identity.Name)
	if namesake == nil || namesake.PeerAddress == identity.PeerAddress {
		addNode()
		return
	}
	n.endpoint.Call(namesake.ID, peer.MethodStatus, nil, probeTimeout, func(_ []byte, err error) {
		if err != nil {
			addNode()
			return
		}
		done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "node %q is running at %s; choose another name", identity.Name, namesake.PeerAddress))
	})
}
