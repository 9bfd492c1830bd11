package stream

import (
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

// journal/client-window.md has the measurements behind these values.
const (
	// The busy sessions of a loop divide loopWindowRequests among them. A few clients then send each operation
	// at once, while many, whose packets would saturate the loop or the network, send batches.
	loopWindowRequests = 16
	minWindowRequests  = 1
	maxWindowRequests  = 4
	// A receipt waits for one to two receiptTickInterval, in which a result usually arrives to carry it.
	receiptTickInterval = time.Millisecond
)

// window limits the messages that are in transit on one stream, in both directions. Whatever arises while a
// direction is at its limit joins its next message, so the packet rate falls as the round trip grows.
// Only messages with operations or results count, since the limits themselves must always get through.
//
// A window only forms batches. No result depends on it, and a client may ignore it.
type window struct {
	// receivedCount requests have arrived, and the last response has allowed requestLimit.
	receivedCount, requestLimit uint64
	// sentCount responses have left, and the last request has allowed responseLimit, or any number if that is 0.
	sentCount, responseLimit uint64
}

// isClientBlocked reports whether the client is waiting for a higher requestLimit. A client that sets no
// responseLimit does not use the window, so a receipt would be of no use to it.
func (w *window) isClientBlocked() bool {
	return w.responseLimit != 0 && w.receivedCount >= w.requestLimit
}

func (w *window) allowsResponse() bool { return w.responseLimit == 0 || w.sentCount < w.responseLimit }

// raiseRequestLimit acknowledges the received requests, and returns the limit for the next response.
func (w *window) raiseRequestLimit(busySessionCount int) uint64 {
	share := loopWindowRequests / max(busySessionCount, 1)
	w.requestLimit = w.receivedCount + uint64(min(max(share, minWindowRequests), maxWindowRequests))
	return w.requestLimit
}

// receiptTimer sends an empty response to each blocked client of a loop whose operations are all slow.
// Without it, an operation in another region, or in a cell without a leader, would delay all later ones.
type receiptTimer struct {
	timer executor.Timer
	// recent holds the receipts that have become pending since the last tick, and overdue those of the tick before.
	recent, overdue []pendingReceipt
}

// pendingReceipt is obsolete once its session has sent a higher limit than requestLimit.
type pendingReceipt struct {
	session      *session
	requestLimit uint64
}

func (r *receiptTimer) scheduleReceipt(blocked *session) {
	r.recent = append(r.recent, pendingReceipt{blocked, blocked.window.requestLimit})
	if !r.timer.IsSet() {
		r.timer.Reset(receiptTickInterval)
	}
}

func (r *receiptTimer) handleTick() {
	for _, receipt := range r.overdue {
		if receipt.session.window.requestLimit == receipt.requestLimit {
			receipt.session.requestResponse()
		}
	}
	clear(r.overdue)
	r.overdue, r.recent = r.recent, r.overdue[:0]
	if len(r.overdue) > 0 {
		r.timer.Reset(receiptTickInterval)
	}
}
