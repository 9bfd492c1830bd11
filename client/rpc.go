package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// rpc is one request outside the operation stream, across all its attempts.
type rpc struct {
	client *Client
	// timeout limits the time without progress.
	timeout time.Duration
	// isChange is set if the request must not be repeated unless it was refused.
	isChange bool
	// isStream is set if the time in which the process does not run is excluded from timeout.
	isStream bool
	// routingKey, unless it is empty, may send the first attempt to a node with a replica of that key.
	routingKey []byte
	// pausedTime is Client.pausedTime at the last excludePause.
	pausedTime time.Duration

	expiresAt       time.Duration
	failureCount    int
	lastFailure     *cutlinev1.Error
	failedEndpoints endpointSet
	// heartbeatAttemptCount is the number of attempts since the last progress that have ended after a heartbeat.
	heartbeatAttemptCount int
	// carrier is the connection of the current attempt.
	carrier *connection
}

// recordProgress restarts the timeout.
func (r *rpc) recordProgress() {
	r.expiresAt, r.failureCount, r.lastFailure = r.client.getElapsed()+r.timeout, 0, nil
	r.failedEndpoints, r.heartbeatAttemptCount = nil, 0
}

// excludePause extends the timeout of a stream by the pauses of the process since the last call. The timers of an
// attempt may fire before the responses that arrived during a pause are read. It requires the mutex of the client.
func (r *rpc) excludePause() {
	c := r.client
	if !r.isStream || c.isClosed {
		return
	}
	now := c.getElapsed()
	c.recordPause(now)
	if c.pausedTime > r.pausedTime {
		r.expiresAt = min(r.expiresAt+c.pausedTime-r.pausedTime, now+r.timeout)
		r.pausedTime = c.pausedTime
	}
}

func (r *rpc) getRemainingTime() time.Duration { return r.expiresAt - r.client.getElapsed() }

// getAttemptTimeout returns how long the next attempt may take. It is twice that of
// an operation, because these requests may cross regions more than once.
func (r *rpc) getAttemptTimeout() time.Duration {
	if r.isChange {
		return r.getRemainingTime()
	}
	return min(r.getRemainingTime(), 2*getAttemptTimeout(r.failureCount))
}

// runAttempts calls attempt until it succeeds, fails finally or the time is up.
func (r *rpc) runAttempts(ctx context.Context, attempt func(*grpc.ClientConn) error) error {
	c := r.client
	r.recordProgress()
	var avoided *endpoint
	for {
		carrier, err := r.acquireConnection(ctx, avoided)
		if err != nil {
			return err
		}
		channel, err := carrier.getChannel()
		if err == nil {
			r.carrier = carrier
			err = attempt(channel)
		}
		failure := r.classifyError(err, carrier.endpoint)
		c.observeRevision(failure.GetRevision())
		// A node refuses a call on a connection whose certificate has been rotated out, and closes it.
		isUntrusted := failure.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED
		isRetried := isUntrusted || isRetryable(failure.GetCode()) && (!r.isChange || failure.Code.IsRefusal())

		c.mutex.Lock()
		r.excludePause()
		c.releaseConnection(carrier, r.isChange)
		if isRetried && ctx.Err() == nil && !carrier.isClosed {
			avoided = c.recordFailure(carrier.endpoint, failure, c.getElapsed())
			c.addFailedEndpoint(&r.failedEndpoints, avoided, c.getElapsed())
		}
		c.unlockAndFlush()
		if failure == nil {
			return nil
		}
		if !isRetried {
			if failure.Code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN && r.lastFailure != nil {
				// The timeout may have ended this attempt only because the refused ones took most of it.
				failure.Message += "; an earlier attempt was refused: " + r.lastFailure.Message
			}
			return &Error{Detail: failure, cause: ctx.Err()}
		}

		r.failureCount++
		if failure.IsEtcdDeletionRunning() {
			// The size of the deletion bounds this wait, because a stalled one has no such reason.
			r.expiresAt = max(r.expiresAt, c.getElapsed()+r.timeout)
		}
		if r.lastFailure == nil || cutlinev1.FindError(err) != nil {
			r.lastFailure = failure
		}
		backoff := getBackoff(processRandom, r.failureCount, failure)
		if backoff > r.getRemainingTime()-getResponseMargin(r.timeout) {
			return r.newFinalError(ctx)
		}
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
		}
	}
}

// classifyError returns the Error that err, the outcome of an attempt on source,
// stands for, or nil if err is nil.
func (r *rpc) classifyError(err error, source *endpoint) *cutlinev1.Error {
	if failure := cutlinev1.FindError(err); failure != nil || err == nil {
		return failure
	}
	transportStatus := status.Convert(err)
	// A node of an earlier release that lacks the method has run no handler, so it has refused a change.
	isUnimplemented := transportStatus.Code() == codes.Unimplemented
	code := cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
	if r.isChange && !isUnimplemented {
		code = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	} else if !r.isChange && isUnimplemented {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL,
			"%s: %s; the node needs an upgrade", source.address, transportStatus.Message())
	}
	return cutlinev1.Errorf(code, "%s: %s", source.address, transportStatus.Message())
}

