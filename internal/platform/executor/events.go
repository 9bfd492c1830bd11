//go:build unix

package executor

import "golang.org/x/sys/unix"

// Events is a set of conditions of a file descriptor.
type Events uint8

const (
	// Readable means that a read does not block.
	Readable Events = 1 << iota
	// Writable means that a write does not block.
	Writable
	// Failed means an error or a hang-up. It is reported even if it was not requested.
	Failed
)

// readyDescriptor is one result of a poller.
type readyDescriptor struct {
	descriptor int
	events     Events
}

// encodeEvents returns the mask of events for poll. epoll uses the same bits.
func encodeEvents(events Events) (mask int16) {
	if events&Readable != 0 {
		mask |= unix.POLLIN
	}
	if events&Writable != 0 {
		mask |= unix.POLLOUT
	}
	return mask
}

func decodeEvents(mask int16) (events Events) {
	if mask&unix.POLLIN != 0 {
		events |= Readable
	}
	if mask&unix.POLLOUT != 0 {
		events |= Writable
	}
	if mask&(unix.POLLERR|unix.POLLHUP|unix.POLLNVAL) != 0 {
		events |= Failed
	}
	return events
}
