package grpcapi

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/platform/certificates"
)

func (f *guardedFixture) waitForEmptyRequestAccount() {
	f.t.Helper()
	for deadline := time.Now().Add(longTimeout); ; time.Sleep(time.Millisecond) {
		heldBytes := f.memory.UnaryInput.GetHeldBytes() + f.memory.StreamInput.GetHeldBytes()
		if heldBytes == 0 {
			return
		} else if time.Now().After(deadline) {
			f.t.Fatalf("the account holds %d bytes without an open call", heldBytes)
		}
	}
}

func TestIncompleteMessagesOfOnePrincipalAreBounded(t *testing.T) {
	for _, method := range []string{cutlinev1.Store_Get_FullMethodName, cutlinev1.Store_Stream_FullMethodName} {
		t.Run(method, func(t *testing.T) {
			f := startGuardedServer(t, &fakeBackend{handleOperation: returnPrincipal})
			config := f.authority.IssueStore(certificates.RoleClient, "service").NewClientConfig(f.address, "", "h2")
			admin := cutlinev1.NewStoreClient(f.openClientChannel("admin"))
			t.Run("exhaust the share", func(t *testing.T) {
				// The messages of one connection are within the share.
				const callCount = flow.MaxClientBytes/2/cutlinev1.MaxMessageBytes - 1
				checkSuccess(t, sendIncompleteMessages(t, f.address, config, method, callCount))
				if sendIncompleteMessages(t, f.address, config, method, callCount) == nil {
					t.Fatalf("the server buffers %d incomplete messages", 2*callCount)
				}
				_, err := admin.Put(t.Context(), &cutlinev1.PutRequest{Key: foreignKey, Value: make([]byte, cutlinev1.MaxValueBytes)})
				checkSuccess(t, err)
			})
			f.waitForEmptyRequestAccount()
		})
	}
}

func TestIncompleteFramesOfOnePrincipalAreBounded(t *testing.T) {
	f := startGuardedServer(t, &fakeBackend{})
	config := f.authority.IssueStore(certificates.RoleClient, "service").NewClientConfig(f.address, "", frames.Protocol)
	frame := append(frames.StartMessage(nil), make([]byte, cutlinev1.MaxBatchBytes)...)
	frames.FinishMessage(frame)
	const excessCount = 4
	const connectionCount = flow.MaxClientBytes/2/cutlinev1.MaxBatchBytes + excessCount
	failures, pauses, finishing := make(chan error, connectionCount), make(chan struct{}, connectionCount), make(chan struct{})
	for range connectionCount {
		connection, err := tls.Dial("tcp", f.address, config)
		checkSuccess(t, err)
		defer func() { _ = connection.Close() }()
		checkSuccess(t, connection.SetDeadline(time.Now().Add(longTimeout)))
		go func() {
			responseCount := 0
			failures <- frames.NewResponseParser(func([]byte) error {
				// Only a connection that the server does not read gets heartbeats.
				if responseCount++; responseCount == 3 {
					pauses <- struct{}{}
				}
				return nil
			}).ReadAll(connection)
		}()
		go func() {
			// The reader reports a failure.
			_, _ = connection.Write(slices.Concat([]byte(frames.Preface), frame[:len(frame)-1]))
			select {
			case <-finishing:
				_, _ = connection.Write(frame[len(frame)-1:])
			case <-t.Context().Done():
			}
		}()
	}
	for range excessCount {
		select {
		case <-pauses:
		case err := <-failures:
			t.Fatalf("a connection ended before %d were paused: %v", excessCount, err)
		}
	}
	close(finishing)
	// The message is malformed, which the server notices only once it has the whole frame.
	for range connectionCount {
		checkCode(t, <-failures, cutlinev1.ErrorCode_ERROR_CODE_INVALID)
	}
}

func TestReceivedUnaryRequestsAreBounded(t *testing.T) {
	const callCount = flow.MaxClientBytes/2/cutlinev1.MaxValueBytes + 32
	// The backend holds every admitted call until the first refusal.
	refused := make(chan struct{})
	signalRefusal := sync.OnceFunc(func() { close(refused) })
	defer time.AfterFunc(longTimeout, signalRefusal).Stop()
	f := startGuardedServer(t, &fakeBackend{handleOperation: func(_ *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		go func() {
			<-refused
			done(new(cutlinev1.Result))
		}()
	}})
	store := cutlinev1.NewStoreClient(f.openClientChannel("service"))
	request := &cutlinev1.PutRequest{Key: []byte("own/key"), Value: make([]byte, cutlinev1.MaxValueBytes)}
	results := make(chan error)
	for range callCount {
		go func() {
			_, err := store.Put(t.Context(), request)
			results <- err
		}()
	}
	refusedCount := 0
	for range callCount {
		if err := <-results; err != nil {
			checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED)
			refusedCount++
		}
		signalRefusal()
	}
	if refusedCount == 0 || refusedCount > callCount/2 {
		t.Errorf("%d of %d calls were refused", refusedCount, callCount)
	}
	f.waitForEmptyRequestAccount()
}

