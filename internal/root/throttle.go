package root

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// A refusal costs a replica as many messages as an answer. After one, a node therefore suspends
// all its requests of that class, and resumes them at a lower rate, which each answer raises.

const (
	// The interval between the requests of a class is at least minSendInterval. A refusal
	// doubles it, to a value from minRefusedInterval to maxRetryDelay.
	minSendInterval    = 50 * time.Microsecond
	minRefusedInterval = 2 * time.Millisecond
	// An answer shortens the interval by 1/intervalDecayDivisor.
	intervalDecayDivisor = 8
	// The interval is reset after intervalResetDelay without a refusal.
	intervalResetDelay = 3 * time.Second
	// Unused intervals are saved for sendBurstDuration.
	sendBurstDuration = 5 * time.Millisecond
	// expiryInterval is the time between checks of the deadlines of queued attempts.
	expiryInterval = 25 * time.Millisecond
	// maxThrottledCount bounds the calls of one class that wait to be sent.
	maxThrottledCount = maxRequestCount / 4
)

// attemptKey is equal for attempts that one message can serve.
type attemptKey struct {
	target  directory.NodeID
	request string
}

// attempt is one request to one replica, for one or more calls. A call joins it only before it is
// sent, so the response is as new as that to a request of its own.
type attempt struct {
	attemptKey
	// deadline is the earliest of calls.
	deadline time.Duration
	calls    []*call
}

// throttle paces the attempts of one readClass. It belongs to the loop of its Client.
type throttle struct {
	client *Client
	// Large responses are not shared, so that the budget of the replica also bounds their decoding.
	canShare bool

	queue       []*attempt
	queuedByKey map[attemptKey]*attempt
	callCount   int
	hasTimer    bool

	interval, nextSendAt, refusedAt, expiredAt time.Duration
}

func (t *throttle) getElapsed() time.Duration { return t.client.config.Clock.GetElapsed() }

// submitAttempt passes one response to pending.handleResponse, or fails pending if the queue is full.
func (t *throttle) submitAttempt(pending *call, key attemptKey) {
	queued := t.queuedByKey[key]
	switch {
	case queued != nil:
		queued.calls, queued.deadline = append(queued.calls, pending), min(queued.deadline, pending.deadline)
	case t.callCount >= maxThrottledCount:
		pending.done(nil, newOverloaded())
		return
	default:
		queued = &attempt{attemptKey: key, deadline: pending.deadline, calls: []*call{pending}}
		if t.queue = append(t.queue, queued); t.canShare {
			t.queuedByKey[key] = queued
		}
	}
	t.callCount++
	t.drainQueue()
}

func (t *throttle) removeAttempt(removed *attempt) {
	delete(t.queuedByKey, removed.attemptKey)
	t.callCount -= len(removed.calls)
}

// drainQueue sends the attempts that are due, and sets a timer for the others.
func (t *throttle) drainQueue() {
	now := t.getElapsed()
	if now-t.refusedAt > intervalResetDelay {
		t.interval = minSendInterval
	}
	if now-t.expiredAt >= expiryInterval {
		t.expireAttempts(now)
	}
	for len(t.queue) > 0 && now >= t.nextSendAt {
		next := t.queue[0]
		t.queue[0], t.queue = nil, t.queue[1:]
		t.removeAttempt(next)
		t.nextSendAt = max(t.nextSendAt, now-sendBurstDuration) + t.interval
		t.client.sendRequest(next.target, []byte(next.request), next.deadline-now, func(received *response) {
			t.adjustInterval(received, now)
			next.deliverResponse(received)
		})
	}
	if len(t.queue) > 0 && !t.hasTimer {
		t.hasTimer = true
		t.client.config.Loop.PostAfter(min(max(t.nextSendAt-now, time.Millisecond), expiryInterval), func() {
			t.hasTimer = false
			t.drainQueue()
		})
	}
}

func (t *throttle) expireAttempts(now time.Duration) {
	t.expiredAt = now
	t.queue = slices.DeleteFunc(t.queue, func(queued *attempt) bool {
		if now < queued.deadline {
			return false
		}
		t.removeAttempt(queued)
		t.client.config.Loop.Post(func() { queued.deliverResponse(&response{err: newOverloaded()}) })
		return true
	})
}

// adjustInterval ignores the response to a request that was sent before the last refusal.
func (t *throttle) adjustInterval(received *response, sentAt time.Duration) {
	switch {
	case sentAt < t.refusedAt:
	case received.err.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED:
		t.refusedAt, t.interval = t.getElapsed(), min(max(2*t.interval, minRefusedInterval), maxRetryDelay)
		t.nextSendAt = t.refusedAt + maxRetryDelay/2 + time.Duration(t.client.config.Random.Int64N(int64(maxRetryDelay)))
	case received.err == nil:
		t.interval = max(t.interval-t.interval/intervalDecayDivisor, minSendInterval)
	}
}

func (a *attempt) deliverResponse(received *response) {
	for _, waiting := range a.calls {
		waiting.handleResponse(received)
	}
}
