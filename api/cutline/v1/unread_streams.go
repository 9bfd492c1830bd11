package cutlinev1

import "strings"

const unreadStreamsMessage = "the unread responses of the streams of this connection exceed its share"

// NewUnreadStreamsError returns an error for which IsUnreadStreams holds. Clients reopen a stream after its code.
func NewUnreadStreamsError(shareBytes int64) *Error {
	return Errorf(ErrorCode_ERROR_CODE_UNAVAILABLE, "%s of %d bytes; open fewer streams at once", unreadStreamsMessage, shareBytes)
}

// IsUnreadStreams reports whether a stream was refused because of the other streams of its connection.
func (e *Error) IsUnreadStreams() bool {
	return strings.HasPrefix(e.GetMessage(), unreadStreamsMessage)
}
