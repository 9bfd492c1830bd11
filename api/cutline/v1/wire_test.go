package cutlinev1

import (
	"testing"

	"google.golang.org/protobuf/proto"
)

var (
	fullRow = &Row{
		Key: []byte("k"), Value: make([]byte, 200), Revision: 1 << 50, CreateRevision: 2, Version: 3,
		SourceRevision: 4, Principal: 5,
		ExpiresAt: 6, Lease: -7,
	}
	fullOperation = &Operation{
		Id: 1, Type: OperationType_OPERATION_TYPE_PUT, Key: []byte("k"), Value: make([]byte, 200), IfRevision: new(int64(0)), AfterRevision: 2,
		RequestId: []byte("id"), Deadline: 1 << 50, Delta: -3, Min: new(int64(-4)), Max: new(int64(5)), End: []byte("e"), Limit: 6, TimeoutMs: 7, Principal: 7,
		MinRevision: 1 << 51, MaxStalenessMs: 8,
	}
	fullResult = &Result{
		Id: 1, Revision: 4,
		Error: &Error{
			Code: ErrorCode_ERROR_CODE_OVERLOADED, Message: "m", RetryAfterMs: 2, Revision: 3, NodeWide: true, LeaseEndRevision: 6,
			Reason: ErrorReason_ERROR_REASON_OPEN_FENCE, Lease: 7, Key: []byte("k"),
		},
		Row: fullRow, Counter: -5, Rows: []*Row{fullRow, {}}, NextKey: []byte("n"),
	}
)

// A new field must be added to the decoders, to Clone and to the messages above.
func TestFullMessagesSetAllFields(t *testing.T) {
	for _, message := range []proto.Message{fullRow, fullOperation, fullResult, fullResult.Error} {
		fields := message.ProtoReflect().Descriptor().Fields()
		for index := range fields.Len() {
			if field := fields.Get(index); !message.ProtoReflect().Has(field) {
				t.Errorf("%s is not set", field.FullName())
			}
		}
	}
	if cloned := fullResult.Clone(); !proto.Equal(cloned, fullResult) || &cloned.Row.Value[0] == &fullRow.Value[0] {
		t.Errorf("the clone is %v, or shares memory", cloned)
	}
}

// fuzzDecoder compares decode with the standard library on all input that the latter accepts.
// decode reuses its buffer, so a field that survives from earlier input is detected.
func fuzzDecoder(f *testing.F, seed []byte, expected proto.Message, decode func([]byte) (proto.Message, error)) {
	f.Add(seed)
	f.Add(seed[:len(seed)/2])
	f.Add([]byte{0x0a, 0x00})
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := decode(seed); err != nil {
			t.Fatal(err)
		}
		actual, err := decode(data)
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, expected) != nil {
			return
		}
		if err != nil {
			// The generated decoders of Error and Snapshot reject known fields with another wire type.
			if _, isRequest := expected.(*BatchRequest); isRequest {
				t.Fatalf("error is %v; expected %v", err, expected)
			}
			return
		}
		encoded, _ := proto.Marshal(actual)
		known := actual.ProtoReflect().New().Interface()
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, known) != nil || !proto.Equal(known, expected) {
			t.Fatalf("message is %v; expected %v", actual, expected)
		}
	})
}

func FuzzDecodeRequest(f *testing.F) {
	var buffer OperationBuffer
	// These gets lie on both sides of each limit of decodeUsualFields and startsWithShortField.
	for _, id := range []uint64{0, 127, 128, 1<<63 - 1, 1 << 63} {
		for _, keyBytes := range []int{0, 118, 119, 127, 128} {
			get := &Operation{Id: id, Type: OperationType_OPERATION_TYPE_GET, Key: make([]byte, keyBytes), TimeoutMs: 5000}
			f.Add(AppendOperation(AppendResponseLimit(AppendOperation(nil, get), 1), get))
		}
	}
	fuzzDecoder(f, AppendResponseLimit(AppendOperation(nil, fullOperation), 3), new(BatchRequest), func(data []byte) (proto.Message, error) {
		request := new(BatchRequest)
		elements, responseLimit, err := SplitBatchRequest(nil, data)
		request.ResponseLimit = responseLimit
		for index := 0; index < len(elements) && err == nil; index++ {
			err = buffer.Decode(elements[index])
			request.Operations = append(request.Operations, proto.CloneOf(&buffer.Operation))
		}
		return request, err
	})
}

func FuzzDecodeResponse(f *testing.F) {
	var buffer ResponseBuffer
	seed := AppendRequestLimit(AppendResponseStatus(AppendResult(nil, fullResult), 9, true), 3)
	fuzzDecoder(f, seed, new(BatchResponse), func(data []byte) (proto.Message, error) {
		return &buffer.Response, buffer.Decode(data)
	})
}

func FuzzDecodeScan(f *testing.F) {
	var buffer ScanBuffer
	seed, _ := proto.Marshal(&ScanResponse{Rows: []*Row{fullRow}, NextKey: []byte("n"), Snapshot: &Snapshot{Selector: &Snapshot_Cut{Cut: 1}}})
	fuzzDecoder(f, seed, new(ScanResponse), func(data []byte) (proto.Message, error) { return &buffer.Response, buffer.Decode(data) })
}

func TestPreparedOperationKeepsAllFieldsOfClient(t *testing.T) {
	zeroOptionals := &Operation{
		Type: OperationType_OPERATION_TYPE_INCREMENT, IfRevision: new(int64), Min: new(int64), Max: new(int64),
	}
	large := &Operation{Type: OperationType_OPERATION_TYPE_PUT, Key: make([]byte, 300), Value: make([]byte, 1<<15)}
	var prepared PreparedOperation
	for _, source := range []*Operation{fullOperation, zeroOptionals, large, {Type: OperationType_OPERATION_TYPE_LIST}} {
		expected := source.CloneVT()
		expected.Id = 300
		expected.TimeoutMs = 1000
		expected.Principal = 0
		prepared.Prepare(source, 0)
		prepared.Id = expected.Id
		if !prepared.HasRequestID {
			expected.RequestId = make([]byte, RequestIDBytes)
			expected.Deadline = 7
			prepared.SetRequestID(expected.RequestId, expected.Deadline)
		}
		var request BatchRequest
		err := proto.Unmarshal(prepared.AppendAttempt(nil, expected.TimeoutMs), &request)
		if err != nil || !proto.Equal(&request, &BatchRequest{Operations: []*Operation{expected}}) {
			t.Errorf("the request is %v with error %v; expected the operation %v", &request, err, expected)
		}
		if string(prepared.Key) != string(source.Key) {
			t.Errorf("Key is %q; expected %q", prepared.Key, source.Key)
		}
	}
}

func BenchmarkDecodeGet(b *testing.B) {
	get := &Operation{Id: 100_000, Type: OperationType_OPERATION_TYPE_GET, Key: make([]byte, 50), TimeoutMs: 5000}
	message, _ := get.MarshalVT()
	var buffer OperationBuffer
	for b.Loop() {
		if err := buffer.Decode(message); err != nil {
			b.Fatal(err)
		}
	}
}
