package transport

import (
	"fmt"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/compression"
)

const (
	// A payload below minCompressedBytes shares a packet with its headers, and gains nothing.
	minCompressedBytes = 1 << 10
	// A compressed payload is sent if it saves at least 1/minSavingDivisor of the size.
	minSavingDivisor = 16
)

// compressFrame reports whether it has replaced the payload of frame.
func compressFrame(frame *[]byte) bool {
	payload := (*frame)[frameHeaderBytes:]
	if len(payload) < minCompressedBytes {
		return false
	}
	spare := newFrame()
	defer framePool.Put(spare)
	encoded, isCompressed := compression.AppendCompressed(*spare, payload, len(payload)-len(payload)/minSavingDivisor)
	*spare = encoded
	if !isCompressed {
		return false
	}
	*frame, *spare = *spare, *frame
	return true
}

// decompressPayload replaces buffer by the content of compressed, unless that has more than limitBytes.
func decompressPayload(buffer *[]byte, compressed []byte, limitBytes int) (err error) {
	*buffer, err = compression.AppendDecompressed((*buffer)[:0], compressed, limitBytes)
	if err != nil {
		return fmt.Errorf("%w: frame: %w", codec.ErrCorrupt, err)
	}
	return nil
}
