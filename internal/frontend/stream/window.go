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
	// A receipt waits for one to two receiptTickInterval, in which a result of its request usually arrives to carry it.
	receiptTickInterval = 2 * time.Millisecond
)

// window limits the messages that are in transit on one stream, in both directions. Whatever arises while a
// direction is at its limit joins its next message, so the packet rate falls as the round trip grows.
// Only messages with operations or results count, since the limits themselves must always get through.
//
// A window only forms batches. No result depends on it, and a client may ignore it.
type window struct {
	// receivedCount requests have arrived, and the next response acknowledges the first acknowledgedCount.
	//
	// A request is acknowledged with its own first result, or else by the receiptTimer. If the results of earlier
	// requests carried its receipt, a client on a fast network would send in every turn of the loop. Each turn would
	// then read and write all connections, and an operation waits for several turns.
	receivedCount, acknowledgedCount uint64
	// requestLimit is that of the last response.
	requestLimit uint64
	// sentCount responses have left, and the last request has allowed responseLimit, or any number if that is 0.
	sentCount, responseLimit uint64
}

// isClientBlocked reports whether the client is waiting for a higher requestLimit. A client that sets no
// responseLimit does not use the window, so a receipt would be of no use to it.
func (w *window) isClientBlocked() bool {
	return w.responseLimit != 0 && w.receivedCount >= w.requestLimit
}

// allowsResponse makes the results of earlier requests wait for a pending receipt. A blocked client soon gets that
// in any case, so a busy connection exchanges one response for each request.
func (w *window) allowsResponse() bool {
	isReceiptPending := w.isClientBlocked() && w.acknowledgedCount < w.receivedCount
	return w.responseLimit == 0 || w.sentCount < w.responseLimit && !isReceiptPending
}

// acknowledgeRequests acknowledges the requests through requestNumber, and reports whether any of them was not.
func (w *window) acknowledgeRequests(requestNumber uint64) bool {
	if requestNumber <= w.acknowledgedCount {
		return false
	}
	w.acknowledgedCount = requestNumber
	return true
}

// updateRequestLimit returns the limit for the next response.
func (w *window) updateRequestLimit(busySessionCount int) uint64 {
	share := loopWindowRequests / max(busySessionCount, 1)
	w.requestLimit = w.acknowledgedCount + uint64(min(max(share, minWindowRequests), maxWindowRequests))
	return w.requestLimit
}

// receiptTimer sends an empty response to each blocked client of a loop whose operations are all slow.
// Without it, an operation in another region, or in a cell without a leader, would delay all later ones.
type receiptTimer struct {
	timer executor.Timer
	// recent holds the receipts that have become pending since the last tick, and overdue those of the tick before.
	recent, overdue []pendingReceipt
}

// pendingReceipt is obsolete once its session has acknowledged the request with requestNumber.
type pendingReceipt struct {
	session       *session
	requestNumber uint64
}

// scheduleReceipt acknowledges the last request of source after a delay.
func (r *receiptTimer) scheduleReceipt(source *session) {
	r.recent = append(r.recent, pendingReceipt{source, source.window.receivedCount})
	if !r.timer.IsSet() {
		r.timer.Reset(receiptTickInterval)
	}
}

func (r *receiptTimer) handleTick() {
	for _, receipt := range r.overdue {
		window := &receipt.session.window
		isNew := window.acknowledgeRequests(receipt.requestNumber)
		if isNew && window.isClientBlocked() {
			receipt.session.requestResponse()
		}
	}
	clear(r.overdue)
	r.overdue, r.recent = r.recent, r.overdue[:0]
	if len(r.overdue) > 0 {
		r.timer.Reset(receiptTickInterval)
	}
}
