package frames

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/certificates/certtest"
	"github.com/muralto/cutline/internal/platform/executor"
)

// echoHandler returns its input, and reads only while it has nothing to write.
type echoHandler struct{ stream socket.Stream }

func (h echoHandler) HandleInput(data []byte) int {
	if h.stream.Write(data) != nil {
		h.stream.Close()
	}
	h.stream.SetReading(h.stream.GetUnsentBytes() == 0)
	return len(data)
}

func (h echoHandler) HandleDrained() { h.stream.SetReading(true) }

func (h echoHandler) HandleEnd(error) { h.stream.Close() }

// startEchoServer returns the address of a polled TLS server, and the configuration of a client.
func startEchoServer(t *testing.T) (string, *tls.Config) {
	authority := certtest.NewAuthority(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	authority.Require(nil, err)
	executors := new(executor.Goroutines)
	t.Cleanup(executors.Stop)
	loop := executors.NewLoop("echo")
	split := SplitTLSListener(listener, authority.IssueStore(certificates.RoleNode, "n1").NewServerConfig(Protocol), func(connection net.Conn) {
		_ = socket.GetSocket(connection).(*net.TCPConn).SetWriteBuffer(64 << 10) // A larger buffer only tests less.
		if stream, err := socket.Take(connection); err == nil {
			loop.Post(func() { _ = stream.Attach(loop, echoHandler{stream}) }) // The client sees a failure.
		}
	}, func(net.Addr, error) {})
	t.Cleanup(func() { _ = split.Close() })
	address := listener.Addr().String()
	return address, authority.IssueStore(certificates.RoleClient, "dns").NewClientConfig(address, "n1", Protocol)
}

func dialSocket(t *testing.T, address string) *net.TCPConn {
	socket, err := net.Dial("tcp", address)
	if err == nil {
		t.Cleanup(func() { _ = socket.Close() })
		err = socket.SetDeadline(time.Now().Add(time.Minute))
	}
	if err != nil {
		t.Fatal(err)
	}
	return socket.(*net.TCPConn)
}

func TestTLSWritesContinueOnFullSockets(t *testing.T) {
	address, config := startEchoServer(t)
	plain := dialSocket(t, address)
	secured, err := socket.StartTLS(context.Background(), plain, tls.Client, config)
	if err = errors.Join(err, plain.SetWriteBuffer(64<<10)); err != nil {
		t.Fatal(err)
	}
	sent := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	isFull := make(chan struct{})
	go func() {
		random, writer, remainderCount := rand.New(rand.NewPCG(1, 1)), socket.NewNonBlockingWriter(secured), 0
		for rest := sent; len(rest) > 0; {
			length := min(len(rest), 1+random.IntN(1<<random.IntN(20)))
			if remainder := writer.WriteAvailable(rest[:length]); len(remainder) > 0 {
				if remainderCount++; remainderCount == 1 {
					close(isFull)
				}
				_, _ = secured.Write(remainder) // The reader sees a failure.
			}
			rest = rest[length:]
		}
		_ = plain.CloseWrite()
	}()
	<-isFull
	if received, err := io.ReadAll(secured); err != nil || !bytes.Equal(received, sent) {
		t.Fatalf("received %d of %d bytes, or other ones; error %v", len(received), len(sent), err)
	}
}

// scriptedConn passes the writes after the first to write.
type scriptedConn struct {
	net.Conn
	hasWritten bool
	write      func(data []byte)
}

func (c *scriptedConn) Write(data []byte) (int, error) {
	if !c.hasWritten {
		c.hasWritten = true
		return c.Conn.Write(data)
	}
	c.write(data)
	return len(data), nil
}

func TestLoopReadsRecordsHoweverTheyArrive(t *testing.T) {
	address, config := startEchoServer(t)
	for _, variant := range []struct {
		name       string
		chunkBytes int
		isAltered  bool
	}{{"with the end of the handshake", 1 << 20, false}, {"in parts", 7, false}, {"altered", 1 << 20, true}} {
		t.Run(variant.name, func(t *testing.T) {
			socket := dialSocket(t, address)
			var held []byte
			session := tls.Client(&scriptedConn{Conn: socket, write: func(data []byte) { held = append(held, data...) }}, config)
			if _, err := session.Write([]byte("first request")); err != nil {
				t.Fatal(err)
			}
			if variant.isAltered {
				held[len(held)-20] ^= 1
			}
			for ; len(held) > 0; held = held[min(len(held), variant.chunkBytes):] {
				if _, err := socket.Write(held[:min(len(held), variant.chunkBytes)]); err != nil {
					t.Fatal(err)
				}
				if len(held) < 64 {
					time.Sleep(time.Millisecond) // The poller is likely to read each part alone.
				}
			}
			response := make([]byte, 100)
			length, err := session.Read(response)
			if isEchoed := string(response[:length]) == "first request"; isEchoed == variant.isAltered || variant.isAltered && !errors.Is(err, io.EOF) {
				t.Fatalf("the response is %q, with the error %v", response[:length], err)
			}
		})
	}
}

// abandoningSocket closes its sending side after the first write, which is the ClientHello.
type abandoningSocket struct{ *net.TCPConn }

func (s abandoningSocket) Write(data []byte) (int, error) {
	length, err := s.TCPConn.Write(data)
	return length, errors.Join(err, s.CloseWrite(), net.ErrClosed)
}

func TestAbandonedHandshakeIsNotARejection(t *testing.T) {
	authority := certtest.NewAuthority(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	authority.Require(nil, err)
	rejections := make(chan error, 2)
	split := SplitTLSListener(listener, authority.IssueStore(certificates.RoleNode, "n1").NewServerConfig(Protocol),
		func(net.Conn) { t.Error("a connection without a completed handshake was served") },
		func(_ net.Addr, err error) { rejections <- err })
	t.Cleanup(func() { _ = split.Close() })
	address := listener.Addr().String()

	// The server reports a rejection before it closes its sending side, which ends io.Copy.
	socket := dialSocket(t, address)
	config := authority.IssueStore(certificates.RoleClient, "dns").NewClientConfig(address, "n1", Protocol)
	if err := tls.Client(abandoningSocket{socket}, config).Handshake(); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("the handshake returned %v; expected net.ErrClosed", err)
	}
	if byteCount, err := io.Copy(io.Discard, socket); byteCount == 0 || err != nil || len(rejections) != 0 {
		t.Fatalf("the server sent %d bytes (error %v) and reported %d rejections; expected a ServerHello and none", byteCount, err, len(rejections))
	}

	socket = dialSocket(t, address)
	_, err = socket.Write([]byte(Preface))
	authority.Require(nil, err)
	if _, err := io.Copy(io.Discard, socket); err != nil || len(rejections) != 1 {
		t.Fatalf("a client without TLS caused %d rejections (error %v); expected 1", len(rejections), err)
	}
}
