package peer

import (
	"time"

	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A node that derives the order of revisions from clocks needs all nodes to keep revisions behind the fastest
// clock. Its pings request that, and each receiver repeats the request in its own pings. The flag follows the send
// time, which earlier releases echo without decoding it.

// revisionOrderDelay covers the propagation of the request, and the lead that a cell may have had before it.
const revisionOrderDelay = time.Duration(clock.MaxRevisionLead)*time.Microsecond + 300*time.Millisecond

// NeedsRevisionOrder reports whether some node of the cluster is known to have called MeasureAllClocks.
func (e *Endpoint) NeedsRevisionOrder() bool { return e.clockSpread.orderRequestedAt.Load() != nil }

func (e *Endpoint) requestRevisionOrder() {
	if !e.NeedsRevisionOrder() {
		e.clockSpread.orderRequestedAt.CompareAndSwap(nil, new(e.config.Clock.GetElapsed()))
	}
}

func (e *Endpoint) hasRevisionOrder(now time.Duration) bool {
	requestedAt := e.clockSpread.orderRequestedAt.Load()
	return requestedAt != nil && now-*requestedAt >= revisionOrderDelay
}

func (e *Endpoint) appendOrderRequest(ping []byte) []byte {
	if e.NeedsRevisionOrder() {
		return codec.AppendBool(ping, true)
	}
	return ping
}

// readSendTime decodes the end of a ping or a pong, and adopts its request.
func (e *Endpoint) readSendTime(reader *codec.Reader) time.Duration {
	sentAt := time.Duration(reader.ReadInt())
	if reader.HasMore() && reader.ReadBool() {
		e.requestRevisionOrder()
	}
	return sentAt
}
