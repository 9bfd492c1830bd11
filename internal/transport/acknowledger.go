package transport

import "net"

// framesPerAcknowledgement is at most the smallest congestion window of a connection without
// loss, so that the sender does not wait for the kernel's timer.
const framesPerAcknowledgement = 4

// acknowledger reduces the bare TCP acknowledgements of an inbound connection. No data flows
// back on it, so the kernel would answer each frame with a packet that costs as much as the
// frame (journal/forwarding.md). It still acknowledges large frames at once, and any after 40 ms.
type acknowledger struct {
	socket     net.Conn
	frameCount int
}

// newAcknowledger returns nil unless key names a connection that carries two lanes.
func (t *TCP) newAcknowledger(socket net.Conn, key inboundKey) *acknowledger {
	if source := t.findPeer(key.source); key.lane != LaneControl || source == nil || !source.hasSharedConnection.Load() {
		return nil
	}
	return &acknowledger{socket: socket}
}

// recordFrame does nothing if a is nil.
func (a *acknowledger) recordFrame() {
	if a != nil {
		if a.frameCount++; a.frameCount%framesPerAcknowledgement == 0 {
			acknowledgeAndDelay(a.socket)
		}
	}
}
