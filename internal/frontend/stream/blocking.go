package stream

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/network/frames"
)

// lingerTimeout is how long a connection is read after its last frame. Closing it with
// unread requests would reset it, which can discard responses that are in transit.
const lingerTimeout = time.Second

// blockingTransport carries a session with one goroutine for each direction.
type blockingTransport struct {
	// readRequests calls handleMessage for each request until either fails.
	readRequests func(handleMessage func(message []byte) error) error
	// sendFrame does not retain frame.
	sendFrame func(frame []byte) error
}

// ServeCall serves a session over gRPC. caller is nil without TLS.
func (s *Server) ServeCall(stream cutlinev1.Store_StreamServer, caller *access.Caller) error {
	err := s.runSession(stream.Context(), caller, blockingTransport{
		readRequests: func(handleMessage func([]byte) error) error {
			return cutlinev1.ReceiveMessages(stream, handleMessage)
		},
		sendFrame: func(frame []byte) error { return stream.SendMsg(cutlinev1.EncodedMessage(frame[frames.HeaderBytes:])) },
	})
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// ServeFrames serves a session over frames. caller is nil without TLS.
func (s *Server) ServeFrames(connection net.Conn, caller *access.Caller) {
	if s.pollers.serveConnection(s, connection, caller) {
		return
	}
	defer context.AfterFunc(s.closing, func() { _ = connection.Close() })()
	err := s.runSession(s.closing, caller, blockingTransport{
		readRequests: func(handleMessage func([]byte) error) error {
			return frames.NewRequestParser(handleMessage).ReadAll(connection)
		},
		sendFrame: func(frame []byte) error {
			_, err := connection.Write(frame)
			return err
		},
	})
	if !errors.Is(err, io.EOF) && connection.SetDeadline(time.Now().Add(lingerTimeout)) == nil {
		_, _ = connection.Write(frames.EncodeError(err))
		_, _ = io.Copy(io.Discard, connection)
	}
}

func signalWakeup(wakeups chan<- struct{}) {
	select {
	case wakeups <- struct{}{}:
	default:
	}
}

// runSession serves a session until it or ctx ends, and returns the reason.
func (s *Server) runSession(ctx context.Context, caller *access.Caller, transport blockingTransport) error {
	backend := s.store.Load()
	if backend == nil {
		return ErrNotReady
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	senderWakeups, readerWakeups := make(chan struct{}, 1), make(chan struct{}, 1)
	current := s.openSession(newDispatcher(backend.Keys), func() { signalWakeup(senderWakeups) })
	current.setCaller(caller)
	defer current.closeSession()
	go func() {
		current.endRequests(transport.readRequests(func(message []byte) error {
			err := current.dispatcher.addRequest(current, message)
			current.dispatcher.executeOperations()
			for err == nil && current.isFull() {
				select {
				case <-readerWakeups:
				case <-ctx.Done():
					err = ctx.Err()
				}
			}
			return err
		}))
	}()

	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		now := s.getElapsed()
		taken, retryAt, err := current.takeResponse(now)
		if taken != nil {
			err = transport.sendFrame(taken.frame)
			taken.releaseResponse()
			signalWakeup(readerWakeups)
		}
		if err != nil {
			return err
		} else if taken != nil {
			continue
		}
		if retryAt != 0 {
			timer.Reset(retryAt - now)
		}
		select {
		case <-senderWakeups:
			timer.Stop()
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