func (r *rpc) newFinalError(ctx context.Context) error {
	reason := timeoutReason
	if errors.Is(ctx.Err(), context.Canceled) {
		reason = ctx.Err().Error()
	}
	return &Error{Detail: newFinalFailure(reason, r.lastFailure, false), cause: ctx.Err()}
}

// acquireConnection waits for a connection and increments its rpcCount.
func (r *rpc) acquireConnection(ctx context.Context, avoided *endpoint) (*connection, error) {
	c := r.client
	c.mutex.Lock()
	defer c.unlockAndFlush()
	c.requestTicks(c.getElapsed())
	for {
		if c.isClosed {
			return nil, ConvertError(newUnavailable(closedReason))
		}
		if failure := c.findRejection(); failure != nil {
			return nil, ConvertError(failure)
		}
		r.excludePause()
		selected := c.selectRPCConnection(r.failedEndpoints, avoided)
		if ctx.Err() != nil || r.getRemainingTime() <= 0 {
			if selected == nil {
				r.lastFailure = c.describeConnectionFailure()
			}
			return nil, r.newFinalError(ctx)
		}
		if selected != nil {
			selected = r.routeAttempt(selected)
			selected.rpcCount++
			if r.isChange {
				selected.changeCount++
			}
			return selected, nil
		}
		changed := c.connectionsChanged
		c.waiterCount++
		c.unlockAndFlush()
		select {
		case <-changed: // At least once a tick.
		case <-ctx.Done():
		}
		c.mutex.Lock()
		c.waiterCount--
	}
}

// selectRPCConnection is selectUntriedConnection, but also accepts a node without a valid
// cluster time, which can still report status and serve snapshots.
func (c *Client) selectRPCConnection(failed endpointSet, avoided *endpoint) *connection {
	if selected := c.selectUntriedConnection(failed, avoided); selected != nil {
		return selected
	}
	var selected *connection
	for _, target := range c.endpoints {
		candidate := target.connection
		if candidate != nil && candidate.hasResponded && !candidate.isDraining &&
			(selected == nil || selected.endpoint == avoided) {
			selected = candidate
		}
	}
	return selected
}

// callUnary calls the unary method with the full name method, with retries.
func callUnary[Response any](ctx context.Context, c *Client, method string, request any) (*Response, error) {
	return invokeUnary[Response](ctx, c, method, request, false)
}

// callChange is callUnary for a method that is repeated only after a refusal.
func callChange[Response any](ctx context.Context, c *Client, method string, request any) (*Response, error) {
	return invokeUnary[Response](ctx, c, method, request, true)
}

// callIdempotentChange is callChange for a method that may take effect twice. It repeats a
// request whose outcome is unknown, and then no longer reports a refusal.
func callIdempotentChange[Response any](ctx context.Context, c *Client, method string, request any) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, c.getTimeout(ctx))
	defer cancel()
	var unknown error
	for failureCount := 1; ; failureCount++ {
		response, err := callChange[Response](ctx, c, method, request)
		if errors.Is(err, ErrRefused) && unknown != nil {
			return nil, unknown
		} else if !errors.Is(err, ErrOutcomeUnknown) {
			return response, err
		}
		unknown = cmp.Or(unknown, err)
		select {
		case <-time.After(getBackoff(processRandom, failureCount, nil)):
		case <-ctx.Done():
			return nil, unknown
		}
	}
}

