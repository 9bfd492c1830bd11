package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// fullBatchOperations is the queue length at which a batch is sent without pacing.
	fullBatchOperations = 256
	// fullBatchBytes ends a batch. With one more operation it is below MaxBatchBytes.
	fullBatchBytes = 256 << 10
)

var dialOptions = []grpc.DialOption{
	grpc.WithTransportCredentials(insecure.NewCredentials()),
	grpc.WithNoProxy(),
	grpc.WithDisableRetry(),
	grpc.WithIdleTimeout(0),
	grpc.WithStaticStreamWindowSize(cutlinev1.StreamWindowBytes),
	grpc.WithStaticConnWindowSize(cutlinev1.ConnectionWindowBytes),
	grpc.WithDefaultCallOptions(
		grpc.ForceCodecV2(cutlinev1.Codec{}), grpc.MaxCallRecvMsgSize(cutlinev1.MaxMessageBytes)),
}

// connection is one gRPC channel and its operation stream. All other RPCs share the
// channel, so they fail as soon as the stream shows that the node is not live.
type connection struct {
	endpoint *endpoint
	channel  *grpc.ClientConn
	cancel   context.CancelFunc
	// wakeups tells the sending goroutine to look at queue and isPingDue.
	wakeups  chan struct{}
	openedAt time.Duration

	queue    []*call
	inFlight map[uint64]*call
	// rpcCount is the number of other RPCs that use channel.
	rpcCount   int
	lastSendAt time.Duration
	isPingDue  bool
	// silence is the time since the last response, and pingAge the time since the
	// first unanswered ping. They exclude the time in which this process did not run.
	silence, pingAge time.Duration
	isPinged         bool

	clock                              clusterClock
	hasResponded, isDraining, isClosed bool
}

func (n *connection) isReady() bool { return n.clock.isValid && !n.isDraining }
func (n *connection) isBusy() bool  { return len(n.queue)+len(n.inFlight)+n.rpcCount > 0 }

func (n *connection) enqueueCall(pending *call) {
	n.queue = append(n.queue, pending)
	if len(n.queue) == 1 || len(n.queue) == fullBatchOperations {
		n.wakeSender()
	}
}

func (n *connection) wakeSender() {
	select {
	case n.wakeups <- struct{}{}:
	default:
	}
}

