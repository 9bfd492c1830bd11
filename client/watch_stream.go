package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// A watch overflows if its unread updates exceed maxWatchQueueBytes, or if it has some while those
	// of its stream exceed maxWatchStreamBytes.
	maxWatchQueueBytes  = 4 << 20
	maxWatchStreamBytes = 64 << 20
	// A request of a stream ends at maxWatchRequestBytes.
	maxWatchRequestBytes = 1 << 20
	// A node holds two responses of a stream outside its socket. The next has the update of a waiting watch, or Backlogged.
	maxQueuedWatchResponseCount = 3
)

// errWatchOverflow follows the last queued update of a watch whose caller is slow. The watch then
// starts again from that update.
var errWatchOverflow = errors.New("the queue of the watch is full")

// watchStreamSet holds the Watch stream of each channel that has watches. Its mutex guards the
// streams and their queues too.
type watchStreamSet struct {
	mutex   sync.Mutex
	streams map[*grpc.ClientConn]*watchStream
}

// watchStream has one goroutine that sends, and one that receives.
type watchStream struct {
	set     *watchStreamSet
	channel *grpc.ClientConn
	cancel  context.CancelFunc
	input   *streamInput
	// responseCount is the number of dispatched responses. It does not need the mutex.
	responseCount atomic.Int64
	// changed signals unsent requests, space in a queue, and the end of the stream.
	changed    sync.Cond
	hasEnded   bool
	lastID     uint64
	queues     map[uint64]*watchQueue
	queueBytes int
	// starts and cancels are unsent.
	starts  []*cutlinev1.StartWatch
	cancels []uint64
}

// watchQueue holds the unread updates of one watch.
type watchQueue struct {
	stream  *watchStream
	id      uint64
	isReady chan struct{}
	updates []*cutlinev1.WatchUpdate
	bytes   int
	// These are set by a response that reports a wait for the rate limit or for other watches, and cleared by the reader.
	isRateLimited, isBacklogged atomic.Bool
	// err follows updates.
	err error
}

// startWatch retains start. The caller closes the result.
func (set *watchStreamSet) startWatch(c *Client, channel *grpc.ClientConn, start *cutlinev1.StartWatch) *watchQueue {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	s := set.streams[channel]
	if s == nil {
		ctx, cancel := context.WithCancel(context.Background())
		s = &watchStream{set: set, channel: channel, cancel: cancel, queues: map[uint64]*watchQueue{}}
		s.input = c.newStreamInput(ctx, channel, nil)
		s.changed.L = &set.mutex
		if set.streams == nil {
			set.streams = map[*grpc.ClientConn]*watchStream{}
		}
		set.streams[channel] = s
		go s.receiveResponses(s.input.ctx)
	}
	queue := &watchQueue{stream: s, isReady: make(chan struct{}, 1)}
	if len(s.queues) == cutlinev1.MaxWatchCount {
		queue.err = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the client has %d watches; that is the limit", len(s.queues))
		queue.signalReady()
		return queue
	}
	s.lastID++
	start.Id, queue.id, s.queues[s.lastID] = s.lastID, s.lastID, queue
	s.starts = append(s.starts, start)
	s.changed.Broadcast()
	return queue
}

func (s *watchStream) receiveResponses(ctx context.Context) {
	stream, err := cutlinev1.NewFeedClient(s.channel).Watch(ctx)
	if err == nil {
		go s.sendRequests(stream)
	}
	for err == nil {
		var response *cutlinev1.WatchResponse
		if response, err = stream.Recv(); err == nil {
			s.dispatchUpdates(response.Updates)
			if response.RateLimited || response.Backlogged {
				s.reportRateLimit(response.RateLimited)
			}
			s.input.recordDelivery()
			s.responseCount.Add(1)
		}
	}
	if errors.Is(err, io.EOF) {
		err = newUnavailable("the node has ended the stream")
	}
	s.set.mutex.Lock()
	defer s.set.mutex.Unlock()
	for _, queue := range s.queues {
		queue.endWatch(err)
	}
	s.endStream()
}

// awaitQueuedUpdates returns once the updates that the node has ready at the call are dispatched. It does not
// wait for the later ones of a busy stream.
func (s *watchStream) awaitQueuedUpdates(ctx context.Context, timeout time.Duration) {
	var finalCount int64
	s.input.awaitQueuedResponses(ctx, timeout, func() bool {
		finalCount = cmp.Or(finalCount, s.responseCount.Load()+maxQueuedWatchResponseCount)
		return s.responseCount.Load() >= finalCount
	})
}

