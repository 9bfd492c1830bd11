package grpcapi

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// revokingBackend calls revoke before each answer.
type revokingBackend struct {
	*fakeBackend
	revoke func()
}

func (b revokingBackend) GetAs(
	_ uint32, _ *cutlinev1.GetRequest, _ time.Duration, done func(*cutlinev1.GetResponse, error),
) {
	b.revoke()
	done(&cutlinev1.GetResponse{Row: &cutlinev1.Row{Value: []byte("secret")}}, nil)
}

func (b revokingBackend) CreatePinAs(_ uint32, _ *cutlinev1.CreatePinRequest, _ time.Duration, done func(*cutlinev1.Pin, error)) {
	b.revoke()
	done(new(cutlinev1.Pin), nil)
}

func startRevokingServer(t *testing.T) cutlinev1.StoreClient {
	backend := revokingBackend{fakeBackend: new(fakeBackend)}
	f := startGuardedServer(t, backend.fakeBackend)
	backend.revoke = func() {
		f.updateAccess(&cutlinev1.UpdateAccessRequest{Grants: []*cutlinev1.Grant{{Principal: "service", Prefix: []byte("own/")}}})
	}
	backend.handleOperation = func(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		backend.revoke()
		if operation.Type.IsWrite() {
			done(&cutlinev1.Result{Revision: 1, Counter: operation.Delta})
		} else {
			done(&cutlinev1.Result{Revision: 1, Row: &cutlinev1.Row{Value: []byte("secret")}})
		}
	}
	f.setBackend(&storeBackend{keys: backend, root: backend, streams: f.store.Load().streams})
	return cutlinev1.NewStoreClient(f.openClientChannel("service"))
}

func TestRevocationWithholdsPendingAnswers(t *testing.T) {
	const (
		succeeded = cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED
		refused   = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
		unknown   = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	)
	key := []byte("own/a")
	keys := &cutlinev1.KeyRange{Prefix: key}
	_, err := startRevokingServer(t).Get(t.Context(), &cutlinev1.GetRequest{Key: key})
	checkCode(t, err, codeDenied)
	_, err = startRevokingServer(t).List(t.Context(), &cutlinev1.ListRequest{Range: keys})
	checkCode(t, err, codeDenied)
	_, err = startRevokingServer(t).Increment(t.Context(), &cutlinev1.IncrementRequest{Key: key, Delta: 1})
	checkCode(t, err, unknown)
	_, err = startRevokingServer(t).CreatePin(t.Context(), &cutlinev1.CreatePinRequest{Range: keys})
	checkSuccess(t, err)

	for _, test := range []struct {
		operation                     *cutlinev1.Operation
		expectedBatch, expectedStream cutlinev1.ErrorCode
	}{
		{&cutlinev1.Operation{Type: typeGet, Key: key}, codeDenied, refused},
		{&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: key, Delta: 1}, unknown, unknown},
		{&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: key}, succeeded, succeeded},
	} {
		test.operation.Id = 7
		checkResult := func(response *cutlinev1.BatchResponse, expected cutlinev1.ErrorCode) {
			t.Helper()
			if result := response.Results[0]; result.Id != 7 || result.Error.GetCode() != expected || result.Row != nil || result.Counter != 0 {
				t.Errorf("%v returned %v; expected the code %v", test.operation, result, expected)
			}
		}
		request := &cutlinev1.BatchRequest{Operations: []*cutlinev1.Operation{test.operation}}
		response, err := startRevokingServer(t).Batch(t.Context(), request)
		checkSuccess(t, err)
		checkResult(response, test.expectedBatch)

		stream, err := startRevokingServer(t).Stream(t.Context())
		checkSuccess(t, err)
		checkSuccess(t, stream.Send(request))
		for response = nil; len(response.GetResults()) == 0; {
			response, err = stream.Recv()
			checkSuccess(t, err)
		}
		checkResult(response, test.expectedStream)
	}
}
