package client

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// On a slow link, a response waits in the socket behind the other data of its client, and then shares the link with
// them frame by frame. That time is no silence of the node. A stream whose timeout has expired therefore sends a health
// check on its connection. The node serves the streams in turn, so a queued response begins to arrive before the answer.

const (
	// streamTagHeader identifies a call to http2Observer. Nodes ignore it.
	streamTagHeader = "cutline-stream-tag"
	// maxQueueDelay is the timeout of one health check behind the data of its connection.
	maxQueueDelay = time.Minute
	// maxDecodeDelay bounds the time from the last byte of a response to its delivery.
	maxDecodeDelay = 2 * time.Second
	// maxConnectionSilence ends the wait for a health check.
	maxConnectionSilence = channelProbeInterval + channelProbeTimeout
)

// streamInputSet holds the streamInputs of a Client.
type streamInputSet struct {
	lastTag atomic.Uint64
	byTag   sync.Map
}

// streamInput observes the responses of one gRPC stream before they are complete.
type streamInput struct {
	client  *Client
	channel *grpc.ClientConn
	// ctx opens the stream.
	ctx context.Context
	// share may be nil.
	share *scanShare
	// connection is nil until the call has been sent.
	connection atomic.Pointer[http2Observer]
	// receivedBytes and lastDataAt, an elapsed time, describe the DATA frames of the stream.
	receivedBytes, lastDataAt atomic.Int64
	// deliveredBytes is receivedBytes at the delivery of the last response.
	deliveredBytes atomic.Int64
	// watchdogAt is the elapsed time at which the last watchdog expires.
	watchdogAt time.Duration
}

// newStreamInput observes the stream that the caller opens on channel with the ctx of the result. The caller must cancel ctx.
func (c *Client) newStreamInput(ctx context.Context, channel *grpc.ClientConn, share *scanShare) *streamInput {
	tag := strconv.FormatUint(c.streamInputs.lastTag.Add(1), 10)
	input := &streamInput{client: c, channel: channel, share: share, ctx: metadata.AppendToOutgoingContext(ctx, streamTagHeader, tag)}
	c.streamInputs.byTag.Store(tag, input)
	context.AfterFunc(ctx, func() { c.streamInputs.byTag.Delete(tag) })
	return input
}

func (s *streamInput) recordData(byteCount int, now time.Duration) {
	s.lastDataAt.Store(int64(now))
	s.receivedBytes.Add(int64(byteCount))
	if s.share != nil {
		s.share.progressAt.Store(int64(now))
	}
}

func (s *streamInput) recordDelivery() { s.deliveredBytes.Store(s.receivedBytes.Load()) }

// awaitDelivery waits for a response whose last bytes have arrived. The answer to a health check can overtake its decoding.
func (s *streamInput) awaitDelivery(ctx context.Context) {
	const pollInterval = 10 * time.Millisecond
	receivedBytes, deadline := s.receivedBytes.Load(), time.Duration(s.lastDataAt.Load())+maxDecodeDelay
	for s.deliveredBytes.Load() < receivedBytes && s.client.getElapsed() < deadline && ctx.Err() == nil {
		time.Sleep(pollInterval)
	}
}

// getLastInputTime returns when the connection of s last had any input, or 0.
func (s *streamInput) getLastInputTime() time.Duration {
	if connection := s.connection.Load(); connection != nil {
		return time.Duration(connection.lastInputAt.Load())
	}
	return 0
}

// awaitProbe reports whether a health check that starts after the call ends before ctx, and before the connection
// of s has been silent for timeout or maxConnectionSilence.
func (s *streamInput) awaitProbe(ctx context.Context, timeout time.Duration) bool {
	connection := s.connection.Load()
	var hasEnded <-chan struct{}
	for connection != nil {
		remainingTime := s.getLastInputTime() + min(timeout, maxConnectionSilence) - s.client.getElapsed()
		if remainingTime <= 0 {
			break
		}
		if hasEnded == nil {
			hasEnded = connection.probes.requestProbe(s.client, s.channel)
		}
		select {
		case <-hasEnded:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(remainingTime):
		}
	}
	return false
}

// awaitQueuedResponses returns once s receives nothing during an awaitProbe, that fails, or isComplete returns true after one.
func (s *streamInput) awaitQueuedResponses(ctx context.Context, timeout time.Duration, isComplete func() bool) {
	defer s.awaitDelivery(ctx)
	for {
		previousBytes := s.receivedBytes.Load()
		if !s.awaitProbe(ctx, timeout) || s.receivedBytes.Load() == previousBytes || isComplete() {
			return
		}
	}
}

// startWatchdog calls handleTimeout after timeout, but not while a response of s is queued or arriving.
func (s *streamInput) startWatchdog(timeout time.Duration, handleTimeout func()) (stopWatchdog func()) {
	s.recordDelivery()
	s.watchdogAt = s.client.getElapsed() + timeout
	ctx, cancel := context.WithCancel(s.ctx)
	timer := time.AfterFunc(timeout, func() {
		if s.awaitQueuedResponses(ctx, timeout, func() bool { return false }); ctx.Err() == nil {
			handleTimeout()
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// findQueueEnd returns the last input time of the connection if s may have been queued until its failure err, or 0.
// A node answers within its timeout, and a health check after the watchdog shows that no response was queued.
func (s *streamInput) findQueueEnd(err error) time.Duration {
	connection := s.connection.Load()
	isTimelyAnswer := cutlinev1.FindError(err) != nil && s.client.getElapsed() < s.watchdogAt
	if connection == nil || isTimelyAnswer || time.Duration(connection.probes.answeredStartTime.Load()) >= s.watchdogAt {
		return 0
	}
	return s.getLastInputTime()
}

// probeSequence runs one health check of a connection at a time, for any number of streams.
type probeSequence struct {
	mutex     sync.Mutex
	isRunning bool
	// nextEnd is nil unless a further check is requested.
	nextEnd chan struct{}
	// answeredStartTime is the elapsed time at which the last check began that the node has answered.
	answeredStartTime atomic.Int64
}

// requestProbe returns a channel that is closed at the end of a check that starts after the call.
func (p *probeSequence) requestProbe(c *Client, channel *grpc.ClientConn) <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.nextEnd == nil {
		p.nextEnd = make(chan struct{})
	}
	if !p.isRunning {
		p.isRunning = true
		go p.runProbes(c, channel)
	}
	return p.nextEnd
}

func (p *probeSequence) runProbes(c *Client, channel *grpc.ClientConn) {
	for {
		p.mutex.Lock()
		hasEnded := p.nextEnd
		p.nextEnd, p.isRunning = nil, hasEnded != nil
		p.mutex.Unlock()
		if hasEnded == nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), maxQueueDelay)
		startTime := c.getElapsed()
		_, err := grpc_health_v1.NewHealthClient(channel).Check(ctx, new(grpc_health_v1.HealthCheckRequest))
		// Any status of the node has passed the queue of the connection.
		code := status.Code(err)
		if cutlinev1.FindError(err) != nil || code != codes.Unavailable && code != codes.Canceled && code != codes.DeadlineExceeded {
			p.answeredStartTime.Store(int64(startTime))
		}
		cancel()
		close(hasEnded)
	}
}
