package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
)

// stallCheck waits for the queued updates of a stream after the stall timeout of one of its watches. The zero value is stopped.
type stallCheck struct {
	input     *streamInput
	startedAt time.Duration
	cancel    context.CancelFunc
	// hasEnded is nil while the check is stopped.
	hasEnded <-chan struct{}
	// alternative receives a channel that is faster than that of the stream.
	alternative <-chan *grpc.ClientConn
}

// startCheck has no effect on a started check. timeout limits the silence of the connection.
func (c *stallCheck) startCheck(stream *watchStream, timeout time.Duration, findAlternative func(context.Context) *grpc.ClientConn) {
	if c.hasEnded != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	alternative := make(chan *grpc.ClientConn, 1)
	*c = stallCheck{input: stream.input, startedAt: stream.input.client.getElapsed(), cancel: cancel, hasEnded: ctx.Done(), alternative: alternative}
	go func() {
		if channel := findAlternative(ctx); channel != nil {
			alternative <- channel
		}
	}()
	go func() {
		defer cancel()
		stream.awaitQueuedUpdates(ctx, timeout)
	}()
}

// stopCheck returns how long the check has waited behind the input of the connection.
func (c *stallCheck) stopCheck() (queueDelay time.Duration) {
	if c.hasEnded != nil {
		c.cancel()
		queueDelay = max(0, c.input.getLastInputTime()-c.startedAt)
		*c = stallCheck{}
	}
	return queueDelay
}