func (c *Client) openConnection(target *endpoint, now time.Duration) {
	channel, err := grpc.NewClient("passthrough:///"+target.address, dialOptions...)
	if err != nil {
		c.recordDisconnect(target, err.Error(), now)
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	opened := &connection{
		endpoint: target, channel: channel, cancel: cancel, wakeups: make(chan struct{}, 1),
		openedAt: now, inFlight: map[uint64]*call{},
	}
	target.connection = opened
	go func() {
		err := c.runStream(ctx, opened)
		c.mutex.Lock()
		if !opened.isClosed {
			now := c.getElapsed()
			c.failConnection(opened, status.Convert(err).Message(), now)
			c.updateConnections(now)
		}
		c.unlock()
		_ = channel.Close() // It fails only if it is called twice.
	}()
}

// closeConnection ends closed, and moves its calls to Client.unrouted.
func (c *Client) closeConnection(closed *connection, reason string) {
	closed.isClosed = true
	closed.cancel()
	closed.endpoint.connection = nil
	failure := newUnavailable("%s", reason)
	for _, pending := range closed.inFlight {
		pending.endAttempt(false)
		pending.lastFailure = failure
		c.unrouted = append(c.unrouted, pending)
	}
	c.unqueueCalls(closed)
}

func (c *Client) unqueueCalls(source *connection) {
	c.unrouted = append(c.unrouted, source.queue...)
	source.queue = nil
}

// runStream opens the stream of source and handles its responses until it fails.
func (c *Client) runStream(ctx context.Context, source *connection) error {
	stream, err := cutlinev1.NewStoreClient(source.channel).Stream(ctx)
	if err != nil {
		return err
	}
	go c.sendBatches(ctx, source, stream)
	var response cutlinev1.BatchResponse
	for {
		clear(response.Results)
		response = cutlinev1.BatchResponse{Results: response.Results[:0]}
		if err := stream.RecvMsg(&response); err != nil {
			return err
		}
		c.handleResponse(source, &response)
	}
}

func (c *Client) handleResponse(source *connection, response *cutlinev1.BatchResponse) {
	var revision int64
	for _, result := range response.Results {
		revision = max(revision, result.Revision, result.Error.GetRevision(), result.Row.GetRevision())
	}
	c.observeRevision(revision)

	c.mutex.Lock()
	defer c.unlock()
	if source.isClosed {
		return
	}
	now := c.getElapsed()
	wasReady, hadResponded := source.isReady(), source.hasResponded
	source.hasResponded, source.isPinged, source.silence, source.pingAge = true, false, 0, 0
	source.isDraining = source.isDraining || response.Draining
	source.clock.addSample(response.ClusterTime, now)
	if source.isReady() {
		source.endpoint.disconnectCount = 0
	} else {
		c.connectionError = source.endpoint.address + ": the node is starting or stopping"
		c.unqueueCalls(source)
	}
	if source.isReady() != wasReady || !hadResponded {
		c.updateConnections(now)
	}
	for _, result := range response.Results {
		if pending := source.inFlight[result.Id]; pending != nil {
			c.handleResult(pending, result, now)
		}
	}
	if len(source.inFlight) == 0 && len(source.queue) > 0 {
		source.wakeSender()
	}
}

// sendBatches sends the queue of carrier until ctx ends or the stream fails, which
// the receiving goroutine reports.
func (c *Client) sendBatches(ctx context.Context, carrier *connection, stream grpc.ClientStream) {
	var request cutlinev1.BatchRequest
	pacingTimer := time.NewTimer(time.Hour)
	pacingTimer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-carrier.wakeups:
		case <-pacingTimer.C:
		}
		message, delay := c.encodeBatch(carrier, &request)
		if delay > 0 {
			pacingTimer.Reset(delay)
		} else if message != nil {
			pacingTimer.Stop()
			if stream.SendMsg(message) != nil {
				return
			}
		}
	}
}

// encodeBatch starts the attempts of the next batch and returns it. If nothing is
// due, it returns nil and the time until something is, or 0 if the queue is empty.
// It marshals under the mutex, so the memory of a finished call is never read.
func (c *Client) encodeBatch(carrier *connection, request *cutlinev1.BatchRequest) (cutlinev1.EncodedMessage, time.Duration) {
	c.mutex.Lock()
	defer c.unlock()
	if carrier.isPingDue {
		carrier.isPingDue = false
		carrier.wakeSender()
		return cutlinev1.EncodedMessage{}, 0
	}
	if len(carrier.queue) == 0 {
		return nil, 0
	}
	now := c.getElapsed()
	delay := carrier.lastSendAt + c.config.SendInterval - now
	if delay > 0 && len(carrier.inFlight) > 0 && len(carrier.queue) < fullBatchOperations {
		return nil, delay
	}

	operations, byteCount, takenCount := request.Operations[:0], 0, 0
	for _, pending := range carrier.queue {
		if len(operations) == cutlinev1.MaxBatchOperations || byteCount >= fullBatchBytes {
			break
		}
		takenCount++
		if pending.result != nil || now > pending.sendBy {
			c.abandonCall(pending, timeoutReason)
			continue
		}
		c.startAttempt(pending, carrier, now)
		operations = append(operations, &pending.operation)
		byteCount += len(pending.operation.Key) + len(pending.operation.Value) + len(pending.operation.End)
	}
	clear(carrier.queue[:takenCount])
	if takenCount == len(carrier.queue) {
		carrier.queue, carrier.lastSendAt = carrier.queue[:0], now
	} else {
		carrier.queue = carrier.queue[takenCount:]
		carrier.wakeSender()
	}
	request.Operations = operations
	message, err := request.MarshalVT()
	if err != nil {
		panic("client: marshalling a batch failed: " + err.Error())
	}
	clear(operations)
	return message, 0
}
