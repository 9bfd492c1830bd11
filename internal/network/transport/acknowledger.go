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
	// deferred, if set, limits the effect to the frames that it reads in rounds.
	deferred *inboundSocket
}

// newAcknowledger returns nil unless key names a connection that carries two lanes, or
// inbound takes part in rounds.
func (t *TCP) newAcknowledger(inbound *inboundSocket, key inboundKey) *acknowledger {
	if inbound.deferral != nil {
		return &acknowledger{socket: inbound.Conn, deferred: inbound}
	}
	if source := t.findPeer(key.source); key.lane != LaneControl || source == nil || !source.hasSharedConnection.Load() {
		return nil
	}
	return &acknowledger{socket: inbound.Conn}
}

// recordFrame does nothing if a is nil.
func (a *acknowledger) recordFrame() {
	if a != nil && (a.deferred == nil || a.deferred.isInRound) {
		if a.frameCount++; a.frameCount%framesPerAcknowledgement == 0 {
			acknowledgeAndDelay(a.socket)
		}
	}
}
