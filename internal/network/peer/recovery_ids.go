package peer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Two recoveries of the root that do not know of each other reuse terms, generations and node IDs, so their nodes must
// exchange nothing but directories. After a recovery, each message therefore names the last one of its sender. A node that
// has only other ones drops the message, and asks for that directory, which either continues its own or has diverged.
//
// A node that has yet to learn of a recovery may have replicas of a cell recovery which that root lacks, and they would fence
// the cell's former voters. Its messages are therefore dropped too, and it gets the directory, with which it decides that.

const (
	// recoveryIDFlag is added to the kind of a message whose Stamp is followed by a directory.RecoveryID.
	recoveryIDFlag  = 0x20
	recoveryIDBytes = 8
	// directoryQueryInterval limits the rate of queries and directories to one peer.
	directoryQueryInterval = 250 * time.Millisecond
)

type recoveryIDState struct {
	// nextDirectoryQueryAt is an elapsed time.
	nextDirectoryQueryAt atomic.Int64
}

// appendRecoveryID completes header, which has a kind and a Stamp. A directory needs no ID, and may go to a retired node
// of an earlier release.
func (e *Endpoint) appendRecoveryID(header []byte) []byte {
	id := e.directory.Load().GetRootRecoveryID()
	if id == 0 || GetKind(header) == kindDirectory {
		return header
	}
	header[0] |= recoveryIDFlag
	return appendFixed(header, uint64(id))
}

// checkRecoveryID returns payload without its directory.RecoveryID, and whether its message of kind may be delivered.
func (e *Endpoint) checkRecoveryID(sender *peerState, kind Kind, payload []byte) (rest []byte, isAccepted bool) {
	if len(payload) < recoveryIDBytes {
		return nil, false
	}
	current := e.directory.Load()
	if kind == kindDirectoryQuery {
		e.config.Loop.Post(func() { e.replyToAnyNode(sender.id, kindDirectory, current.Encode()) })
	}
	id := directory.RecoveryID(readFixed(codec.NewReader(payload)))
	if len(current.RootRecoveryIDs) == 0 || slices.Contains(current.RootRecoveryIDs, id) {
		return payload[recoveryIDBytes:], id == current.GetRootRecoveryID() || e.acceptEarlierSender(sender, current)
	}
	if e.reserveDirectoryMessage(sender) {
		e.replyToAnyNode(sender.id, kindDirectoryQuery, nil)
	}
	return nil, false
}

// acceptEarlierSender reports whether a message without the last recovery of current, if it has one, may be delivered.
// Otherwise it sends current.
func (e *Endpoint) acceptEarlierSender(sender *peerState, current *directory.Directory) bool {
	if len(current.RootRecoveryIDs) == 0 || current.FeatureLevel < directory.FeatureLevelLineages {
		return true
	}
	if e.reserveDirectoryMessage(sender) {
		e.config.Loop.Post(func() { e.replyToAnyNode(sender.id, kindDirectory, current.Encode()) })
	}
	return false
}

func (e *Endpoint) reserveDirectoryMessage(recipient *peerState) (isReserved bool) {
	now, dueAt := int64(e.config.Clock.GetElapsed()), recipient.nextDirectoryQueryAt.Load()
	return now >= dueAt && recipient.nextDirectoryQueryAt.CompareAndSwap(dueAt, now+int64(directoryQueryInterval))
}

// replyToAnyNode is Send for a node that may have joined after another recovery.
func (e *Endpoint) replyToAnyNode(to directory.NodeID, kind Kind, payload []byte) {
	route := transport.Route{Lane: transport.LaneLiveness, AllowsUnlistedNode: true}
	e.config.Network.Send(to, route, e.appendHeader(nil, to, byte(kind)), payload)
}
