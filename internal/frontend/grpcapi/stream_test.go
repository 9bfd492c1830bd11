package grpcapi

import (
	"errors"
	"io"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/stream"
)

const (
	maxStreamOperations = stream.MaxStreamOperations
	maxUnsentBytes      = stream.MaxUnsentBytes
)

func receiveResponse(t *testing.T, stream testStream) *cutlinev1.BatchResponse {
	t.Helper()
	response, err := stream.Recv()
	checkSuccess(t, err)
	if len(response.Results) > cutlinev1.MaxBatchOperations {
		t.Fatalf("a response has %d results", len(response.Results))
	}
	return response
}

// receiveResults closes the sending side, and returns all remaining results.
func receiveResults(t *testing.T, stream testStream) (results []*cutlinev1.Result) {
	t.Helper()
	checkSuccess(t, stream.CloseSend())
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return results
		}
		checkSuccess(t, err)
		results = append(results, response.Results...)
	}
}

func TestStreamAnswersEachOperationOnce(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, transport testTransport) {
		const batchCount, batchSize = 20, 500
		stream := transport.openStream(t, startServer(t, &fakeBackend{handleOperation: func(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
			go returnLargeRows(operation, done)
		}}))
		for range batchCount {
			checkSuccess(t, stream.Send(buildBatch(typePut, batchSize)))
		}
		var resultCounts [batchSize]int
		for _, result := range receiveResults(t, stream) {
			resultCounts[result.Id]++
		}
		for id, count := range resultCounts {
			if count != batchCount {
				t.Fatalf("ID %d has %d results; expected %d", id, count, batchCount)
			}
		}
	})
}

func TestStreamSurvivesOversizedBatch(t *testing.T) {
	transport := testTransport{}
	f := startServer(t, &fakeBackend{handleOperation: returnLargeRows})
	stream := transport.openStream(t, f)
	request := buildBatch(typePut, 2)
	request.Operations[0].Value = make([]byte, 5<<20)
	checkSuccess(t, stream.Send(request))
	checkSuccess(t, stream.Send(buildBatch(typePut, 1)))
	results := receiveResults(t, stream)
	if len(results) != 3 || !strings.HasPrefix(results[0].Error.GetMessage(), "value has 5242880 bytes") ||
		!strings.HasPrefix(results[1].Error.GetMessage(), "batch has") || results[2].Error != nil || f.backend.operationCount.Load() != 1 {
		t.Fatalf("results are %v", results)
	}
}

func TestFullStreamSendsHeartbeatsInsteadOfReading(t *testing.T) {
	runOnAllTransports(t, checkFullStream)
}

// checkFullStream sends one batch more than a stream may accept.
func checkFullStream(t *testing.T, transport testTransport) {
	const maxRunningCount = maxStreamOperations
	finishers := make(chan func(*cutlinev1.Result), maxRunningCount+cutlinev1.MaxBatchOperations)
	stream := transport.openStream(t, startServer(t, &fakeBackend{handleOperation: func(_ *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		finishers <- done
	}}))
	request := buildBatch(typePut, cutlinev1.MaxBatchOperations)
	for range cap(finishers) / cutlinev1.MaxBatchOperations {
		checkSuccess(t, stream.Send(request))
	}
	for fullCount := 0; fullCount < 3; {
		heartbeat := receiveResponse(t, stream)
		runningCount := len(finishers)
		// A heartbeat may precede the execution of the batch that has filled the session.
		if len(heartbeat.Results) != 0 || runningCount < maxStreamOperations-cutlinev1.MaxBatchOperations || runningCount > maxRunningCount {
			t.Fatalf("response is %v, and %d operations are running", heartbeat, runningCount)
		}
		if runningCount >= maxStreamOperations {
			fullCount++
		}
	}
	for range cap(finishers) {
		(<-finishers)(&cutlinev1.Result{})
	}
	if count := len(receiveResults(t, stream)); count != cap(finishers) {
		t.Fatalf("%d operations have a result; expected %d", count, cap(finishers))
	}
}

func TestSlowReaderGetsRefusalsInsteadOfUnboundedRows(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, transport testTransport) {
		const readCount = 500
		executed := make(chan struct{})
		stream := transport.openStream(t, startServer(t, &fakeBackend{handleOperation: func(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
			returnLargeRows(operation, done)
			if operation.Type == typePut {
				close(executed)
			}
		}}))
		request := buildBatch(typeGet, readCount+1)
		request.Operations[readCount].Type = typePut
		checkSuccess(t, stream.Send(request))
		<-executed
		results, rowBytes := receiveResults(t, stream), 0
		for _, result := range results[:readCount] {
			if rowBytes += len(result.Row.GetValue()); result.Row == nil {
				checkCode(t, result.Error, cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED)
			}
		}
		// Flow control lets a few more rows through.
		if write := results[readCount]; rowBytes > maxUnsentBytes+4<<20 || write.Revision != 5 {
			t.Fatalf("the rows have %d bytes, and the write has the result %v", rowBytes, write)
		}
	})
}

func TestStopAnnouncesDrainingAndFinishesWrites(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, transport testTransport) {
		finishers := make(chan func(*cutlinev1.Result), 1)
		f := startServer(t, &fakeBackend{handleOperation: func(_ *cutlinev1.Operation, done func(*cutlinev1.Result)) { finishers <- done }})
		stream := transport.openStream(t, f)
		checkSuccess(t, stream.Send(&cutlinev1.BatchRequest{}))
		if pingResponse := receiveResponse(t, stream); pingResponse.Draining {
			t.Fatal("the stream is draining before Stop")
		}
		checkSuccess(t, stream.Send(buildBatch(typePut, 1)))
		finish := <-finishers
		go f.Stop(longTimeout)
		if response := receiveResponse(t, stream); !response.Draining {
			t.Fatalf("response is %v; expected draining", response)
		}
		finish(&cutlinev1.Result{Revision: 5})
		if response := receiveResponse(t, stream); len(response.Results) != 1 || response.Results[0].Revision != 5 {
			t.Fatalf("response is %v", response)
		}
		_, err := stream.Recv()
		checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
	})
}
