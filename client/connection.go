package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// lingerTimeout, plus four round trips, bounds the time in Client.lingering. It exceeds the grace period of a stopping node.
const lingerTimeout = 3 * time.Second

// connection is the operation stream to one node, and a gRPC channel for all other RPCs.
// They fail as soon as either shows that the node is not live.
type connection struct {
	endpoint *endpoint
	// getChannel creates the channel on its first call. It does not need the mutex.
	getChannel func() (*grpc.ClientConn, error)
	cancel     context.CancelFunc
	// transport is set before the first response.
	transport transport
	openedAt  time.Duration
	// isIdentified is set once the node has named the expected cluster. Only the reader of the stream uses it.
	isIdentified bool

	queue []*call
	// queuedBytes is the size of the calls that were added since queue was last sent completely.
	queuedBytes int
	// hedges holds the unsent hedges of calls on other connections.
	hedges   []*call
	inFlight attemptTable
	// No attempt in inFlight expires before nextExpiryAt.
	nextExpiryAt time.Duration
	// silenceFailure is the failure of an attempt that expires.
	silenceFailure *cutlinev1.Error
	// rpcCount is the number of other RPCs that use the channel. changeCount counts those with rpc.isChange.
	rpcCount, changeCount int
	channelLiveness       channelLiveness
	watches               watchLiveness

	// isSending is set from startSending until takeFrame returns nil.
	isSending bool
	frame     []byte
	window    window
	// The remaining fields of this group form the batches while the window is not used.
	lastSendAt    time.Duration
	intervalTimer connectionTimer

	lateness lateness

	// silence is the time since the last response, and pingAge the time since the
	// first unanswered ping. They exclude the time in which this process did not run.
	silence, pingAge    time.Duration
	isPinged, isPingDue bool
	// peakPingAge is the pingAge that a response ended at peakPingAt.
	peakPingAge, peakPingAt time.Duration
	// receivedBytes estimates the input of the stream since pingAge was last 0. It does not need the mutex.
	receivedBytes atomic.Int64
	// roundTrip is the shortest time that any response has taken.
	roundTrip      time.Duration
	lastResponseAt time.Duration

	clock                              clusterClock
	hasResponded, isDraining, isClosed bool
	// isSlow is the field slow of the last response.
	isSlow bool
	// region is that of the node. It never changes after the first response.
	region string
	// lineage is nil if the node has reported none, as a proxy does.
	lineage     *cutlinev1.Lineage
	missedForks []missedFork
}

func (n *connection) isReady() bool { return n.clock.isValid && !n.isDraining }
func (n *connection) isBusy() bool  { return len(n.queue)+n.inFlight.count+n.rpcCount > 0 }

func (n *connection) recordInput(byteCount int) { n.receivedBytes.Add(int64(byteCount)) }

// openChannel returns a channel to address, which connects on first use.
func (c *Client) openChannel(address string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	credentials := observingCredentials{c.certificates.NewClientCredentials(), c}
	options = append(options, grpc.WithTransportCredentials(credentials), grpc.WithPerRPCCredentials(c.cluster),
		grpc.WithChainUnaryInterceptor(c.lostRevisions.interceptCall), grpc.WithChainStreamInterceptor(c.lostRevisions.interceptStream))
	if c.config.restoreAttempt != "" {
		options = append(options, grpc.WithPerRPCCredentials(restoreHeader(c.config.restoreAttempt)))
	}
	return grpc.NewClient("passthrough:///"+address, append(options, dialOptions...)...)
}

func (c *Client) openConnection(target *endpoint, now time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	opened := &connection{endpoint: target, cancel: cancel, openedAt: now}
	opened.silenceFailure = newUnavailable("no response from %s", target.address)
	opened.getChannel = sync.OnceValues(func() (*grpc.ClientConn, error) {
		channel, err := c.openChannel(target.address, append(newCallLimitOptions(), c.newChannelDialer(opened))...)
		if err == nil {
			context.AfterFunc(ctx, func() { _ = channel.Close() }) // It fails only if it is called twice.
		}
		return channel, err
	})
	target.connection = opened
	owner := streamOwner{client: c, connection: opened}
	handleEnd := func(err error) { c.handleStreamEnd(opened, err) }
	if c.simulation != nil {
		startLoopTransport(owner, c.simulation.Loop, c.simulation.Dial(target.address), handleEnd)
		return
	}
	go func() { handleEnd(c.runStream(ctx, owner)) }()
}

