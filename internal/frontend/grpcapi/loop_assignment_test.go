package grpcapi

import (
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
)

// openBusyStreams opens each stream together with an idle one, so all start on the same loop.
func openBusyStreams(t *testing.T, streamCount int) (*fixture, []*frameStream) {
	transport := testTransport{usesFrames: true}
	f := startServer(t, &fakeBackend{handleOperation: func(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		go done(&cutlinev1.Result{Id: operation.Id})
	}})
	var streams []*frameStream
	for range streamCount {
		streams = append(streams, transport.openStream(t, f).(*frameStream))
		standby := transport.openStream(t, f)
		checkSuccess(t, standby.Send(&cutlinev1.BatchRequest{}))
		receiveResponse(t, standby)
	}
	return f, streams
}

func TestActiveConnectionsAreSpreadOverLoops(t *testing.T) {
	f, streams := openBusyStreams(t, 6)
	for _, stream := range streams {
		checkSuccess(t, stream.Send(buildBatch(typePut, 1)))
		if response := receiveResponse(t, stream); len(response.Results) != 1 {
			t.Fatalf("the response is %v", response)
		}
	}
	counts := []int64{f.backend.frontEnds[0].operationCount.Load(), f.backend.frontEnds[1].operationCount.Load()}
	if !slices.Equal(counts, []int64{3, 3}) {
		t.Fatalf("the loops have %v active connections; expected 3 each", counts)
	}
}

func TestMovingConnectionAnswersAllInputBeforeItsError(t *testing.T) {
	const batchCount, batchSize = 5, 20
	message, err := buildBatch(typePut, batchSize).MarshalVT()
	checkSuccess(t, err)
	frame := append(frames.StartMessage(nil), message...)
	frames.FinishMessage(frame)
	input := append(slices.Repeat(frame, batchCount), "invalid frame"...)
	_, streams := openBusyStreams(t, 2)
	// The first stream stays on its loop, and the second one moves.
	for _, stream := range streams {
		_, err := stream.Write(input)
		checkSuccess(t, err)
		resultCount := 0
		for err == nil {
			var response *cutlinev1.BatchResponse
			response, err = stream.Recv()
			resultCount += len(response.GetResults())
		}
		if checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_INVALID); resultCount != batchCount*batchSize {
			t.Fatalf("%d results preceded the error; expected %d", resultCount, batchCount*batchSize)
		}
	}
}
