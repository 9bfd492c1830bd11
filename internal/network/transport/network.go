// Package transport carries messages between nodes, as checksummed frames on connections that event
// loops own.
//
// Mesh holds the queues, frames, windows and redials, and does no I/O of its own. A Connector gives
// it byte streams: TCP in a server, and simulated ones in the simulation.
package transport

import (
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
)

// MaxMessageBytes is the size limit of one message.
const MaxMessageBytes = 64 << 20

// Lane is a class of messages, with a queue of its own on each connection.
type Lane uint8

const (
	// LaneControl carries replication and read confirmation.
	LaneControl Lane = iota
	// LaneClient carries forwarded client operations and small calls.
	LaneClient
	// LaneBulk carries scan pages and file transfers.
	LaneBulk
	// LaneLiveness carries pings, votes and reports.
	LaneLiveness
	// LaneReply carries the results of LaneClient.
	LaneReply
	// LaneCount is the number of lanes.
	LaneCount
)

// LanesByPriority starts with the lane that waits for no other. Work that finishes admitted
// requests precedes new requests, so an overloaded link drains instead of admitting more.
var LanesByPriority = [LaneCount]Lane{LaneLiveness, LaneControl, LaneReply, LaneClient, LaneBulk}

// Local describes the node of a Network.
type Local struct {
	ClusterID string
	ID        directory.NodeID
	// Loops own the connections of their channels.
	Loops executor.LoopSet
	// GetFeatureLevel returns the level that the cluster has enabled. It is called on any goroutine.
	GetFeatureLevel func() directory.FeatureLevel
	// GetRecoveryIDs returns directory.Directory.RootRecoveryIDs, and ObserveRecoveryIDs receives those of a node that has
	// rejected a handshake. Both or neither are nil, and they are called on any goroutine.
	GetRecoveryIDs     func() []directory.RecoveryID
	ObserveRecoveryIDs func([]directory.RecoveryID)
}

// Route selects the connection and the queue of a message.
type Route struct {
	Lane Lane
	// Channel is that of a consensus or client loop. If it is 0, Lane selects one.
	Channel Channel
	// Caller is the loop on which Send is called, or nil. A message whose connection belongs to Caller
	// is written at the end of the turn, and wakes no other loop. Any other one wakes its owner then.
	Caller executor.Loop
	// AllowsUnlistedNode permits a destination that SetNodes has not listed, on a connection that it dials.
	AllowsUnlistedNode bool
}

// Network delivers messages on a best-effort basis: a message may be lost,
// delayed, duplicated or reordered, but never altered, and all copies of it reach
// the same process. Implementations are safe for concurrent use.
type Network interface {
	// Start begins to accept and deliver messages. It is called at most once.
	Start(local Local, handler Handler)
	// SetNodes replaces the addresses of the peers.
	SetNodes(nodes []directory.Node)
	// Send queues header followed by body as one message. It never blocks, never
	// calls the Handler inline and retains neither slice. A false result
	// guarantees that the message will not be delivered.
	Send(to directory.NodeID, route Route, header, body []byte) bool
	// Flush writes now what caller, on which it must be called, would write at the end of its turn.
	Flush(caller executor.Loop)
	// SetCompression selects whether frames within the region are compressed. Those to other regions always are.
	SetCompression(isEnabled bool)
	// SetRoundTrip passes the typical round trip in the region to the loops that carry requests.
	SetRoundTrip(roundTrip time.Duration)
}

// Handler receives the events of a Network, concurrently. It must not block.
type Handler interface {
	// HandleMessage must not retain message. caller is the loop on which it is called, or nil.
	HandleMessage(from directory.NodeID, message []byte, caller executor.Loop)
	// HandleDisconnect reports that the liveness connection to peer was closed or
	// could not be established.
	HandleDisconnect(peer directory.NodeID)
	// HandleChannelFailure reports that another channel to peer has stalled or could not be established.
	// isPersistent is false for the first of consecutive failed dials, after which a dial by peer may succeed.
	HandleChannelFailure(peer directory.NodeID, channel Channel, isPersistent bool)
}
