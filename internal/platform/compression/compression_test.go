package compression

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestBlockIsCompressedOnlyWithEnoughSaving(t *testing.T) {
	for zeroCount, expected := range map[int]bool{0: false, 1000: false, 4000: true} {
		block := make([]byte, 16_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(block[zeroCount:])
		stored, isCompressed := new(Buffer).CompressBlock(block)
		if isCompressed != expected || isCompressed == bytes.Equal(stored, block) {
			t.Errorf("a block with %d zeros takes %d bytes; isCompressed is %v", zeroCount, len(stored), isCompressed)
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte{})
	f.Add(bytes.Repeat([]byte("value"), 100))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, block []byte) {
		const maxBytes = 1000
		if decoded, _ := AppendDecompressed(nil, block, maxBytes); len(decoded) > maxBytes {
			t.Fatalf("the result has %d bytes; the limit is %d", len(decoded), maxBytes)
		}
		stored, isCompressed := new(Buffer).CompressBlock(block)
		if !isCompressed {
			return
		}
		decoded, err := AppendDecompressed([]byte("prefix"), stored, len(block))
		if err != nil || string(decoded) != "prefix"+string(block) || len(stored) >= len(block) {
			t.Fatalf("%d stored bytes yield %q and error %v, expected %q", len(stored), decoded, err, block)
		}
		if _, err := AppendDecompressed(nil, stored, len(block)-1); err == nil {
			t.Fatalf("a block of %d bytes passes a lower limit", len(block))
		}
	})
}
