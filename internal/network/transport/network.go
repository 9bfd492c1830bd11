// Package transport carries messages between nodes, as length-prefixed,
// checksummed frames over TCP.
package transport

import "github.com/muralto/cutline/internal/model/directory"

// MaxMessageBytes is the size limit of one message.
const MaxMessageBytes = 64 << 20

// Lane is a class of messages to a peer, with a queue of its own.
type Lane uint8

// Each of the first three lanes has a connection, and the others use one of those.
const (
	// LaneControl carries replication and read confirmation.
	LaneControl Lane = iota
	// LaneClient carries forwarded client operations and small calls.
	LaneClient
	// LaneBulk carries scan pages and file transfers.
	LaneBulk
	// LaneLiveness carries pings, votes and reports, ahead of LaneControl on its connection.
	LaneLiveness
	// LaneReply carries the results of LaneClient, ahead of that lane on its connection.
	LaneReply
	// LaneCount is the number of lanes.
	LaneCount

	connectionCount = LaneBulk + 1
)

// LanesByPriority starts with the lane that waits for no other. Work that finishes admitted
// requests precedes new requests, so an overloaded link drains instead of admitting more.
var LanesByPriority = [LaneCount]Lane{LaneLiveness, LaneControl, LaneReply, LaneClient, LaneBulk}

// Network delivers messages on a best-effort basis: a message may be lost,
// delayed, duplicated or reordered, but never altered, and all copies of it reach
// the same process. Implementations are safe for concurrent use.
type Network interface {
	// Start begins to accept and deliver messages as node self of clusterID.
	Start(clusterID string, self directory.NodeID, handler Handler)
	// SetNodes replaces the addresses of the peers.
	SetNodes(nodes []directory.Node)
	// Send queues header followed by body as one message. It never blocks, never
	// calls the Handler inline and retains neither slice. A false result
	// guarantees that the message will not be delivered.
	Send(to directory.NodeID, lane Lane, header, body []byte) bool
}

// Handler receives the events of a Network, concurrently. It must not block.
type Handler interface {
	// HandleMessage takes ownership of message.
	HandleMessage(from directory.NodeID, message []byte)
	// HandleDisconnect reports that the control connection to peer was closed or
	// could not be established.
	HandleDisconnect(peer directory.NodeID)
}
