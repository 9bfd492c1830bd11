package grpcapi

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

func TestProtocolViolationEndsConnectionAfterResults(t *testing.T) {
	transport := testTransport{usesFrames: true}
	for input, expected := range map[string]string{
		"X\x00\x00\x00\x00": "frame kind is 0x58",
		"M\x00\x50\x00\x00" + strings.Repeat("v", 5<<20): "frame has 5242880 bytes; the limit is 4194304",
		"M\x00\x00\x00\x02\x0a\x05":                      "request of 2 bytes",
		// A valid put precedes the malformed operation, and must not run.
		"M\x00\x00\x00\x0a\x0a\x05\x10\x03\x1a\x01k\x0a\x01\x08":  "request of 10 bytes",
		"M\x00\x04\x00\x00" + strings.Repeat("\x0a\x00", 128<<10): "batch has 131072 operations",
	} {
		f := startServer(t, &fakeBackend{handleOperation: returnLargeRows})
		stream := transport.openStream(t, f).(*frameStream)
		checkSuccess(t, stream.Send(buildBatch(typePut, 1)))
		_, err := stream.Write([]byte(input))
		checkSuccess(t, err)
		if response := receiveResponse(t, stream); len(response.Results) != 1 {
			t.Fatalf("response is %v", response)
		}
		_, err = stream.Recv()
		checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_INVALID)
		if !strings.Contains(err.Error(), expected) || f.backend.operationCount.Load() != 1 {
			t.Errorf("error is %q after %d operations; expected %q", err, f.backend.operationCount.Load(), expected)
		}
	}
}

func TestUninitializedNodeRefusesFrames(t *testing.T) {
	_, err := dialFrames(t, startUninitializedServer(t, &fakeBackend{})).Recv()
	checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
}

func TestStopClosesConnectionsAfterGracePeriod(t *testing.T) {
	transport := testTransport{usesFrames: true}
	finishers := make(chan func(*cutlinev1.Result), 1)
	f := startServer(t, &fakeBackend{handleOperation: func(_ *cutlinev1.Operation, done func(*cutlinev1.Result)) { finishers <- done }})
	silent, err := net.Dial("tcp", f.address)
	checkSuccess(t, err)
	stream := transport.openStream(t, f).(*frameStream)
	checkSuccess(t, stream.Send(buildBatch(typePut, 1)))
	finish := <-finishers
	f.Stop(time.Millisecond)
	finish(&cutlinev1.Result{})
	_, err = io.Copy(io.Discard, stream)
	checkSuccess(t, err)
	_, _ = io.Copy(io.Discard, silent) // It ends with an error if it was never accepted.
	checkSuccess(t, silent.Close())
}

// Enough clients to use the loops of both sides send values of all sizes, which a slot or a
// buffer that is reused too early would corrupt.
func TestClientsGetTheirOwnResults(t *testing.T) {
	const clientCount, operationCount = 24, 300
	f := startServer(t, &fakeBackend{handleOperation: func(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		time.AfterFunc(time.Duration(len(operation.Value)%3)*time.Millisecond, func() {
			done(&cutlinev1.Result{Row: &cutlinev1.Row{Key: operation.Key, Value: operation.Value}})
		})
	}})
	var results sync.WaitGroup
	results.Add(clientCount * operationCount)
	for clientIndex := range clientCount {
		store, err := client.New(client.Config{Endpoints: []string{f.address}, Timeout: longTimeout, UseGRPCStream: clientIndex%8 == 0})
		checkSuccess(t, err)
		defer func() { checkSuccess(t, store.Close()) }()
		random := rand.New(rand.NewPCG(1, uint64(clientIndex)))
		go func() {
			for index := range operationCount {
				key, repeatCount := fmt.Appendf(nil, "%03d/%04d", clientIndex, index), random.IntN(400)
				if clientIndex == clientCount-1 && index < 12 {
					repeatCount = cutlinev1.MaxValueBytes / len(key)
				}
				value := bytes.Repeat(key, repeatCount)
				store.SubmitBorrowing(&cutlinev1.Operation{Type: typePut, Key: key, Value: value}, 0, func(result *cutlinev1.Result) {
					if !bytes.Equal(result.Row.GetKey(), key) || !bytes.Equal(result.Row.GetValue(), value) {
						t.Errorf("the result for %s has the key %q and the error %v", key, result.Row.GetKey(), result.Error)
					}
					results.Done()
				})
			}
		}()
	}
	results.Wait()
}
