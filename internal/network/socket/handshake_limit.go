package socket

import "github.com/muralto/cutline/internal/platform/timeslice"

// HandshakeLimit bounds the TLS handshakes that compute at the same time. A burst would otherwise occupy every Go
// processor, and the goroutines of the WAL and of the event loops would queue behind all of it
// (journal/tail-causes.md). A handshake holds no slot during I/O, so a silent peer delays no other. nil is no limit.
type HandshakeLimit chan struct{}

// NewHandshakeLimit returns a limit of slotCount handshakes.
func NewHandshakeLimit(slotCount int) HandshakeLimit { return make(HandshakeLimit, slotCount) }

func (l HandshakeLimit) acquireSlot() {
	if l != nil {
		l <- struct{}{}
	}
}

func (l HandshakeLimit) releaseSlot() {
	if l != nil {
		<-l
		timeslice.Yield()
	}
}
