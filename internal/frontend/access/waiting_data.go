package access

import cutlinev1 "github.com/muralto/cutline/api/cutline/v1"

// WaitReservation counts the rows that one stream holds while it waits for the rate limit. It is not safe for
// concurrent use.
type WaitReservation struct {
	share     *InputShare
	heldBytes int
}

// NewWaitReservation returns an empty reservation. Scans have their own budget, so that they end no feed.
func (c *Caller) NewWaitReservation(isScan bool) *WaitReservation {
	budget := &c.guard.waitingFeeds
	if isScan {
		budget = &c.guard.waitingScans
	}
	return &WaitReservation{share: budget.OpenShare(c)}
}

// ReserveBytes raises r to byteCount, or returns an error after which clients resume the stream.
func (r *WaitReservation) ReserveBytes(byteCount int) error {
	if r.share.ResizeReservation(&r.heldBytes, max(r.heldBytes, byteCount)) {
		return nil
	}
	failure := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the responses that wait for the rate limit of this principal exceed its share of %d bytes; "+
			"open fewer streams at once", MaxInputBytes)
	failure.Reason = cutlinev1.ErrorReason_ERROR_REASON_UNREAD_STREAMS
	// With this delay, the Go client waits for its turn beyond its timeout.
	failure.RetryAfterMs = uint32(heartbeatInterval.Milliseconds())
	return failure
}

// ReleaseBytes empties r.
func (r *WaitReservation) ReleaseBytes() { r.share.ResizeReservation(&r.heldBytes, 0) }