// handleStreamEnd locks the mutex.
func (c *Client) handleStreamEnd(ended *connection, err error) {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if !ended.isClosed {
		if ended.isDraining && ended.changeCount > 0 {
			// A stopping node ends an idle stream at once, but still answers the changes that it has accepted.
			c.lingering = append(c.lingering, ended)
			time.AfterFunc(lingerTimeout+4*ended.roundTrip, ended.cancel)
		}
		now := c.getElapsed()
		c.failConnection(ended, status.Convert(err).Message(), now)
		c.recordRejection(ended.endpoint, err)
		c.updateConnections(now)
	}
}

// closeConnection ends closed, and passes its calls on to other connections.
func (c *Client) closeConnection(closed *connection, reason string) {
	closed.isClosed = true
	if !slices.Contains(c.lingering, closed) {
		closed.cancel()
	}
	if closed.transport != nil {
		closed.transport.closeTransport()
	}
	closed.endpoint.connection = nil
	c.retryLostAttempts(closed, newUnavailable("%s", reason))
	c.unqueueCalls(closed)
}

// releaseConnection reverses rpc.acquireConnection.
func (c *Client) releaseConnection(released *connection, isChange bool) {
	released.rpcCount--
	if isChange {
		released.changeCount--
	}
	if index := slices.Index(c.lingering, released); index >= 0 && released.changeCount == 0 {
		c.lingering = slices.Delete(c.lingering, index, index+1)
		released.cancel()
	}
}

func (c *Client) unqueueCalls(source *connection) {
	for _, pending := range source.queue {
		pending.releaseWindow()
		pending.backlog.addCall(pending)
	}
	source.queue = nil
	source.hedges = nil
	source.queuedBytes = 0
}

// runStream opens the stream of owner, and handles its responses until it fails.
func (c *Client) runStream(ctx context.Context, owner streamOwner) error {
	if c.config.UseGRPCStream {
		return runGRPCTransport(ctx, owner)
	}
	dialed, err := dialFrames(ctx, owner.connection.endpoint.address, c.certificates)
	if err != nil {
		return err
	}
	return runFrames(owner, dialed)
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
	if response.Lineage != nil || !wasReady {
		c.recordLineage(source, response, now)
	}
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
	// The keys of a direct route would stay on their node after its redirect.
	if response.Redirect != "" && (source == c.primary || !c.directRoutes.isActive) {
		c.followRedirect(response.Redirect, now)
	}
	for _, result := range response.Results {
		source.inFlight.prefetchCall(result.Id)
	}
	var highestID uint64
	for _, result := range response.Results {
		highestID = max(highestID, result.Id)
		if pending := source.inFlight.findCall(result.Id); pending != nil {
			if len(source.missedForks) > 0 {
				result = source.checkResult(pending, result, now)
			}
			c.handleResult(pending, result, now)
		}
	}
	c.scoreResponse(source, highestID, now)
	c.routeBacklogs(now)
	if len(response.Results) > 1 {
		// The operations that the callbacks submit then share a request. Otherwise the first would fill the window.
		c.claimSending(source)
	}
	c.requestSend(source, now)
}

// recordResponse updates the liveness and the clock of n.
func (n *connection) recordResponse(response *cutlinev1.BatchResponse, now time.Duration) {
	if !n.hasResponded {
		n.roundTrip, n.region = now-n.openedAt, response.Region
	}
	if n.pingAge > 0 && n.pingAge >= n.getPeakPingAge(now) {
		n.peakPingAge = n.pingAge
		n.peakPingAt = now
	}
	n.hasResponded, n.isPinged, n.silence, n.pingAge = true, false, 0, 0
	n.lastResponseAt = now
	n.window.requestLimit = response.RequestLimit
	n.window.requestInterval = min(time.Duration(response.RequestIntervalUs)*time.Microsecond, maxRequestInterval)
	if len(response.Results) > 0 {
		n.window.receivedCount++
	}
	n.isDraining = n.isDraining || response.Draining
	n.isSlow = response.Slow
	n.clock.addSample(response.ClusterTime, now)
	n.endpoint.timeFloor.addSample(response.ClusterTime, now)
}
