package transport

// This file holds the parts of a connection that do no I/O. The simulation uses them too, so its
// queues have the same bounds and priorities as those of TCP.

// SharesConnections reports whether a node with regionalPeerCount peers in its region sends
// client messages to those peers on the control connection.
func SharesConnections(regionalPeerCount int) bool { return regionalPeerCount > maxUnpacedPeerCount }

// SelectConnection returns the lane that names the connection which carries lane.
func SelectConnection(lane Lane, hasSharedConnection bool) Lane {
	switch {
	case lane == LaneBulk:
		return LaneBulk
	case lane == LaneLiveness || lane == LaneControl || hasSharedConnection:
		return LaneControl
	default:
		return LaneClient
	}
}

// SendQueue holds the unsent messages of one connection. Its zero value is empty. It is not safe
// for concurrent use.
type SendQueue struct{ frames frameQueue }

// AddMessage copies header followed by body as one message. It returns false if lane is full.
func (q *SendQueue) AddMessage(lane Lane, header, body []byte) bool {
	return q.frames.addMessage(lane, header, body)
}

// TakeFrame removes the next frame, and returns its messages and its size. sizeBytes is 0 if q is empty.
func (q *SendQueue) TakeFrame() (messages [][]byte, sizeBytes int) {
	frame := q.frames.takeFrame()
	if frame == nil {
		return nil, 0
	}
	// The queue has encoded the frame itself, so it is well formed.
	_ = splitMessages((*frame)[frameHeaderBytes:], func(message []byte) { messages = append(messages, message) })
	return messages, len(*frame)
}
