package cutlinev1

import (
	"math"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestEncodedResultGetsItsID(t *testing.T) {
	for _, id := range []uint64{0, 127, 128, math.MaxUint64} {
		expected := &Result{Revision: 1 << 50, Row: &Row{Value: make([]byte, 110), Revision: 7}, Counter: -1}
		message, _ := expected.MarshalVT()
		encoded, revision := ParseEncodedResult(message)
		expected.Id = id
		var response BatchResponse
		err := proto.Unmarshal(encoded.AppendTo(nil, id), &response)
		if err != nil || revision != expected.Revision || !proto.Equal(response.Results[0], expected) {
			t.Errorf("revision %d and {%v}, with error %v; expected {%v}", revision, &response, err, expected)
		}
	}
}

func TestEncodedResultExcludesErrorsAndIDs(t *testing.T) {
	withError, _ := (&Result{Revision: 1, Error: new(Error)}).MarshalVT()
	withID, _ := (&Result{Revision: 1, Id: 1}).MarshalVT()
	withRow, _ := (&Result{Revision: 1, Row: &Row{Revision: 1}}).MarshalVT()
	for _, message := range [][]byte{withError, withID, withRow[:len(withRow)-1]} {
		if encoded, _ := ParseEncodedResult(message); encoded != nil {
			t.Errorf("%x is accepted", message)
		}
	}
}
