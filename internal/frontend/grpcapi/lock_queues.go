package grpcapi

import (
	"container/list"
	"sync"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// The queues only limit how many waiters compete for a lock. They are in the memory of one node, and no result depends
// on them.

const (
	lockHeartbeatInterval = time.Second
	// lockTurnTimeout is three times the turn of a client that is running.
	lockTurnTimeout = 1500 * time.Millisecond
)

// lockQueueSet holds the calls of QueueForLock. Its zero value is empty.
type lockQueueSet struct {
	mutex sync.Mutex
	// queues has no empty queue.
	queues map[string]*lockQueue
}

// lockQueue has one channel for each waiter, which is closed at its turn. The first waiter has the turn.
type lockQueue struct {
	waiters list.List
	// turnTimer limits the turn of the first waiter.
	turnTimer *time.Timer
}

// addWaiter appends a waiter to the queue of key. The caller must call removeWaiter once.
func (s *lockQueueSet) addWaiter(key string) (turn <-chan struct{}, removeWaiter func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queues == nil {
		s.queues = map[string]*lockQueue{}
	}
	queue := s.queues[key]
	if queue == nil {
		queue = new(lockQueue)
		s.queues[key] = queue
	}
	channel := make(chan struct{})
	waiter := queue.waiters.PushBack(channel)
	if queue.waiters.Len() == 1 {
		s.startTurn(key, queue)
	}
	return channel, func() { s.removeWaiter(key, queue, waiter) }
}

func (s *lockQueueSet) removeWaiter(key string, queue *lockQueue, waiter *list.Element) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hadTurn := s.queues[key] == queue && queue.waiters.Front() == waiter
	queue.waiters.Remove(waiter)
	if !hadTurn {
		return
	}
	queue.turnTimer.Stop()
	if queue.waiters.Len() == 0 {
		delete(s.queues, key)
	} else {
		s.startTurn(key, queue)
	}
}

// startTurn requires s.mutex.
func (s *lockQueueSet) startTurn(key string, queue *lockQueue) {
	first := queue.waiters.Front()
	close(first.Value.(chan struct{}))
	queue.turnTimer = time.AfterFunc(lockTurnTimeout, func() { s.expireTurn(key, queue, first) })
}

// expireTurn gives all waiters the turn if first still has it. Any number of them may be paused or cut off too, and
// would otherwise each take lockTurnTimeout.
func (s *lockQueueSet) expireTurn(key string, queue *lockQueue, first *list.Element) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue.waiters.Front() != first {
		return
	}
	delete(s.queues, key)
	for waiter := first.Next(); waiter != nil; waiter = waiter.Next() {
		close(waiter.Value.(chan struct{}))
	}
}

func (s *leaseService) QueueForLock(
	request *cutlinev1.QueueForLockRequest, stream grpc.ServerStreamingServer[cutlinev1.QueueForLockResponse],
) error {
	if length := len(request.Key); length == 0 || length > cutlinev1.MaxKeyBytes {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "key has %d bytes; it must have 1 to %d", length, cutlinev1.MaxKeyBytes)
	}
	turn, removeWaiter := s.lockQueues.addWaiter(string(request.Key))
	defer removeWaiter()
	heartbeats := time.NewTicker(lockHeartbeatInterval)
	defer heartbeats.Stop()
	var turnEnd <-chan time.Time
	for {
		var err error
		select {
		case <-heartbeats.C:
			err = stream.Send(&cutlinev1.QueueForLockResponse{})
		case <-turn:
			turn = nil
			heartbeats.Stop()
			// It follows expireTurn, which would do nothing after removeWaiter.
			turnEnd = time.After(2 * lockTurnTimeout)
			err = stream.Send(&cutlinev1.QueueForLockResponse{HasTurn: true})
		case <-turnEnd:
			return nil
		case <-stream.Context().Done():
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", stream.Context().Err())
		case <-s.server.draining.Done():
			return newStoppingError()
		}
		if err != nil {
			return err
		}
	}
}
