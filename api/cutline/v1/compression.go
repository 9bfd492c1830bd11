package cutlinev1

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc/mem"

	"github.com/muralto/cutline/internal/platform/compression"
)

// A client of Store.Scan that sends the request header CompressionHeader with the value S2Compression
// may receive compressed messages. Such a message is a zero byte, which starts no protobuf message,
// and a sequence of blocks. A block is a varint, which is twice its stored size plus 1 if it is in the
// block format of S2, and its stored bytes.
const (
	CompressionHeader = "cutline-accept-compression"
	S2Compression     = "s2"
)

const (
	compressionMarker = 0
	// A message below minCompressedMessageBytes fits in a few packets, and is sent as it is.
	minCompressedMessageBytes = 4 << 10
)

// compressionBlockBytes bounds the time in the encoder, whose assembly code Go cannot preempt.
const compressionBlockBytes = 64 << 10

// CompressibleMessage makes Codec compress Message if that saves enough, and accept it in either form.
type CompressibleMessage struct{ Message any }

// compressionBuffers is the memory for compressing or decompressing one message.
type compressionBuffers struct {
	block   compression.Buffer
	message []byte
}

var compressionBuffersPool = sync.Pool{New: func() any { return new(compressionBuffers) }}

func (c Codec) marshalCompressible(value any) (mem.BufferSlice, error) {
	data, err := c.Marshal(value)
	if err != nil || data.Len() < minCompressedMessageBytes {
		return data, err
	}
	buffers := compressionBuffersPool.Get().(*compressionBuffers)
	defer compressionBuffersPool.Put(buffers)
	buffers.message = append(buffers.message[:0], compressionMarker)
	for _, part := range data {
		for block := range slices.Chunk(part.ReadOnlyData(), compressionBlockBytes) {
			buffers.appendBlock(block)
		}
	}
	if len(buffers.message) >= data.Len() {
		return data, nil
	}
	data.Free()
	return c.Marshal(EncodedMessage(buffers.message))
}

func (b *compressionBuffers) appendBlock(block []byte) {
	stored, isCompressed := b.block.CompressBlock(block)
	header := uint64(len(stored)) << 1
	if isCompressed {
		header |= 1
	}
	b.message = append(binary.AppendUvarint(b.message, header), stored...)
}

func (c Codec) unmarshalCompressible(data mem.BufferSlice, value any) error {
	buffer := data.MaterializeToBuffer(&messageBuffers)
	defer buffer.Free()
	received := buffer.ReadOnlyData()
	if len(received) == 0 || received[0] != compressionMarker {
		return c.Unmarshal(mem.BufferSlice{buffer}, value)
	}
	buffers := compressionBuffersPool.Get().(*compressionBuffers)
	defer compressionBuffersPool.Put(buffers)
	message, err := decompressBlocks(buffers.message[:0], received[1:])
	if err != nil {
		return err
	}
	buffers.message = message
	return c.Unmarshal(mem.BufferSlice{mem.SliceBuffer(message)}, value)
}

// decompressBlocks appends the content of blocks to message, which may not exceed MaxMessageBytes.
func decompressBlocks(message, blocks []byte) (_ []byte, err error) {
	for len(blocks) > 0 && err == nil {
		header, headerBytes := binary.Uvarint(blocks)
		if headerBytes <= 0 || header>>1 > uint64(len(blocks)-headerBytes) {
			return nil, fmt.Errorf("compressed message has a truncated block in its last %d bytes", len(blocks))
		}
		stored := blocks[headerBytes:][:header>>1]
		blocks = blocks[headerBytes+len(stored):]
		if header&1 == 0 {
			message = append(message, stored...)
		} else {
			message, err = compression.AppendDecompressed(message, stored, MaxMessageBytes-len(message))
		}
	}
	if len(message) > MaxMessageBytes {
		return nil, fmt.Errorf("compressed message expands to %d bytes; the limit is %d", len(message), MaxMessageBytes)
	}
	return message, err
}
