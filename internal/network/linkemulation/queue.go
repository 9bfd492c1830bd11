package linkemulation

import (
	"sync"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// maxQueueBytes bounds the messages in flight from one region. Like a router,
	// a full queue drops what arrives.
	maxQueueBytes      = 4 * transport.MaxMessageBytes
	eventOverheadBytes = 64
)

// event is a message or a disconnect on its way to the handler.
type event struct {
	from    directory.NodeID
	message []byte
	// caller is the loop that delivers the event, or nil after a delay.
	caller       executor.Loop
	isDisconnect bool
	dueAt        time.Time
}

func (e event) getSizeBytes() int { return len(e.message) + eventOverheadBytes }

// delayQueue delivers events in arrival order, none before its due time.
type delayQueue struct {
	// alarm is set for the first event. The sender of that event sets it, and so wakes no goroutine.
	alarm clock.Alarm

	mutex     sync.Mutex
	events    []event
	sizeBytes int
}

func (q *delayQueue) pushEvent(pushed event) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sizeBytes+pushed.getSizeBytes() > maxQueueBytes {
		return
	}
	if q.events, q.sizeBytes = append(q.events, pushed), q.sizeBytes+pushed.getSizeBytes(); len(q.events) == 1 {
		q.alarm.Set(time.Until(pushed.dueAt))
	}
}

// popDueEvent sets the alarm if the first event is not yet due.
func (q *delayQueue) popDueEvent() (popped event, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.events) == 0 {
		return event{}, false
	}
	if delay := time.Until(q.events[0].dueAt); delay > 0 {
		q.alarm.Set(delay)
		return event{}, false
	}
	popped, q.events[0] = q.events[0], event{}
	q.events, q.sizeBytes = q.events[1:], q.sizeBytes-popped.getSizeBytes()
	return popped, true
}

// deliverEvents calls deliver with each event when it is due, until the alarm is closed.
func (q *delayQueue) deliverEvents(deliver func(event)) {
	for q.alarm.Wait() {
		for next, found := q.popDueEvent(); found; next, found = q.popDueEvent() {
			deliver(next)
		}
	}
}
