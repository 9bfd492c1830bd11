package connlimit

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestLimitEvictsOldestEvictableConnectionOrRefuses(t *testing.T) {
	var dropCount atomic.Int64
	limiter := &Limiter{GetLimit: func() int { return 3 }, OnDrop: func() { dropCount.Add(1) }}
	listener, err := limiter.Listen("127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	accepted := make(chan net.Conn, 10)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			accepted <- socket
		}
	}()
	dialListener := func() net.Conn {
		socket, err := net.Dial("tcp", listener.Addr().String())
		requireNoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		requireNoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		return socket
	}
	requireDropped := func(socket net.Conn, expectedCount int64) {
		t.Helper()
		_, err := socket.Read(make([]byte, 1))
		if !errors.Is(err, io.EOF) || dropCount.Load() != expectedCount {
			t.Fatalf("error %v after %d drops; expected EOF after %d", err, dropCount.Load(), expectedCount)
		}
	}

	dialListener()
	retained := <-accepted
	SetEvictable(retained, false)
	oldest := dialListener()
	evicted := <-accepted
	dialListener()
	dialListener()
	requireDropped(oldest, 1)

	// An evicted connection has no slot to release or to offer again.
	SetEvictable(evicted, true)
	_ = evicted.Close()
	third, fourth := <-accepted, <-accepted
	SetEvictable(third, false)
	SetEvictable(fourth, false)
	requireDropped(dialListener(), 2)

	RetainSlot(retained)
	requireNoError(t, retained.Close())
	requireDropped(dialListener(), 3)

	ReleaseSlot(retained)
	requireNoError(t, errors.Join(third.Close(), fourth.Close()))
	if openCount := limiter.GetOpenCount(); openCount != 0 {
		t.Fatalf("%d connections are counted; expected 0", openCount)
	}
}
