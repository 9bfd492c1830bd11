package client

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/muralto/cutline/internal/network/socket"
)

// The channel has a TCP connection of its own, which the pings of the operation stream do not test, and the keepalive
// of gRPC has a minimum interval of 10 s. A channel with RPCs therefore gets a health check after channelProbeInterval
// of silence, and fails channelProbeTimeout and four round trips later.
const (
	channelProbeInterval = time.Second
	channelProbeTimeout  = 3 * time.Second
	// The probe may wait behind a large request on a slow link. So each failure doubles the timeout of its endpoint,
	// until there has been none for channelFailurePeriod.
	channelFailurePeriod = time.Minute
)

// channelLiveness is the state of checkChannelLiveness for one connection.
type channelLiveness struct {
	// hasActivity is set by any input, and by the end of a probe. It does not need the mutex.
	hasActivity atomic.Bool
	// lastInputAt is an elapsed time. It does not need the mutex.
	lastInputAt atomic.Int64
	isProbing   atomic.Bool
	silence     time.Duration
	// wasIdle is set if the connection had only idle watches at the last check.
	wasIdle bool
}

func (l *channelLiveness) recordInput(now time.Duration) {
	l.lastInputAt.Store(int64(now))
	l.hasActivity.Store(true)
}

// observedConnection passes the size of each successful read to recordInput.
type observedConnection struct {
	net.Conn
	recordInput func(byteCount int)
}

func (o observedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := o.Conn.Read(buffer)
	if byteCount > 0 {
		o.recordInput(byteCount)
	}
	return byteCount, err
}

// newChannelDialer returns the option with which the channel of owner reports its input.
func (c *Client) newChannelDialer(owner *connection) grpc.DialOption {
	recordInput := func(byteCount int) {
		owner.channelLiveness.recordInput(c.getElapsed())
		if c.config.UseGRPCStream {
			owner.recordInput(byteCount)
		}
	}
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		dialed, err := socket.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return observedConnection{dialed, recordInput}, nil
	})
}

// checkChannelLiveness probes the channel of checked if it has been silent, or fails checked. elapsed is the time since
// the last tick.
func (c *Client) checkChannelLiveness(checked *connection, elapsed, now time.Duration) {
	state := &checked.channelLiveness
	if state.hasActivity.Swap(false) {
		state.silence = 0
	}
	if checked.isClosed || checked.rpcCount == 0 {
		return
	}
	if !checked.isActive(now) {
		state.wasIdle = true
		return
	}
	if state.wasIdle {
		// No tick has counted the silence of idle watches. A longer one may be a pause of this process.
		state.wasIdle = false
		state.silence = min(now-time.Duration(state.lastInputAt.Load()), maxIdleWatchSilence)
	} else {
		state.silence += min(elapsed, maxTickSilence)
	}
	target := checked.endpoint
	if now-target.channelFailedAt > channelFailurePeriod {
		target.channelFailureCount = 0
	}
	timeout := channelProbeInterval + (channelProbeTimeout+4*checked.roundTrip)<<min(target.channelFailureCount, 4)
	switch {
	case state.silence >= timeout:
		target.channelFailureCount++
		target.channelFailedAt = now
		c.failConnection(checked, fmt.Sprintf("no input on the gRPC connection within %v", timeout), now)
	case state.silence >= channelProbeInterval && !state.isProbing.Swap(true):
		go checked.probeChannel()
	}
}

// probeChannel ends with the channel at the latest. Any status shows that RPCs do not hang.
func (n *connection) probeChannel() {
	if channel, err := n.getChannel(); err == nil {
		_, _ = grpc_health_v1.NewHealthClient(channel).Check(context.Background(), new(grpc_health_v1.HealthCheckRequest))
	}
	n.channelLiveness.hasActivity.Store(true)
	n.channelLiveness.isProbing.Store(false)
}
