package transport

import (
	"slices"
	"sync"
)

const (
	// maxQueueBytes bounds the messages of one lane in a queue, except that an empty lane
	// accepts any one message.
	maxQueueBytes = 32 << 20
	// While the queues of all peers hold maxNodeQueueBytes, that bound is minQueueBytes.
	maxNodeQueueBytes = 512 << 20
	minQueueBytes     = 1 << 20
	// fullFrameBytes is the size from which a frame takes no further messages. It bounds how long
	// a new message waits for those of a lower priority.
	fullFrameBytes = 256 << 10
)

// framePool lets idle connections hold no send buffer.
var framePool = sync.Pool{New: func() any { return new([]byte) }}

// frameQueue holds the unsent messages of a connection. The messages of one lane keep their order,
// and a frame takes those of a lane only after all that wait in lanes of a higher priority.
type frameQueue struct {
	lanes [LaneCount]laneQueue
	// sizeBytes is the sum over lanes. Even an empty message has a size, that of its length prefix.
	sizeBytes int
}

// laneQueue holds the messages of one lane, divided into unfinished frames.
type laneQueue struct {
	frames    []*[]byte
	sizeBytes int
}

func newFrame() *[]byte {
	frame := framePool.Get().(*[]byte)
	*frame = startFrame(*frame)
	return frame
}

func (q *laneQueue) needsFrame(messageBytes int) bool {
	return len(q.frames) == 0 || len(*q.frames[len(q.frames)-1])+messageBytes > fullFrameBytes
}

// exceedsMinimum reports whether a message would start a frame beyond minQueueBytes in a lane that is not empty.
func (q *laneQueue) exceedsMinimum(messageBytes int) bool {
	return q.sizeBytes > 0 && q.sizeBytes+messageBytes > minQueueBytes && q.needsFrame(messageBytes)
}

// addMessage returns false if lane is full.
func (q *frameQueue) addMessage(lane Lane, header, body []byte) bool {
	queue := &q.lanes[lane]
	size := len(header) + len(body)
	if queue.sizeBytes > 0 && queue.sizeBytes+size > maxQueueBytes {
		return false
	}
	if queue.needsFrame(size) {
		queue.frames = append(queue.frames, newFrame())
	}
	last := queue.frames[len(queue.frames)-1]
	previousLength := len(*last)
	*last = appendMessage(*last, header, body)
	queue.sizeBytes += len(*last) - previousLength
	q.sizeBytes += len(*last) - previousLength
	return true
}

// takeFrame removes the next frame, which the caller finishes, and returns nil if there is none.
func (q *frameQueue) takeFrame() *[]byte {
	var frame *[]byte
	for _, lane := range LanesByPriority {
		queue := &q.lanes[lane]
		if len(queue.frames) == 0 {
			continue
		}
		first := queue.frames[0]
		messages := (*first)[frameHeaderBytes:]
		switch {
		case frame == nil:
			frame = first
		case len(*frame) >= fullFrameBytes || len(*frame)+len(messages) > maxPayloadBytes:
			return frame
		default:
			*frame = append(*frame, messages...)
			framePool.Put(first)
		}
		queue.removeFirstFrame(len(messages))
		q.sizeBytes -= len(messages)
		if len(queue.frames) > 0 {
			break
		}
	}
	return frame
}

// removeFirstFrame shifts the others, of which there are few, so that frames keeps its capacity.
func (q *laneQueue) removeFirstFrame(messageBytes int) {
	q.frames = slices.Delete(q.frames, 0, 1)
	q.sizeBytes -= messageBytes
}
