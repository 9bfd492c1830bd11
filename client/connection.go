package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

// connection is the operation stream to one node, and a gRPC channel for all other RPCs.
// They fail as soon as the stream shows that the node is not live.
type connection struct {
	endpoint *endpoint
	// getChannel creates the channel on its first call. It does not need the mutex.
	getChannel func() (*grpc.ClientConn, error)
	cancel     context.CancelFunc
	// transport is set before the first response.
	transport transport
	openedAt  time.Duration

	queue    []*call
	inFlight map[uint64]*call
	// rpcCount is the number of other RPCs that use the channel.
	rpcCount int

	// isSending is set while one goroutine owns frame and the sending side of transport.
	isSending bool
	frame     []byte
	// nextDue links Client.due.
	nextDue          *connection
	lastSendAt       time.Duration
	isPacingTimerSet bool
	// suggestedInterval is the send interval of the last response.
	suggestedInterval time.Duration

	// silence is the time since the last response, and pingAge the time since the
	// first unanswered ping. They exclude the time in which this process did not run.
	silence, pingAge    time.Duration
	isPinged, isPingDue bool
	// roundTrip is the shortest time that any response has taken.
	roundTrip      time.Duration
	latency        recentLatency
	lastResponseAt time.Duration

	clock                              clusterClock
	hasResponded, isDraining, isClosed bool
	// isSlow is the field slow of the last response.
	isSlow bool
}

func (n *connection) isReady() bool { return n.clock.isValid && !n.isDraining }
func (n *connection) isBusy() bool  { return len(n.queue)+len(n.inFlight)+n.rpcCount > 0 }

// openChannel returns a channel to address, which connects on first use.
func (c *Client) openChannel(address string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	options = append(options, c.certificates.NewDialOption())
	return grpc.NewClient("passthrough:///"+address, append(options, dialOptions...)...)
}

func (c *Client) openConnection(target *endpoint, now time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	opened := &connection{endpoint: target, cancel: cancel, openedAt: now, inFlight: map[uint64]*call{}}
	opened.getChannel = sync.OnceValues(func() (*grpc.ClientConn, error) {
		channel, err := c.openChannel(target.address)
		if err == nil {
			context.AfterFunc(ctx, func() { _ = channel.Close() }) // It fails only if it is called twice.
		}
		return channel, err
	})
	target.connection = opened
	go func() {
		err := c.runStream(ctx, opened)
		c.mutex.Lock()
		defer c.unlockAndFlush()
		if !opened.isClosed {
			now := c.getElapsed()
			c.failConnection(opened, status.Convert(err).Message(), now)
			c.recordRejection(target, err)
			c.updateConnections(now)
		}
	}()
}

// closeConnection ends closed, and passes its calls on to other connections.
func (c *Client) closeConnection(closed *connection, reason string) {
	closed.isClosed = true
	closed.cancel()
	closed.endpoint.connection = nil
	c.retryLostAttempts(closed, newUnavailable("%s", reason))
	c.unqueueCalls(closed)
}

func (c *Client) unqueueCalls(source *connection) {
	c.unrouted = append(c.unrouted, source.queue...)
	source.queue = nil
}

func (c *Client) openTransport(ctx context.Context, source *connection) (transport, error) {
	handleTimer := func() { c.handlePacingTimer(source) }
	if !c.config.UseGRPCStream {
		return openFrameTransport(ctx, source.endpoint.address, c.certificates, handleTimer)
	}
	channel, err := source.getChannel()
	if err != nil {
		return nil, err
	}
	return openGRPCTransport(ctx, channel, handleTimer)
}

// runStream opens the stream of source and handles its responses until it fails.
func (c *Client) runStream(ctx context.Context, source *connection) (err error) {
	if source.transport, err = c.openTransport(ctx, source); err != nil {
		return err
	}
	var buffer cutlinev1.ResponseBuffer
	return source.transport.readResponses(func(message []byte) error {
		err := buffer.Decode(message)
		if err == nil {
			c.handleResponse(source, &buffer.Response)
		}
		return err
	})
}

// handleResponse runs the callbacks of the finished calls, and does not retain response.
func (c *Client) handleResponse(source *connection, response *cutlinev1.BatchResponse) {
	var revision int64
	for _, result := range response.Results {
		revision = max(revision, result.Revision, result.Error.GetRevision(), result.Row.GetRevision())
	}
	c.observeRevision(revision)

	c.mutex.Lock()
	defer c.unlockAndFlush()
	if source.isClosed {
		return
	}
	now := c.getElapsed()
	wasReady, hadResponded := source.isReady(), source.hasResponded
	wasSlow := source.isSlow
	source.recordResponse(response, now)
	if source.isReady() {
		source.endpoint.disconnectCount = 0
	} else {
		c.connectionError = source.endpoint.address + ": the node is starting or stopping"
		c.unqueueCalls(source)
	}
	if source.isReady() != wasReady || source.isSlow != wasSlow || !hadResponded {
		c.hasAuthenticated = true
		c.updateConnections(now)
	}
	if response.Redirect != "" {
		c.followRedirect(response.Redirect, now)
	}
	for _, result := range response.Results {
		if pending := source.inFlight[result.Id]; pending != nil {
			c.handleResult(pending, result, now)
		}
	}
	c.routeDeferredCalls(now)
	c.requestSend(source, now)
}

// recordResponse updates the liveness and the clock of n.
func (n *connection) recordResponse(response *cutlinev1.BatchResponse, now time.Duration) {
	if !n.hasResponded {
		n.roundTrip = now - n.openedAt
	}
	n.hasResponded, n.isPinged, n.silence, n.pingAge = true, false, 0, 0
	n.lastResponseAt = now
	n.suggestedInterval = min(time.Duration(response.SendIntervalUs)*time.Microsecond, flow.MaxPacketInterval)
	n.isDraining = n.isDraining || response.Draining
	n.isSlow = response.Slow
	n.clock.addSample(response.ClusterTime, now)
}
