package cutlinev1

import "strings"

// The errors that cells have stored in the format of v0.3 have these texts, and no reason.
const (
	leaseNotFoundMessage = "the lease does not exist, or has ended: "
	foreignLeaseMessage  = "the lease belongs to another principal: "
	unreadStreamsMessage = "the unread responses of the streams of this connection exceed its share"
)

// findReason returns e.Reason, or the reason that an error of v0.3 would have.
func (e *Error) findReason() ErrorReason {
	switch {
	case e.GetReason() != ErrorReason_ERROR_REASON_UNSPECIFIED:
		return e.Reason
	case strings.HasPrefix(e.GetMessage(), leaseNotFoundMessage):
		return ErrorReason_ERROR_REASON_LEASE_NOT_FOUND
	case strings.HasPrefix(e.GetMessage(), foreignLeaseMessage):
		return ErrorReason_ERROR_REASON_FOREIGN_LEASE
	case strings.HasPrefix(e.GetMessage(), unreadStreamsMessage):
		return ErrorReason_ERROR_REASON_UNREAD_STREAMS
	default:
		return ErrorReason_ERROR_REASON_UNSPECIFIED
	}
}

// RestoreReason sets the reason of an error that a cell has stored in the format of v0.3.
func (e *Error) RestoreReason() { e.Reason = e.findReason() }
