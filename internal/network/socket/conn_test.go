//go:build unix

package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/muralto/cutline/internal/platform/executor"
)

// lineEchoer returns one line for each call, pauses, and moves its stream to the other loop.
type lineEchoer struct {
	stream               *Conn
	loops                [2]executor.Loop
	ends                 chan error
	unconsumedBytesAtEnd int
}

func (e *lineEchoer) attachStream() {
	if err := e.stream.Attach(e.loops[0], e); err != nil {
		e.ends <- err
	}
	e.stream.SetReading(true)
}

func (e *lineEchoer) HandleInput(data []byte) int {
	lineBytes := bytes.IndexByte(data, '\n') + 1
	if lineBytes == 0 {
		return 0
	}
	if err := e.stream.Write(data[:lineBytes]); err != nil {
		e.ends <- err
	}
	e.stream.SetReading(false)
	e.loops[0].Defer(func() {
		e.stream.Detach()
		e.loops[0], e.loops[1] = e.loops[1], e.loops[0]
		e.loops[0].Post(e.attachStream)
	})
	return lineBytes
}

func (*lineEchoer) HandleDrained() {}

func (e *lineEchoer) HandleEnd(err error) {
	if errors.Is(err, io.EOF) {
		e.unconsumedBytesAtEnd = len(e.stream.unconsumed.GetBytes())
	} else {
		e.stream.Close()
	}
	e.ends <- err
}

// openSocketPair returns both ends of a loopback connection.
func openSocketPair(t *testing.T) (*net.TCPConn, *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = dialed.Close() })
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	taken, err := Take(accepted)
	if err := errors.Join(err, listener.Close()); err != nil {
		t.Fatal(err)
	}
	return dialed.(*net.TCPConn), taken
}

func TestBufferedDataSurvivesPausesMovesAndHalfClose(t *testing.T) {
	t.Run("one read per turn", func(t *testing.T) { checkEcho(t, 0) })
	t.Run("extra reads", func(t *testing.T) { checkEcho(t, 15) })
}

func checkEcho(t *testing.T, extraReadCount int) {
	client, stream := openSocketPair(t)
	stream.AllowExtraReads(extraReadCount)
	var executors executor.Goroutines
	defer executors.Stop()
	echoer := &lineEchoer{stream: stream, ends: make(chan error, 2)}
	echoer.loops = [2]executor.Loop{executors.NewLoop("first"), executors.NewLoop("second")}
	echoer.loops[0].Post(echoer.attachStream)

	// The client reads nothing until it has sent more than the sockets hold.
	random := rand.New(rand.NewPCG(1, 1))
	var sent []byte
	for lineIndex := 0; len(sent) < 12<<20; lineIndex++ {
		sent = append(sent, bytes.Repeat([]byte{'a' + byte(lineIndex%26)}, random.IntN(1<<random.IntN(21)))...)
		sent = append(sent, '\n')
	}
	sent = append(sent, "these\nlines\narrive\ntogether\n"...)
	_, err := client.Write(sent)
	if err := errors.Join(err, client.CloseWrite()); err != nil {
		t.Fatal(err)
	}
	if err := <-echoer.ends; !errors.Is(err, io.EOF) {
		t.Fatalf("the input ended with %v; expected io.EOF", err)
	}
	if echoer.unconsumedBytesAtEnd > 0 {
		t.Fatalf("the end was reported before %d bytes were offered again", echoer.unconsumedBytesAtEnd)
	}
	received := make([]byte, len(sent))
	if _, err := io.ReadFull(client, received); err != nil || !bytes.Equal(received, sent) {
		t.Fatalf("the echo of %d bytes differs; error %v", len(sent), err)
	}
}
