package client

import (
	"context"
	"net"
	"sync"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/network/socket"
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

// transport carries the operation stream of a connection. Its methods do not block.
type transport interface {
	// startSending makes the transport write what takeFrame returns, until that is nil. The caller does not hold the
	// mutex, and does not learn of a failure, which ends the stream.
	startSending()
	// closeTransport ends the stream. The caller holds the mutex.
	closeTransport()
}

// streamOwner is what a transport uses of its Client. Its methods lock the mutex.
type streamOwner struct {
	client     *Client
	connection *connection
}

// setTransport must precede the first response. It fails if the Client has closed the connection meanwhile.
func (o streamOwner) setTransport(opened transport) error {
	o.client.mutex.Lock()
	defer o.client.mutex.Unlock()
	if o.connection.isClosed {
		return net.ErrClosed
	}
	o.connection.transport = opened
	return nil
}

func (o streamOwner) takeFrame() []byte { return o.client.takeFrame(o.connection) }

// responseBufferPool lets the connections of one processor share a buffer, which therefore stays in its cache.
var responseBufferPool = sync.Pool{New: func() any { return new(cutlinev1.ResponseBuffer) }}

// handleMessage does not retain message, an encoded BatchResponse.
func (o streamOwner) handleMessage(message []byte) error {
	buffer := responseBufferPool.Get().(*cutlinev1.ResponseBuffer)
	defer responseBufferPool.Put(buffer)
	if err := buffer.Decode(message); err != nil {
		return err
	}
	if err := o.checkCluster(buffer.Response.ClusterId); err != nil {
		return err
	}
	o.client.handleResponse(o.connection, &buffer.Response)
	return nil
}

// goroutineTransport carries frames on a connection that one goroutine reads. Whoever makes a request due
// writes it, and only a write that would block moves to a new goroutine.
type goroutineTransport struct {
	owner      streamOwner
	connection net.Conn
	writer     *socket.NonBlockingWriter
}

// runGoroutineTransport carries the stream of owner on connection until it fails.
func runGoroutineTransport(owner streamOwner, connection net.Conn) error {
	t := &goroutineTransport{owner: owner, connection: connection, writer: socket.NewNonBlockingWriter(connection)}
	defer t.closeTransport()
	if err := owner.setTransport(t); err != nil {
		return err
	}
	t.writeBlocking([]byte(frames.Preface))
	return frames.NewResponseParser(owner.handleMessage).ReadAll(observedConnection{connection, owner.connection.recordInput})
}

// startSending writes only one frame itself, so that other callers cannot keep this one busy.
func (t *goroutineTransport) startSending() {
	frame := t.owner.takeFrame()
	if frame == nil {
		return
	}
	unwritten := t.writer.WriteAvailable(frame)
	if len(unwritten) == 0 {
		unwritten = t.owner.takeFrame()
	}
	if len(unwritten) > 0 {
		go t.continueSending(unwritten)
	}
}

func (t *goroutineTransport) continueSending(unwritten []byte) {
	for ; unwritten != nil; unwritten = t.owner.takeFrame() {
		t.writeBlocking(unwritten)
	}
}

func (t *goroutineTransport) writeBlocking(data []byte) {
	if _, err := t.connection.Write(data); err != nil {
		// Nothing may follow a partial frame. Responses that have arrived are still read.
		_ = socket.GetSocket(t.connection).(*net.TCPConn).CloseWrite()
	}
}

// closeTransport ignores a failure, because unanswered operations are retried.
func (t *goroutineTransport) closeTransport() { _ = t.connection.Close() }

// grpcTransport sends the message of each frame on a Stream call.
type grpcTransport struct {
	owner  streamOwner
	stream grpc.ClientStream
}

// runGRPCTransport carries the stream of owner until it fails or ctx ends.
func runGRPCTransport(ctx context.Context, owner streamOwner) error {
	channel, err := owner.connection.getChannel()
	if err != nil {
		return err
	}
	stream, err := cutlinev1.NewStoreClient(channel).Stream(ctx)
	if err != nil {
		return err
	}
	if err := owner.setTransport(grpcTransport{owner, stream}); err != nil {
		return err
	}
	return cutlinev1.ReceiveMessages(stream, owner.handleMessage)
}

func (t grpcTransport) startSending() {
	go func() {
		for frame := t.owner.takeFrame(); frame != nil; frame = t.owner.takeFrame() {
			_ = t.stream.SendMsg(cutlinev1.EncodedMessage(frame[frames.HeaderBytes:])) // A failure ends the stream.
		}
	}()
}

// closeTransport does nothing, because the call ends with the context of its connection.
func (grpcTransport) closeTransport() {}
