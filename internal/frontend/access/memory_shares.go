package access

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"

	"github.com/muralto/cutline/internal/flow"
)

// WaitReservation counts the rows that one stream holds while it waits for the rate limit. It is not safe for
// concurrent use.
type WaitReservation struct {
	share     *flow.Account
	heldBytes int
}

// OpenShare returns the share of the principal of c in use. Without TLS c is nil, and each call returns a new share.
func (c *Caller) OpenShare(use *flow.Account) *flow.Account {
	if c == nil {
		return use.OpenShare(nil)
	}
	return use.OpenShare(c.account)
}

// NewWaitReservation returns an empty reservation in use.
func (c *Caller) NewWaitReservation(use *flow.Account) *WaitReservation {
	return &WaitReservation{share: c.OpenShare(use)}
}

// ReserveBytes raises r to byteCount, or returns an error after which clients resume the stream.
func (r *WaitReservation) ReserveBytes(byteCount int) error {
	if byteCount > r.heldBytes && r.share.GetHeldBytes() == int64(r.heldBytes) {
		// The only reservation of a principal is never refused, so each principal makes progress.
		r.share.AddBytes(int64(byteCount - r.heldBytes))
		r.heldBytes = byteCount
	}
	if r.share.ResizeReservation(&r.heldBytes, max(r.heldBytes, byteCount)) {
		return nil
	}
	failure := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the responses that wait for the rate limit of this principal exceed its share of %d bytes; "+
			"open fewer streams at once", r.share.GetLimitBytes())
	failure.Reason = cutlinev1.ErrorReason_ERROR_REASON_UNREAD_STREAMS
	// With this delay, the Go client waits for its turn beyond its timeout.
	failure.RetryAfterMs = uint32(heartbeatInterval.Milliseconds())
	return failure
}

// ReleaseBytes empties r.
func (r *WaitReservation) ReleaseBytes() { r.share.ResizeReservation(&r.heldBytes, 0) }
