package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"reflect"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/platform/codec"
)

var examples = []Record{
	{Key: []byte("a"), Value: []byte("value"), Revision: 1_800_000_000_000_000, CreateRevision: 7, Version: 3, Principal: 9},
	{Key: []byte("b"), Value: []byte{}, Revision: 5, Deleted: true},
	{Key: []byte("d"), Value: []byte("v"), Revision: 900, CreateRevision: 900, SourceRevision: 4, Version: 1},
	{Key: []byte("e"), Value: []byte("v"), Revision: 900, CreateRevision: 900, SourceRevision: 4, Version: 1, Principal: 2, RestoredBy: 1 << 31},
	{Key: []byte("c"), Value: []byte{0}, Revision: math.MinInt64, CreateRevision: 0, Version: math.MaxUint64, Principal: math.MaxUint32},
}

func TestBodyRoundTrip(t *testing.T) {
	var decoded Record
	for _, expected := range examples {
		body := expected.AppendBody(nil)
		if err := decoded.DecodeBody(expected.Key, body); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("decoded %+v, error %v; expected %+v", decoded, err, expected)
		}
		headerBytes := len(body) - len(expected.Value)
		if headerBytes > MaxHeaderBytes {
			t.Errorf("header has %d bytes; MaxHeaderBytes is %d", headerBytes, MaxHeaderBytes)
		}
		for size := range headerBytes {
			if err := decoded.DecodeBody(expected.Key, body[:size]); !errors.Is(err, codec.ErrCorrupt) {
				t.Errorf("header truncated to %d bytes: error %v, expected ErrCorrupt", size, err)
			}
		}
	}
}

func TestUnknownFlagIsNewerFormat(t *testing.T) {
	body := examples[0].AppendBody(nil)
	body[0] |= 1 << 7
	if err := new(Record).DecodeBody(nil, body); !errors.Is(err, codec.ErrNewerFormat) {
		t.Fatalf("error %v, expected ErrNewerFormat", err)
	}
}

func FuzzDecodeBody(f *testing.F) {
	for _, example := range examples {
		f.Add(example.AppendBody(nil))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var first, second Record
		if first.DecodeBody(nil, body) != nil {
			return
		}
		if err := second.DecodeBody(nil, first.AppendBody(nil)); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("decoded %+v, error %v; expected %+v", second, err, first)
		}
	})
}

func computeRowDigest(key, value string, revision int64) (digest Digest) {
	digest.AddRow([]byte(key), []byte(value), revision)
	return digest
}

func TestRowHashMatchesDefinition(t *testing.T) {
	for valueSize := range 3000 {
		value := bytes.Repeat([]byte{byte(valueSize)}, valueSize)
		row := append(append(binary.BigEndian.AppendUint64(nil, 42), 3, 'k', 'e', 'y'), value...)
		expected := xxh3.Hash128(row).Bytes()
		if actual := computeRowDigest("key", string(value), 42).GetBytes(); !bytes.Equal(actual, expected[:]) {
			t.Fatalf("value of %d bytes: digest %x, expected %x", valueSize, actual, expected)
		}
	}
}

func TestDigestIgnoresOrderAndGrouping(t *testing.T) {
	var forward, backward Digest
	for index := range int64(100) {
		forward.AddRow([]byte("key"), nil, index)
		backward.Merge(computeRowDigest("key", "", 99-index))
	}
	if forward != backward {
		t.Fatalf("digests %x and %x differ", forward, backward)
	}
	sum := Digest{0, math.MaxUint64}
	if sum.Merge(Digest{0, 1}); sum != (Digest{1, 0}) {
		t.Fatalf("sum is %x, expected a carry", sum)
	}
}

func BenchmarkAddRow(b *testing.B) {
	var digest Digest
	key, value := make([]byte, 40), make([]byte, 200)
	b.ReportAllocs()
	for b.Loop() {
		digest.AddRow(key, value, 1)
	}
}
