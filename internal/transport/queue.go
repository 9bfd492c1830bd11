package transport

import "sync"

const (
	// maxQueueBytes bounds the messages of one lane in a queue, except that an empty queue
	// accepts any one message.
	maxQueueBytes = 32 << 20
	// maxSharedFrameBytes is the size up to which low-priority messages fill a frame.
	maxSharedFrameBytes = 256 << 10
)

// framePool lets idle connections hold no send buffer.
var framePool = sync.Pool{New: func() any { return new([]byte) }}

// frameQueue holds the unsent messages of a connection, as the frames that will carry them.
// Messages of one priority keep their order. An ordinary message joins the next frame, and so
// passes all but maxSharedFrameBytes, or one message, of low priority.
type frameQueue struct {
	// next is nil if the queue is empty.
	next *[]byte
	// backlog holds the later frames, which have only low-priority messages.
	backlog      []*[]byte
	backlogBytes int
}

func newFrame() *[]byte {
	frame := framePool.Get().(*[]byte)
	*frame = startFrame(*frame)
	return frame
}

// addMessage returns false if the queue is full.
func (q *frameQueue) addMessage(header, body []byte, isLowPriority bool) bool {
	size := len(header) + len(body)
	switch {
	case q.next == nil:
		q.next = newFrame()
	case isLowPriority && (len(q.backlog) > 0 || len(*q.next)+size > maxSharedFrameBytes):
		return q.addToBacklog(header, body)
	case len(*q.next)+size > maxQueueBytes:
		return false
	}
	*q.next = appendMessage(*q.next, header, body)
	return true
}

func (q *frameQueue) addToBacklog(header, body []byte) bool {
	size := len(header) + len(body)
	if len(q.backlog) > 0 && q.backlogBytes+size > maxQueueBytes {
		return false
	}
	if len(q.backlog) == 0 || len(*q.backlog[len(q.backlog)-1])+size > maxSharedFrameBytes {
		q.backlog, q.backlogBytes = append(q.backlog, newFrame()), q.backlogBytes+frameHeaderBytes
	}
	last := q.backlog[len(q.backlog)-1]
	q.backlogBytes -= len(*last)
	*last = appendMessage(*last, header, body)
	q.backlogBytes += len(*last)
	return true
}

// isNextFrameFull reports whether the next frame gains little from further messages.
func (q *frameQueue) isNextFrameFull() bool {
	return len(q.backlog) > 0 || q.next != nil && len(*q.next) >= maxSharedFrameBytes
}

// takeFrame removes the next frame, which the caller finishes, and returns nil if there is none.
func (q *frameQueue) takeFrame() *[]byte {
	frame := q.next
	if q.next = nil; len(q.backlog) > 0 {
		q.next, q.backlog[0], q.backlog = q.backlog[0], nil, q.backlog[1:]
		q.backlogBytes -= len(*q.next)
	}
	return frame
}
