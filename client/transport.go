package client

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/certificates"
)

var dialOptions = []grpc.DialOption{
	grpc.WithNoProxy(),
	grpc.WithDisableRetry(),
	grpc.WithIdleTimeout(0),
	grpc.WithStaticStreamWindowSize(cutlinev1.StreamWindowBytes),
	grpc.WithStaticConnWindowSize(cutlinev1.ConnectionWindowBytes),
	grpc.WithChainStreamInterceptor(acceptCompressedScans),
	grpc.WithDefaultCallOptions(
		grpc.ForceCodecV2(cutlinev1.Codec{}), grpc.MaxCallRecvMsgSize(cutlinev1.MaxMessageBytes)),
}

// transport carries the operation stream of a connection until the context with which
// it was opened ends. One goroutine at a time sends, and does not learn of a failure:
// readResponses reports it.
type transport interface {
	// readResponses calls handleMessage for each response until either fails.
	readResponses(handleMessage func(message []byte) error) error
	// trySend sends what it can of frame without blocking, and returns the rest.
	trySend(frame []byte) []byte
	// sendFrame sends what trySend has returned, or a whole frame. Neither retains it.
	sendFrame(frame []byte)
	// setTimer makes the handleTimer function of the transport run once after delay, instead
	// of at any earlier setting. It may still run after stopTimer.
	setTimer(delay time.Duration)
	stopTimer()
}

// runtimeTimer is the timer of a transport that has no poller.
type runtimeTimer struct{ timer *time.Timer }

func newRuntimeTimer(handleTimer func()) runtimeTimer {
	created := runtimeTimer{time.AfterFunc(time.Hour, handleTimer)}
	created.stopTimer()
	return created
}

func (t runtimeTimer) setTimer(delay time.Duration) { t.timer.Reset(delay) }
func (t runtimeTimer) stopTimer()                   { t.timer.Stop() }

// frameTransport sends frames over TCP.
type frameTransport struct {
	runtimeTimer
	socket net.Conn
	writer *socket.NonBlockingWriter
}

func openFrameTransport(ctx context.Context, address string, store *certificates.Store, handleTimer func()) (transport, error) {
	plain, err := dialFrames(ctx, address, store)
	if err != nil {
		return nil, err
	}
	opened := openPolledTransport(ctx, plain, handleTimer)
	if opened == nil {
		context.AfterFunc(ctx, func() { _ = plain.Close() }) // Unanswered operations are retried.
		opened = &frameTransport{newRuntimeTimer(handleTimer), plain, socket.NewNonBlockingWriter(plain)}
	}
	opened.sendFrame([]byte(frames.Preface))
	return opened, nil
}

func (t *frameTransport) readResponses(handleMessage func([]byte) error) error {
	return frames.NewResponseParser(handleMessage).ReadAll(t.socket)
}

func (t *frameTransport) trySend(frame []byte) []byte { return t.writer.WriteAvailable(frame) }

func (t *frameTransport) sendFrame(frame []byte) {
	if _, err := t.socket.Write(frame); err != nil {
		// Nothing may follow a partial frame. Responses that have arrived are still read.
		_ = socket.GetSocket(t.socket).(*net.TCPConn).CloseWrite()
	}
}

// grpcTransport sends the message of each frame on a Stream call.
type grpcTransport struct {
	runtimeTimer
	stream grpc.ClientStream
}

func openGRPCTransport(ctx context.Context, channel *grpc.ClientConn, handleTimer func()) (transport, error) {
	stream, err := cutlinev1.NewStoreClient(channel).Stream(ctx)
	return grpcTransport{newRuntimeTimer(handleTimer), stream}, err
}

func (t grpcTransport) readResponses(handleMessage func([]byte) error) error {
	return cutlinev1.ReceiveMessages(t.stream, handleMessage)
}

func (t grpcTransport) trySend(frame []byte) []byte { return frame }

func (t grpcTransport) sendFrame(frame []byte) {
	_ = t.stream.SendMsg(cutlinev1.EncodedMessage(frame[frames.HeaderBytes:])) // A failure ends the stream.
}