func TestProcessedMessagesOfStreamLeaveTheAccount(t *testing.T) {
	f := startGuardedServer(t, &fakeBackend{handleOperation: returnPrincipal})
	stream, err := cutlinev1.NewStoreClient(f.openClientChannel("service")).Stream(t.Context())
	checkSuccess(t, err)
	put := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("own/key"), Value: make([]byte, cutlinev1.MaxValueBytes)}
	for range flow.MaxClientBytes/2/cutlinev1.MaxValueBytes + 1 {
		checkSuccess(t, stream.Send(&cutlinev1.BatchRequest{Operations: []*cutlinev1.Operation{put}}))
		for response := new(cutlinev1.BatchResponse); len(response.Results) == 0; {
			response, err = stream.Recv()
			checkSuccess(t, err)
		}
	}
	checkSuccess(t, stream.CloseSend())
	for err == nil {
		_, err = stream.Recv()
	}
	if err != io.EOF { //nolint:errorlint // gRPC returns it unwrapped.
		t.Fatal(err)
	}
	f.waitForEmptyRequestAccount()
}

func TestInvalidUnaryCallsCostRateLimitUnits(t *testing.T) {
	for name, call := range map[string]struct {
		method  string
		request any
	}{
		"empty transaction":    {cutlinev1.Store_Txn_FullMethodName, new(cutlinev1.TxnRequest)},
		"undecodable put":      {cutlinev1.Store_Put_FullMethodName, cutlinev1.EncodedMessage{0xff}},
		"etcd put without key": {etcdpb.KV_Put_FullMethodName, new(etcdpb.PutRequest)},
	} {
		f := startGuardedServer(t, &fakeBackend{})
		f.updateAccess(&cutlinev1.UpdateAccessRequest{Limits: []*cutlinev1.RateLimit{{Principal: "service", Rate: 1}}})
		channel := f.openClientChannel("service")
		for callCount := 0; f.guard.GetCounts().Limited == 0; callCount++ {
			if err := channel.Invoke(t.Context(), call.method, call.request, new(cutlinev1.WriteResponse)); err == nil || callCount == 100 {
				t.Fatalf("%s: call %d ended with %v, and the rate limit has refused none", name, callCount, err)
			}
		}
	}
}

func TestHTTP2ScannerFindsHeadersInAnyChunks(t *testing.T) {
	output := []byte{0, 0, 2, 0, 0, 0, 0, 0, 1, 3, 3, 0, 0, 0, 1, 1, 0x80, 0, 0, 3, 0, 0, 1, 3, 0, 0, 0, 0, 5, 0}
	for chunkBytes := 1; chunkBytes <= len(output); chunkBytes++ {
		var scanner http2Scanner
		var streamIDs []uint32
		for chunk := range slices.Chunk(output, chunkBytes) {
			scanner.scanBytes(chunk, func(header *http2FrameHeader) { streamIDs = append(streamIDs, header.getStreamID()) })
		}
		if !slices.Equal(streamIDs, []uint32{1, 3, 5}) {
			t.Errorf("chunks of %d bytes gave the streams %v", chunkBytes, streamIDs)
		}
	}
}

// No handler runs in this test, as on a node whose readers outrun its handlers.
func TestFramesOfRejectedUnaryCallsAreDiscarded(t *testing.T) {
	for name, test := range map[string]struct {
		length                    uint32
		heldBytes, expectedFrames int
	}{
		"refused":   {cutlinev1.MaxValueBytes, flow.MaxClientBytes/2 - cutlinev1.MaxValueBytes, 0},
		"oversized": {cutlinev1.MaxMessageBytes + 1, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			connection := newAccountedConn(nil, flow.NewNodeMemory(), nil)
			connection.frameRestBytes = 0
			// The streaming share is full, so any charge to it closes the connection.
			if !connection.unary.ResizeReservation(new(int), test.heldBytes) || !connection.streaming.ResizeReservation(new(int), flow.MaxClientBytes/2) {
				t.Fatal("a reservation was refused")
			}
			connection.lastHeaders.setStreamID(1)
			connection.openCall(true, 0)
			frame := make([]byte, http2FrameHeaderBytes+http2MaxFrameBytes)
			binary.BigEndian.PutUint32(frame, http2MaxFrameBytes<<8|http2FrameData)
			(*http2FrameHeader)(frame).setStreamID(1)
			binary.BigEndian.PutUint32(frame[http2FrameHeaderBytes+1:], test.length)
			connection.input.Reset(bytes.NewReader(bytes.Repeat(frame, 64)))
			received, err := io.ReadAll(connection)
			checkSuccess(t, err)
			frameCounts := map[uint32]int{}
			new(http2Scanner).scanBytes(received, func(header *http2FrameHeader) { frameCounts[header.getStreamID()]++ })
			if frameCounts[1] != test.expectedFrames || frameCounts[http2UnusedStreamID] != 64-test.expectedFrames {
				t.Errorf("the frame counts by stream ID are %v", frameCounts)
			}
		})
	}
}
