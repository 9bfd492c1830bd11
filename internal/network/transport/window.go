package transport

import (
	"time"
)

const (
	// windowFrameCount is the number of frames that a connection may have in flight (journal/loops.md).
	windowFrameCount = 3
	// A frame of unheldFrameBytes fills its packets, so it gains nothing from waiting for the window.
	unheldFrameBytes = 64 << 10
	// A full window opens without a receipt after regionalHoldTimeout. A sender would otherwise never learn
	// that the peer's machine has restarted, which only a write reveals.
	regionalHoldTimeout = 20 * time.Millisecond
	// Between regions a receipt takes longer than any message should wait, so none is requested, and the
	// window always opens after remoteHoldTimeout.
	remoteHoldTimeout = 3 * time.Millisecond
)

// receipt is the part of a frame's header that moves the window of the opposite direction.
type receipt struct {
	// frameCount counts the frames with messages that the sender has received since its last receipt.
	frameCount int
	// isAnswerRequested asks for a receipt at the end of the receiver's turn, even without messages.
	isAnswerRequested bool
}

// window batches the messages of one connection without a timer. While it is full, messages join the
// next frame, so the frame rate falls as round trips and the peer's turns grow. It does no I/O.
type window struct {
	// Both counts stop at maxReceiptFrameCount. Like a receipt that arrives after confirmAll, that can
	// only open the window early.
	inFlightCount, unconfirmedCount int
	isReceiptDue                    bool
}

func (w *window) isFull() bool { return w.inFlightCount >= windowFrameCount }

// getMinFrameBytes returns how many bytes must be queued for a frame to leave now.
func (w *window) getMinFrameBytes() int {
	if w.isFull() {
		return unheldFrameBytes
	}
	return 1
}

// recordSent returns the receipt that the frame carries. Only a full window requests an answer, so on a
// connection with requests and replies nearly all receipts travel with messages.
func (w *window) recordSent(isCounted bool) receipt {
	if isCounted {
		w.inFlightCount = min(w.inFlightCount+1, maxReceiptFrameCount)
	}
	sent := receipt{frameCount: w.unconfirmedCount, isAnswerRequested: isCounted && w.isFull()}
	w.unconfirmedCount = 0
	w.isReceiptDue = false
	return sent
}

func (w *window) recordReceived(received receipt, hasMessages bool) {
	if hasMessages {
		w.unconfirmedCount = min(w.unconfirmedCount+1, maxReceiptFrameCount)
	}
	w.isReceiptDue = w.isReceiptDue || received.isAnswerRequested
	w.inFlightCount = max(0, w.inFlightCount-received.frameCount)
}

// confirmAll opens the window without a receipt.
func (w *window) confirmAll() { w.inFlightCount = 0 }
