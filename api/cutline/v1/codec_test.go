package cutlinev1

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestCodecUsesStandardWireFormat(t *testing.T) {
	for _, expected := range []proto.Message{
		&BatchRequest{Operations: []*Operation{{Id: 1, Key: []byte("key"), IfRevision: proto.Int64(0)}}},
		&BatchRequest{Operations: []*Operation{{Value: bytes.Repeat([]byte("v"), MaxValueBytes)}}},
		wrapperspb.String("a message without generated marshalling code"),
	} {
		encoded, err := Codec{}.Marshal(expected)
		if err != nil {
			t.Fatal(err)
		}
		standard, decoded := expected.ProtoReflect().New().Interface(), expected.ProtoReflect().New().Interface()
		if err := proto.Unmarshal(encoded.Materialize(), standard); err != nil || !proto.Equal(standard, expected) {
			t.Errorf("the standard decoder returns a different %T, and the error %v", expected, err)
		}
		if err := (Codec{}).Unmarshal(encoded, decoded); err != nil || !proto.Equal(decoded, expected) {
			t.Errorf("Codec returns a different %T, and the error %v", expected, err)
		}
	}
}

func FuzzCodecBoundsDecodedOperations(f *testing.F) {
	f.Add([]byte{0x0a, 0x00}, uint32(maxDecodedOperations))
	f.Add([]byte{0x0a, 0x00}, uint32(maxDecodedOperations+1))
	f.Add([]byte{0x0a, 0x7f}, uint32(maxDecodedOperations))
	f.Fuzz(func(t *testing.T, field []byte, count uint32) {
		data := bytes.Repeat(field, min(int(count), (1<<20)/(len(field)+1)))
		var request BatchRequest
		err := Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, &request)
		if len(request.Operations) > maxDecodedOperations {
			t.Fatalf("%d operations were decoded; error is %v", len(request.Operations), err)
		}
	})
}

// An empty element takes 2 bytes in a message, and more than 100 in memory.
func TestCodecBoundsRequestsWithRepeatedFields(t *testing.T) {
	elements := bytes.Repeat([]byte{byte(elementTag), 0}, maxDecodedElements+1)
	rows, _ := proto.Marshal(wrapperspb.Bytes(elements))
	for request, message := range map[proto.Message][]byte{
		new(WriteRowsRequest): rows, new(UpdateAccessRequest): elements, new(WatchRequest): elements, new(CheckStopRequest): elements,
	} {
		err := Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(message)}, request)
		if FindError(err).GetCode() != ErrorCode_ERROR_CODE_INVALID || proto.Size(request) != 0 {
			t.Errorf("%d bytes of a %T were decoded; the error is %v", proto.Size(request), request, err)
		}
	}
}

func TestCodecHoldsAtMostTwiceTheMessageSize(t *testing.T) {
	for _, valueBytes := range []int{5 << 10, 33 << 10, 600 << 10} {
		expected, decoded := wrapperspb.Bytes(bytes.Repeat([]byte("v"), valueBytes)), new(wrapperspb.BytesValue)
		encoded, err := Codec{}.Marshal(expected)
		if err != nil {
			t.Fatal(err)
		}
		if capacity := cap(encoded[0].ReadOnlyData()); capacity > 2*encoded.Len() {
			t.Errorf("a message of %d bytes holds %d", encoded.Len(), capacity)
		}
		if err := proto.Unmarshal(encoded.Materialize(), decoded); err != nil || !proto.Equal(decoded, expected) {
			t.Errorf("a value of %d bytes has changed, with the error %v", valueBytes, err)
		}
	}
}
