package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// If all waiters of a lock competed for each release, a handover would cost a grant, a put and a revocation for each.
// A waiter therefore first needs the turn among those of its Client, and then among those of its node. After
// lockTurnDuration it passes the turn on and keeps watching, so the competitors of a release grow only with the time
// for which the lock was held. A turn grants nothing, and every failure of a queue counts as one.

const (
	lockTurnDuration = 500 * time.Millisecond
	// lockQueueTimeout is three heartbeat intervals of Leases.QueueForLock.
	lockQueueTimeout = 3 * time.Second
	// maxNodeQueueCount keeps the calls of QueueForLock far below the limit of a connection, which renewals share.
	maxNodeQueueCount = 256
)

// lockQueueSet holds the waiters of a Client. Its zero value is empty.
type lockQueueSet struct {
	mutex sync.Mutex
	// queues has no queue without a waiter.
	queues map[string]*lockQueue
}

type lockQueue struct {
	// turn holds a value while a waiter has the turn.
	turn        chan struct{}
	waiterCount int
}

// addWaiterCount adds delta to the waiterCount of the queue of key, and returns both.
func (s *lockQueueSet) addWaiterCount(key string, delta int) (_ *lockQueue, waiterCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queues == nil {
		s.queues = map[string]*lockQueue{}
	}
	queue := s.queues[key]
	if queue == nil {
		queue = &lockQueue{turn: make(chan struct{}, 1)}
		s.queues[key] = queue
	}
	queue.waiterCount += delta
	if queue.waiterCount == 0 {
		delete(s.queues, key)
	}
	return queue, queue.waiterCount
}

func (s *lockQueueSet) countQueues() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queues)
}

// waitForLockTurn returns once the caller should compete for the lock at key, or ctx has ended. The caller must call
// endTurn after its attempt.
func (c *Client) waitForLockTurn(ctx context.Context, key string, queue *lockQueue) (endTurn func()) {
	select {
	case queue.turn <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	callContext, cancelCall := context.WithCancel(ctx)
	if c.lockQueues.countQueues() <= maxNodeQueueCount {
		c.waitForTurnAtNode(callContext, cancelCall, key)
	}
	passTurn := sync.OnceFunc(func() {
		cancelCall()
		<-queue.turn
	})
	turnTimer := time.AfterFunc(lockTurnDuration, passTurn)
	return func() {
		turnTimer.Stop()
		passTurn()
	}
}

// waitForTurnAtNode makes one call of QueueForLock, whose turn lasts until ctx ends. cancel ends ctx.
func (c *Client) waitForTurnAtNode(ctx context.Context, cancel func(), key string) {
	watchdog := time.AfterFunc(lockQueueTimeout, cancel)
	defer watchdog.Stop()
	state := rpc{client: c, timeout: lockQueueTimeout}
	_ = state.runAttempts(ctx, func(channel *grpc.ClientConn) error {
		stream, err := cutlinev1.NewLeasesClient(channel).QueueForLock(ctx, &cutlinev1.QueueForLockRequest{Key: []byte(key)})
		var response *cutlinev1.QueueForLockResponse
		for err == nil && !response.GetHasTurn() {
			watchdog.Reset(lockQueueTimeout)
			response, err = stream.Recv()
		}
		// The following calls report an error that lasts.
		return nil
	})
}
