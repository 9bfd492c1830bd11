package cutlinev1

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/grpc/mem"
)

func marshalValue(t testing.TB, value []byte) []byte {
	data, err := Codec{}.Marshal(CompressibleMessage{&Row{Value: value}})
	if err != nil {
		t.Fatal(err)
	}
	defer data.Free()
	return data.Materialize()
}

func unmarshalValue(message []byte) ([]byte, error) {
	var row Row
	err := Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(message)}, CompressibleMessage{&row})
	return row.Value, err
}

func TestCompressibleMessageRoundTrip(t *testing.T) {
	for _, test := range []struct {
		zeroCount, randomCount int
		isCompressed           bool
	}{{1000, 0, false}, {0, 200_000, false}, {200_000, 0, true}, {100_000, 200_000, true}} {
		value := make([]byte, test.zeroCount+test.randomCount)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value[test.zeroCount/2:][:test.randomCount])
		message := marshalValue(t, value)
		if isCompressed := message[0] == compressionMarker; isCompressed != test.isCompressed {
			t.Errorf("%+v: the message has %d bytes and starts with %d", test, len(message), message[0])
		}
		if decoded, err := unmarshalValue(message); err != nil || !bytes.Equal(decoded, value) {
			t.Errorf("%+v: the decoded value of %d bytes differs; error is %v", test, len(decoded), err)
		}
		if _, err := unmarshalValue(message[:len(message)-1]); err == nil {
			t.Errorf("%+v: a truncated message was accepted", test)
		}
	}
}

func TestDecompressedMessageIsBounded(t *testing.T) {
	if value, err := unmarshalValue(marshalValue(t, make([]byte, MaxMessageBytes))); err == nil {
		t.Fatalf("a message with a value of %d bytes was accepted", len(value))
	}
}

func FuzzUnmarshalCompressible(f *testing.F) {
	f.Add(marshalValue(f, make([]byte, 100_000)))
	f.Fuzz(func(t *testing.T, message []byte) {
		if value, _ := unmarshalValue(message); len(value) > MaxMessageBytes+len(message) {
			t.Fatalf("a message of %d bytes yields a value of %d", len(message), len(value))
		}
	})
}
