package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// proxyChunkBytes is the most that a proxy forwards at once.
const proxyChunkBytes = 16 << 10

// startProxy returns the address of a proxy to node, which calls delayChunk before it forwards data in either direction.
func startProxy(t *testing.T, node *fakeNode, delayChunk func(chunk []byte)) string {
	listener := listenOnLoopback(t)
	forwardChunks := func(source io.Reader, target io.WriteCloser) {
		buffer := make([]byte, proxyChunkBytes)
		for err := error(nil); err == nil; {
			var byteCount int
			if byteCount, err = source.Read(buffer); err == nil {
				delayChunk(buffer[:byteCount])
				_, err = target.Write(buffer[:byteCount])
			}
		}
		_ = target.Close()
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			dialed, err := net.Dial("tcp", node.address)
			if err != nil {
				_ = accepted.Close()
				continue
			}
			go forwardChunks(accepted, dialed)
			go forwardChunks(dialed, accepted)
		}
	}()
	return listener.Addr().String()
}

func TestSilentChannelIsReplaced(t *testing.T) {
	t.Parallel()
	const silentKey = "blocks-the-connection"
	node := startNode(t, &fakeNode{handleScan: func(_ *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
		return stream.Send(new(cutlinev1.ScanResponse))
	}})
	var hasBlocked atomic.Bool
	c := newTestClient(t, Config{Endpoints: []string{startProxy(t, node, func(chunk []byte) {
		if bytes.Contains(chunk, []byte(silentKey)) && !hasBlocked.Swap(true) {
			<-node.running.Done()
		}
	})}})
	_, err := collectRows(c.Scan(t.Context(), Prefix(silentKey), AsOf(fakeClusterTime)))
	checkError(t, err, nil)
	if !hasBlocked.Load() {
		t.Fatal("the proxy has blocked no connection")
	}
}

func TestSlowChangeDoesNotFailChannel(t *testing.T) {
	t.Parallel()
	var hasArrived atomic.Bool
	waiting, sendResponse := context.WithCancel(t.Context())
	defer sendResponse()
	c := connectClient(t, startNode(t, &fakeNode{handleCreatePin: func(*cutlinev1.CreatePinRequest) (*cutlinev1.Pin, error) {
		hasArrived.Store(true)
		<-waiting.Done()
		return new(cutlinev1.Pin), nil
	}}))
	primary := getStablePrimary(t, c)
	outcomes := make(chan error, 1)
	go func() { outcomes <- createTestPin(limitTime(t, time.Hour), c) }()
	waitUntil(t, hasArrived.Load)
	// The ticks exceed the timeout, which includes four times the round trip that getStablePrimary has set.
	for range 5 * longTimeout / busyTickInterval {
		c.mutex.Lock()
		c.checkChannelLiveness(primary, busyTickInterval, c.getElapsed())
		c.unlockAndFlush()
		waitUntil(t, func() bool { return !primary.channelLiveness.isProbing.Load() })
	}
	sendResponse()
	checkError(t, <-outcomes, nil)
}

func TestBusyClientTransfersLargeValueOnSlowLink(t *testing.T) {
	t.Parallel()
	const bytesPerSecond = 2 << 20
	value := make([]byte, cutlinev1.MaxValueBytes)
	for _, usesGRPCStream := range []bool{false, true} {
		t.Run(fmt.Sprintf("gRPC=%t", usesGRPCStream), func(t *testing.T) {
			t.Parallel()
			node := startNode(t, &fakeNode{isUnrecorded: true, handleOperation: func(operation *cutlinev1.Operation) *cutlinev1.Result {
				result := &cutlinev1.Result{Revision: 1}
				if operation.Type == cutlinev1.OperationType_OPERATION_TYPE_GET {
					result.Row = &cutlinev1.Row{Key: operation.Key, Value: value}
				}
				return result
			}})
			limitRate := func(chunk []byte) { time.Sleep(time.Duration(len(chunk)) * time.Second / bytesPerSecond) }
			c := newTestClient(t, Config{
				Endpoints: []string{startProxy(t, node, limitRate), startProxy(t, node, limitRate)},
				Timeout:   maxOperationTimeout, UseGRPCStream: usesGRPCStream,
			})
			// Small calls succeed on both endpoints between any two attempts of a large one.
			go func() {
				for ; node.running.Err() == nil; time.Sleep(10 * time.Millisecond) {
					c.mutex.Lock()
					for _, target := range c.endpoints {
						target.recordSuccess(c.getElapsed())
					}
					c.mutex.Unlock()
				}
			}()
			_, err := c.Get(t.Context(), "large")
			checkError(t, err, nil)
			_, err = c.Put(t.Context(), "large", value)
			checkError(t, err, nil)
		})
	}
}
