package transport

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/platform/codec"
)

func buildFrame(messages ...string) []byte {
	frame := startFrame(nil)
	for _, message := range messages {
		frame = appendMessage(frame, []byte(message[:len(message)/2]), []byte(message[len(message)/2:]))
	}
	return frameHeader{}.finishFrame(frame)
}

func decodeFrame(frame []byte) (messages []string, err error) {
	_, payload, err := parseFrame(frame, 1<<16)
	if err != nil {
		return nil, err
	}
	err = splitMessages(payload, func(message []byte) {
		messages = append(messages, string(message))
		_ = append(message, "appending must not overwrite the next message"...)
	})
	return messages, err
}

func TestFrameRoundTrip(t *testing.T) {
	expected := []string{"first", "", strings.Repeat("x", 300), "last"}
	if actual, err := decodeFrame(buildFrame(expected...)); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("decoded %q, %v; expected %q", actual, err, expected)
	}
}

func TestFrameRejectsEveryBitFlipAndTruncation(t *testing.T) {
	frame := buildFrame("first", "second")
	for bit := range 8 * len(frame) {
		damaged := bytes.Clone(frame)
		damaged[bit/8] ^= 1 << (bit % 8)
		if messages, err := decodeFrame(damaged); !errors.Is(err, codec.ErrCorrupt) || len(messages) > 0 {
			t.Fatalf("bit %d: decoded %q, %v", bit, messages, err)
		}
	}
	for size := range frame {
		if _, err := decodeFrame(frame[:size]); !errors.Is(err, errIncompleteFrame) {
			t.Fatalf("size %d: error is %v", size, err)
		}
	}
}

func TestFrameRejectsOversizedPayloadFromItsHeader(t *testing.T) {
	header := buildFrame(strings.Repeat("x", 1<<16))[:frameHeaderBytes]
	if _, err := decodeFrame(header); !errors.Is(err, codec.ErrCorrupt) {
		t.Fatalf("error is %v, expected ErrCorrupt", err)
	}
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(buildFrame("first", "second"))
	f.Add(buildFrame("first", "second")[frameHeaderBytes:])
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, frame := range [][]byte{data, frameHeader{}.finishFrame(append(startFrame(nil), data...))} {
			messages, err := decodeFrame(frame)
			if err != nil {
				continue
			}
			if again, err := decodeFrame(buildFrame(messages...)); err != nil || !slices.Equal(again, messages) {
				t.Fatalf("decoded %q, then %q, %v", messages, again, err)
			}
		}
	})
}

func FuzzDecodeHello(f *testing.F) {
	f.Add(Hello{"cluster", 1, 2, channelBulk}.encodeHello()[len(protocolMagic)+frameHeaderBytes:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeHello(payload)
		if err != nil || len(payload) > maxHandshakeBytes {
			return
		}
		if again, _, err := readHello(bytes.NewReader(decoded.encodeHello())); err != nil || again != decoded || decoded.Channel >= channelCount {
			t.Fatalf("decoded %+v, then %+v, %v", decoded, again, err)
		}
	})
}