func invokeUnary[Response any](ctx context.Context, c *Client, method string, request any, isChange bool) (*Response, error) {
	state := rpc{client: c, timeout: c.getTimeout(ctx), isChange: isChange}
	var response *Response
	err := state.runAttempts(ctx, func(channel *grpc.ClientConn) error {
		attemptContext, cancel := context.WithTimeout(ctx, state.getAttemptTimeout())
		defer cancel()
		response = new(Response)
		if isChange {
			return invokeChange(attemptContext, channel, method, request, response)
		}
		return channel.Invoke(attemptContext, method, request, response)
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

// invokeChange is channel.Invoke, but returns a refusal if it fails before gRPC has been given request.
func invokeChange(ctx context.Context, channel *grpc.ClientConn, method string, request, response any) error {
	stream, err := channel.NewStream(ctx, new(grpc.StreamDesc), method)
	if err != nil {
		return newUnavailable("the request was not sent: %s", status.Convert(err).Message())
	}
	if err := stream.SendMsg(request); err != nil {
		return err
	}
	return stream.RecvMsg(response)
}

// streamHandler describes a resumable server stream.
type streamHandler[Response any] struct {
	// open starts or resumes the stream; the node may take timeout for each response.
	open func(ctx context.Context, channel *grpc.ClientConn, timeout time.Duration) (grpc.ServerStreamingClient[Response], error)
	// handleResponse reports whether response was progress, and whether it is the
	// last one that the caller needs.
	handleResponse func(response *Response) (isProgress, isLast bool)
	// handleHeader, if set, runs before the first response of each attempt. Its error ends the attempt.
	handleHeader func(header metadata.MD) error
	// hasHeartbeats is set if each response without progress, other than the first of an attempt, shows that the
	// node is still working on the request.
	hasHeartbeats bool
	// routingKey is rpc.routingKey.
	routingKey []byte
}

// maxHeartbeatAttemptCount is the number of attempts without progress whose heartbeats restart the timeout. Without a
// limit, a request that every busy node finally refuses would be retried without end.
const maxHeartbeatAttemptCount = 3

// readStream passes responses to handler, and reopens the stream after failures.
func readStream[Response any](ctx context.Context, c *Client, handler streamHandler[Response]) error {
	state := rpc{client: c, timeout: c.config.Timeout, isStream: true, routingKey: handler.routingKey}
	return state.runAttempts(ctx, func(channel *grpc.ClientConn) error {
		return handler.runAttempt(ctx, &state, channel)
	})
}

// acceptHeader also makes later writes of c follow the deletes that a snapshot read reflects, which no row shows.
func (h streamHandler[Response]) acceptHeader(c *Client, header metadata.MD) error {
	if h.handleHeader != nil {
		if err := h.handleHeader(header); err != nil {
			return err
		}
	}
	for _, text := range header.Get(cutlinev1.PositionHeader) {
		position, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			return err
		}
		c.observeRevision(position)
	}
	return nil
}

// runAttempt opens the stream on channel, and returns nil once h has accepted its last response.
func (h streamHandler[Response]) runAttempt(ctx context.Context, state *rpc, channel *grpc.ClientConn) error {
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := state.getAttemptTimeout()
	input := state.client.newStreamInput(attemptContext, channel, findShare[Response](state.client))
	// The timer runs only while this goroutine waits for the node.
	stopWatchdog := input.startWatchdog(state.getRemainingTime()+maxResponseMargin, cancel)
	defer func() { stopWatchdog() }()
	stream, err := h.open(input.ctx, channel, timeout)
	isLastHeartbeat := false
	var bytesAtLastResponse int64
	for isFirst := true; err == nil; isFirst = false {
		var response *Response
		response, err = stream.Recv()
		if err == nil && isFirst {
			header, _ := stream.Header() // It has arrived before the response.
			err = h.acceptHeader(state.client, header)
		}
		if err != nil {
			break
		}
		stopWatchdog()
		isProgress, isLast := h.passResponse(state.client, response, cancel)
		if isLast {
			return nil
		}
		if isProgress {
			state.recordProgress()
		}
		isLastHeartbeat = h.hasHeartbeats && !isProgress && !isFirst
		if isLastHeartbeat && state.heartbeatAttemptCount < maxHeartbeatAttemptCount {
			state.expiresAt = state.client.getElapsed() + state.timeout
		}
		bytesAtLastResponse = input.receivedBytes.Load()
		stopWatchdog = input.startWatchdog(state.timeout+maxResponseMargin, cancel)
	}
	// The part of a response that a failure has interrupted counts as a heartbeat, so that time remains for a retry.
	// So does the input behind which the response may have waited for most of the timeout.
	var heartbeatAt time.Duration
	if queueEnd := input.findQueueEnd(err); queueEnd > state.expiresAt-state.timeout/2 {
		heartbeatAt = queueEnd
	}
	if input.receivedBytes.Load() > bytesAtLastResponse {
		heartbeatAt = max(heartbeatAt, time.Duration(input.lastDataAt.Load()))
	}
	if heartbeatAt != 0 && state.heartbeatAttemptCount < maxHeartbeatAttemptCount {
		isLastHeartbeat, state.expiresAt = true, max(state.expiresAt, heartbeatAt+state.timeout)
	}
	if isLastHeartbeat {
		state.heartbeatAttemptCount++
	}
	if failure := cutlinev1.FindError(err); failure.IsUnreadStreams() && failure.RetryAfterMs > 0 {
		// The stream waits for its turn under a rate limit, which serves the others of its principal meanwhile.
		state.expiresAt = max(state.expiresAt, state.client.getElapsed()+state.timeout)
	} else if input.share != nil && failure.IsUnreadStreams() {
		// The stream is queued behind the others of this client, so their progress counts as its own.
		state.expiresAt = max(state.expiresAt, input.share.reclaimShare(state.client.getElapsed())+state.timeout)
	}
	if errors.Is(err, io.EOF) {
		return newUnavailable("the stream ended before its last response")
	}
	return err
}
