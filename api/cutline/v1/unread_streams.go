package cutlinev1

// NewUnreadStreamsError returns an error for which IsUnreadStreams holds. Clients reopen a stream after its code.
func NewUnreadStreamsError(shareBytes int64) *Error {
	failure := Errorf(ErrorCode_ERROR_CODE_UNAVAILABLE, "%s of %d bytes; open fewer streams at once", unreadStreamsMessage, shareBytes)
	failure.Reason = ErrorReason_ERROR_REASON_UNREAD_STREAMS
	return failure
}

// IsUnreadStreams reports whether a stream was refused because of the other streams of its connection.
func (e *Error) IsUnreadStreams() bool {
	return e.findReason() == ErrorReason_ERROR_REASON_UNREAD_STREAMS
}
