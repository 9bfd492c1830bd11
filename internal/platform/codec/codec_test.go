package codec

import (
	"bytes"
	"errors"
	"math"
	"testing"
)

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(math.MaxUint64), int64(math.MinInt64), true, []byte("value"))
	f.Add(uint64(0), int64(math.MaxInt64), false, []byte{})
	f.Fuzz(func(t *testing.T, unsigned uint64, signed int64, flag bool, value []byte) {
		encoded := AppendBytes(AppendBool(AppendInt(AppendUint(nil, unsigned), signed), flag), value)
		decode := func(buffer []byte) (isEqual bool, err error) {
			reader := NewReader(buffer)
			isEqual = reader.ReadUint() == unsigned && reader.ReadInt() == signed && reader.ReadBool() == flag && bytes.Equal(reader.ReadBytes(), value)
			return isEqual, reader.Finish()
		}
		if isEqual, err := decode(encoded); !isEqual || err != nil {
			t.Fatalf("%x decodes with isEqual %t and error %v", encoded, isEqual, err)
		}
		for _, malformed := range [][]byte{encoded[:len(encoded)-1], append(encoded, 0)} {
			if _, err := decode(malformed); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("%x decodes with error %v, expected ErrCorrupt", malformed, err)
			}
		}
	})
}

func FuzzReader(f *testing.F) {
	f.Add(AppendUint(nil, math.MaxUint64))
	f.Add([]byte{1, 'a', 1, 'b', 5})
	f.Fuzz(func(t *testing.T, buffer []byte) {
		reader := NewReader(buffer)
		for reader.HasMore() {
			if value := reader.ReadBytes(); cap(value) != len(value) {
				t.Fatalf("a value of %d bytes has capacity %d, so an append would overwrite the input", len(value), cap(value))
			}
		}
		if reader.ReadUint() != 0 || reader.ReadFixed(1) != nil || reader.Err() == nil {
			t.Fatal("a read beyond the end succeeded")
		}
	})
}

func FuzzUnseal(f *testing.F) {
	f.Add(Seal(1, []byte("payload")))
	f.Add(make([]byte, checksumBytes))
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if payload, err := Unseal(1, sealed); err == nil && !bytes.Equal(Seal(1, payload), sealed) {
			t.Fatalf("%x unseals as %x", sealed, payload)
		}
	})
}

func TestUnsealTellsDamageFromNewerFormat(t *testing.T) {
	sealed := Seal(1, []byte("payload"))
	if payload, err := Unseal(1, sealed); err != nil || string(payload) != "payload" {
		t.Fatalf("payload is %q, error %v", payload, err)
	}
	if _, err := Unseal(1, Seal(2, nil)); !errors.Is(err, ErrNewerFormat) || errors.Is(err, ErrCorrupt) {
		t.Errorf("error for version 2 is %v, expected ErrNewerFormat", err)
	}
	for bit := range 8 * len(sealed) {
		flipped := bytes.Clone(sealed)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, sealed[:bit/8]} {
			if _, err := Unseal(1, damaged); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("error for %x is %v, expected ErrCorrupt", damaged, err)
			}
		}
	}
}