func (s *watchStream) sendRequests(stream cutlinev1.Feed_WatchClient) {
	// Recv reports the error of a failed Send.
	for request := s.waitForRequest(); request != nil && stream.Send(request) == nil; {
		request = s.waitForRequest()
	}
}

// waitForRequest returns nil at the end of the stream.
func (s *watchStream) waitForRequest() *cutlinev1.WatchRequest {
	s.set.mutex.Lock()
	defer s.set.mutex.Unlock()
	for !s.hasEnded && len(s.starts)+len(s.cancels) == 0 {
		s.changed.Wait()
	}
	if s.hasEnded {
		return nil
	}
	request := &cutlinev1.WatchRequest{Cancel: s.cancels}
	for size := 0; len(s.starts) > 0 && size < maxWatchRequestBytes; s.starts = s.starts[1:] {
		if start := s.starts[0]; s.queues[start.Id] != nil {
			request.Start, size = append(request.Start, start), size+start.SizeVT()
		}
	}
	s.cancels = nil
	return request
}

func (s *watchStream) dispatchUpdates(updates []*cutlinev1.WatchUpdate) {
	s.set.mutex.Lock()
	defer s.set.mutex.Unlock()
	for _, update := range updates {
		// The only watch of a stream delays no other, so it can use the flow control of gRPC.
		for queue := s.queues[update.Id]; queue != nil && queue.err == nil && len(s.queues) == 1 && queue.bytes > maxWatchQueueBytes; {
			s.changed.Wait()
		}
		switch queue := s.queues[update.Id]; {
		case queue == nil:
		case update.Error != nil:
			queue.endWatch(update.Error)
		case queue.bytes > maxWatchQueueBytes || queue.bytes > 0 && s.queueBytes > maxWatchStreamBytes:
			queue.endWatch(errWatchOverflow)
		default:
			size := update.SizeVT()
			queue.updates, queue.bytes, s.queueBytes = append(queue.updates, update), queue.bytes+size, s.queueBytes+size
			queue.signalReady()
		}
	}
}

// reportRateLimit reports a wait for other watches unless isRateLimited.
func (s *watchStream) reportRateLimit(isRateLimited bool) {
	s.set.mutex.Lock()
	defer s.set.mutex.Unlock()
	for _, queue := range s.queues {
		if isRateLimited {
			queue.isRateLimited.Store(true)
		} else {
			queue.isBacklogged.Store(true)
		}
		queue.signalReady()
	}
}

func (s *watchStream) endStream() {
	if !s.hasEnded {
		s.hasEnded = true
		s.cancel()
		delete(s.set.streams, s.channel)
		s.changed.Broadcast()
	}
}

func (q *watchQueue) signalReady() {
	select {
	case q.isReady <- struct{}{}:
	default:
	}
}

// endWatch removes q from its stream, and ends that with its last watch.
func (q *watchQueue) endWatch(err error) {
	s := q.stream
	if q.err != nil {
		return
	}
	q.err = err
	q.signalReady()
	delete(s.queues, q.id)
	s.cancels = append(s.cancels, q.id)
	if s.changed.Broadcast(); len(s.queues) == 0 {
		s.endStream()
	}
}

// takeUpdates exchanges the unread updates for spare, and returns the error that follows them.
func (q *watchQueue) takeUpdates(spare []*cutlinev1.WatchUpdate) ([]*cutlinev1.WatchUpdate, error) {
	s := q.stream
	s.set.mutex.Lock()
	defer s.set.mutex.Unlock()
	if q.bytes > maxWatchQueueBytes {
		s.changed.Broadcast()
	}
	updates := q.updates
	q.updates, q.bytes, s.queueBytes = spare[:0], 0, s.queueBytes-q.bytes
	return updates, q.err
}

func (q *watchQueue) closeQueue() {
	s := q.stream
	s.set.mutex.Lock()
	defer s.set.mutex.Unlock()
	q.endWatch(context.Canceled)
	q.updates, q.bytes, s.queueBytes = nil, 0, s.queueBytes-q.bytes
	s.changed.Broadcast()
}
