package linkemulation

import (
	"context"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/directory"
	"github.com/muralto/cutline/internal/transport"
)

const (
	// maxQueueBytes bounds the messages in flight from one region. Like a router,
	// a full queue drops what arrives.
	maxQueueBytes      = 4 * transport.MaxMessageBytes
	eventOverheadBytes = 64
)

// event is a message or a disconnect on its way to the handler.
type event struct {
	from         directory.NodeID
	message      []byte
	isDisconnect bool
	dueAt        time.Time
}

func (e event) getSizeBytes() int { return len(e.message) + eventOverheadBytes }

// delayQueue delivers events in arrival order, none before its due time.
type delayQueue struct {
	eventQueued chan struct{}

	mutex     sync.Mutex
	events    []event
	sizeBytes int
}

func newDelayQueue() *delayQueue { return &delayQueue{eventQueued: make(chan struct{}, 1)} }

func (q *delayQueue) pushEvent(pushed event) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sizeBytes+pushed.getSizeBytes() > maxQueueBytes {
		return
	}
	q.events, q.sizeBytes = append(q.events, pushed), q.sizeBytes+pushed.getSizeBytes()
	select {
	case q.eventQueued <- struct{}{}:
	default:
	}
}

func (q *delayQueue) popEvent() (popped event, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.events) == 0 {
		return event{}, false
	}
	popped, q.events[0] = q.events[0], event{}
	q.events, q.sizeBytes = q.events[1:], q.sizeBytes-popped.getSizeBytes()
	return popped, true
}

// deliverEvents calls deliver with each event when it is due, until ctx ends.
func (q *delayQueue) deliverEvents(ctx context.Context, deliver func(event)) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		next, found := q.popEvent()
		if !found {
			select {
			case <-q.eventQueued:
			case <-ctx.Done():
			}
			continue
		}
		if delay := time.Until(next.dueAt); delay > 0 {
			timer.Reset(delay)
			select {
			case <-timer.C:
			case <-ctx.Done():
				return
			}
		}
		deliver(next)
	}
}
