package peer

import (
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
)

// A node normally fetches the directory from a root replica. If every root replica
// that it knows has been replaced, it cannot, and it cannot even answer the nodes
// that replaced its peers. A node therefore pushes its directory to a watched peer
// that is silent or outdated for directoryPushInterval. A retired disk may have returned
// at the address of a silent peer, so the retired nodes with that address get it too.

const (
	directoryPushInterval = 3 * time.Second
	// A silent peer is more often overloaded than outdated, and would have to decode a whole directory from each
	// node that watches it. Its interval therefore grows with the cells, to 12 s at 2,400.
	silentPushIntervalPerCell = 5 * time.Millisecond
	maxSilentPushInterval     = 15 * time.Second
)

// directoryState belongs to Config.Loop.
type directoryState struct {
	// directoryVersion is from the last pong, and 0 while the peer is down.
	directoryVersion uint64
	// requiredVersion is what this node had when it set nextPushAt. Under continuous changes,
	// a peer that follows the root is always a little behind the current version.
	requiredVersion uint64
	nextPushAt      time.Duration
}

// isPushNear reports whether directoryVersion must be refreshed, to avoid a needless push.
func (s *directoryState) isPushNear(now time.Duration) bool {
	return s.nextPushAt != 0 && now >= s.nextPushAt-directoryPushInterval/6
}

func (e *Endpoint) pushDirectory(peers []*peerState, now time.Duration) {
	current := e.directory.Load()
	silentInterval := min(time.Duration(len(current.Cells))*silentPushIntervalPerCell, maxSilentPushInterval)
	var encoded []byte
	for _, watched := range peers {
		pushAt := watched.nextPushAt
		if watched.directoryVersion == 0 {
			pushAt += max(silentInterval-directoryPushInterval, 0)
		}
		isOutdated := max(watched.directoryVersion, directory.InitialVersion) < watched.requiredVersion
		if !isOutdated || now >= watched.watchUntil || watched.nextPushAt == 0 {
			watched.nextPushAt, watched.requiredVersion = now+directoryPushInterval, current.Version
		} else if now >= pushAt {
			if encoded == nil {
				encoded = current.Encode()
			}
			watched.nextPushAt = now + directoryPushInterval
			e.sendOnLane(watched.id, transport.LaneBulk, kindDirectory, encoded)
			if watched.directoryVersion == 0 {
				e.pushToPredecessors(current, watched.id, encoded)
			}
		}
	}
}

// pushToPredecessors sends encoded to the other nodes of current that are retired and have the address of silent.
func (e *Endpoint) pushToPredecessors(current *directory.Directory, silent directory.NodeID, encoded []byte) {
	successor := current.GetNode(silent)
	if successor == nil || successor.Retired {
		return
	}
	for index := range current.Nodes {
		node := &current.Nodes[index]
		if node.Retired && node.PeerAddress == successor.PeerAddress && node.ID != e.config.Self {
			e.sendOnLane(node.ID, transport.LaneBulk, kindDirectory, encoded)
		}
	}
}

func (e *Endpoint) handleDirectory(payload []byte) {
	if pushed, err := directory.Decode(payload); err == nil && pushed.ClusterID == e.directory.Load().ClusterID {
		e.config.OnDirectory(pushed)
	}
}
