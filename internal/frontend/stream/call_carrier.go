package stream

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/network/socket"
)

// callCarrier carries a session on a gRPC call. The methods of a call block, so one goroutine receives its
// requests and another one sends its responses. Each exchanges one message at a time with the loop.
type callCarrier struct {
	call cutlinev1.Store_StreamServer
	loop *clientLoop
	// session and isReceiverWaiting belong to the loop.
	session           *session
	isReceiverWaiting bool
	// receivePermits lets the receiving goroutine continue after a request.
	receivePermits chan struct{}
	// responses is closed after endReason is set.
	responses chan *response
	endReason error
	// isSessionWaiting is set once the session has found responses full.
	isSessionWaiting atomic.Bool
}

// ServeCall serves a session on call until either ends. caller is nil without TLS.
// restoreAttempt is the cutlinev1.RestoreAttemptHeader of call, or empty.
func (s *Server) ServeCall(call cutlinev1.Store_StreamServer, caller *access.Caller, restoreAttempt string) error {
	number, initial := s.registerStream()
	c := &callCarrier{
		call:           call,
		loop:           s.assignLoop(initial),
		receivePermits: make(chan struct{}, 1),
		responses:      make(chan *response, 1),
	}
	defer s.releaseLoop(c.loop)
	c.loop.Post(func() {
		c.session = c.loop.openSession(c, caller, number)
		c.session.restoreAttempt = restoreAttempt
		c.session.requestResponse()
		// The first response is empty, so it must not wait for a request that arrives in the same turn.
		c.session.writeResponses()
	})
	defer c.loop.Post(func() { c.session.closeSession() })
	go c.receiveRequests(call.Context())
	return c.sendResponses(call.Context())
}

func (c *callCarrier) receiveRequests(ctx context.Context) {
	// The loop gets a copy. If ctx ends first, gRPC reuses the memory of message for other calls, whose bytes
	// the loop would then execute as operations of this caller.
	var request socket.Buffer
	handleRequest := func() {
		c.session.handleRequest(request.GetBytes())
		request.Reset()
		c.isReceiverWaiting = true
		c.loop.markChanged(c.session)
	}
	err := cutlinev1.ReceiveMessages(c.call, func(message []byte) error {
		request.Append(message)
		c.loop.Post(handleRequest)
		select {
		case <-c.receivePermits:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	c.loop.Post(func() { c.session.endRequests(err) })
}

func (c *callCarrier) sendResponses(ctx context.Context) error {
	resumeSession := func() { c.loop.markChanged(c.session) }
	for {
		select {
		case taken, isOpen := <-c.responses:
			if !isOpen {
				return c.endReason
			}
			if c.isSessionWaiting.Swap(false) {
				c.loop.Post(resumeSession)
			}
			err := c.call.SendMsg(cutlinev1.EncodedMessage(taken.frame[frames.HeaderBytes:]))
			taken.releaseResponse()
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *callCarrier) isWritable() bool {
	if len(c.responses) == 0 {
		return true
	}
	c.isSessionWaiting.Store(true)
	// The sender may have taken the response before it could see the flag, and would then never resume the session.
	return len(c.responses) == 0
}

func (c *callCarrier) writeResponse(written *response) error {
	c.responses <- written
	return nil
}

func (c *callCarrier) setReading(isReading bool) {
	if isReading && c.isReceiverWaiting {
		c.isReceiverWaiting = false
		c.receivePermits <- struct{}{}
	}
}

func (c *callCarrier) endStream(reason error) {
	switch {
	case errors.Is(reason, net.ErrClosed):
		c.endReason = errStopping
	case !errors.Is(reason, io.EOF):
		c.endReason = reason
	}
	close(c.responses)
}
