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

// Compressor is a Network that can trade processor time for bandwidth.
type Compressor interface {
	// SetCompression selects whether frames within the region are compressed. Those to other regions always are.
	SetCompression(isEnabled bool)
}

// SetCompression implements Compressor.
func (t *TCP) SetCompression(isEnabled bool) { t.isCompressing.Store(isEnabled) }

// encodeFrame finishes frame, which it may replace by its compressed form, and returns the bytes to write.
func (s *sender) encodeFrame(frame *[]byte) []byte {
	shouldCompress := s.network.isCompressing.Load() || !s.peer.isRegional.Load()
	if shouldCompress && compressFrame(frame) {
		return finishFrameWithFlags(*frame, compressedFlag)
	}
	return finishFrame(*frame)
}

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

// decompressPayload returns the content of compressed in new memory, unless it has more than limitBytes.
func decompressPayload(compressed []byte, limitBytes uint32) ([]byte, error) {
	payload, err := compression.AppendDecompressed(nil, compressed, int(limitBytes))
	if err != nil {
		return nil, fmt.Errorf("%w: frame: %w", codec.ErrCorrupt, err)
	}
	return payload, nil
}
