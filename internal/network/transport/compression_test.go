package transport

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/platform/codec"
)

func TestFrameIsCompressedOnlyWhereThatSavesBytes(t *testing.T) {
	text := bytes.Repeat([]byte("policy/r00/"), 1000)
	noise := make([]byte, len(text))
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for name, test := range map[string]struct {
		payload                               []byte
		isRegional, isEnabled, expectedSaving bool
	}{
		"congested region": {text, true, true, true},
		"idle region":      {text, true, false, false},
		"other region":     {text, false, false, true},
		"random bytes":     {noise, true, true, false},
		"small frame":      {text[:minCompressedBytes-1], true, true, false},
	} {
		encoder := sender{network: new(TCP), peer: new(peer)}
		encoder.network.SetCompression(test.isEnabled)
		encoder.peer.isRegional.Store(test.isRegional)
		encoded := encoder.encodeFrame(new(append(startFrame(nil), test.payload...)))
		reader := frameReader{source: bytes.NewReader(encoded), limitBytes: uint32(len(test.payload))}
		decoded, err := reader.readPayload()
		if err != nil || !bytes.Equal(decoded, test.payload) || (len(encoded) < len(decoded)) != test.expectedSaving {
			t.Errorf("%s: %d bytes became %d, and then %d with error %v", name, len(test.payload), len(encoded), len(decoded), err)
		}
		reader = frameReader{source: bytes.NewReader(encoded), limitBytes: uint32(len(test.payload) - 1)}
		if _, err := reader.readPayload(); !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("%s: a payload above the limit gave error %v", name, err)
		}
	}
}

func TestCompressedMessagesAreDelivered(t *testing.T) {
	first, second := startPair(t)
	for _, isEnabled := range []bool{true, false, true} {
		first.SetCompression(isEnabled)
		checkDelivery(t, first, second, LaneControl, strings.Repeat("compressible", 1<<17))
	}
}

func FuzzDecompressPayload(f *testing.F) {
	const limitBytes = 1 << 16
	frame := append(startFrame(nil), make([]byte, 4096)...)
	compressFrame(&frame)
	f.Add(frame[frameHeaderBytes:])
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x07})
	f.Fuzz(func(t *testing.T, compressed []byte) {
		payload, err := decompressPayload(compressed, limitBytes)
		if len(payload) > limitBytes || err != nil && !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("the payload has %d bytes, and the error is %v", len(payload), err)
		}
	})
}
