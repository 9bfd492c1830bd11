package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/platform/codec"
)

// A frame is a header and a payload. The header holds, in little-endian order:
//
//	bytes 0-3   the size of the payload, plus compressedFlag if it is an S2 block
//	bytes 4-7   the bitwise complement of bytes 0-3
//	bytes 8-15  the xxh3 hash of the payload
//
// The complement exposes a damaged size before the reader allocates or waits for
// the payload. After the handshake, a payload is a sequence of messages, each
// preceded by its size as a varint.
const (
	frameHeaderBytes = 16
	compressedFlag   = 1 << 31
	maxPayloadBytes  = MaxMessageBytes + binary.MaxVarintLen32
)

// startFrame empties buffer and reserves the header; the payload is appended.
func startFrame(buffer []byte) []byte {
	return append(buffer[:0], make([]byte, frameHeaderBytes)...)
}

// appendMessage appends header followed by body to frame as one message.
func appendMessage(frame, header, body []byte) []byte {
	frame = codec.AppendUint(frame, uint64(len(header)+len(body)))
	return append(append(frame, header...), body...)
}

// finishFrame fills in the header that startFrame reserved, and returns frame.
func finishFrame(frame []byte) []byte { return finishFrameWithFlags(frame, 0) }

func finishFrameWithFlags(frame []byte, flags uint32) []byte {
	payload := frame[frameHeaderBytes:]
	sizeField := uint32(len(payload)) | flags
	binary.LittleEndian.PutUint32(frame, sizeField)
	binary.LittleEndian.PutUint32(frame[4:], ^sizeField)
	binary.LittleEndian.PutUint64(frame[8:], xxh3.Hash(payload))
	return frame
}

// frameReader reads frames whose payload has at most limitBytes.
type frameReader struct {
	source     io.Reader
	limitBytes uint32
	header     [frameHeaderBytes]byte
}

// readPayload returns the verified payload of the next frame in new memory. The
// error for a malformed frame wraps codec.ErrCorrupt.
func (r *frameReader) readPayload() ([]byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return nil, err
	}
	sizeField := binary.LittleEndian.Uint32(r.header[:])
	size := sizeField &^ compressedFlag
	if sizeField != ^binary.LittleEndian.Uint32(r.header[4:]) {
		return nil, fmt.Errorf("%w: invalid frame header %x", codec.ErrCorrupt, r.header)
	}
	if size > r.limitBytes {
		return nil, fmt.Errorf("%w: frame has %d bytes; the limit is %d", codec.ErrCorrupt, size, r.limitBytes)
	}
	if sizeField&compressedFlag == 0 {
		return r.readVerified(make([]byte, size))
	}
	buffer := newFrame()
	defer framePool.Put(buffer)
	*buffer = slices.Grow(*buffer, int(size))
	compressed, err := r.readVerified((*buffer)[:size])
	if err != nil {
		return nil, err
	}
	return decompressPayload(compressed, r.limitBytes)
}

// readVerified fills payload, and returns it if it has the checksum in the header.
func (r *frameReader) readVerified(payload []byte) ([]byte, error) {
	if _, err := io.ReadFull(r.source, payload); err != nil {
		return nil, err
	}
	if xxh3.Hash(payload) != binary.LittleEndian.Uint64(r.header[8:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in a frame of %d bytes", codec.ErrCorrupt, len(payload))
	}
	return payload, nil
}

// splitMessages calls deliver with each message of payload. The messages alias
// disjoint parts of payload, and have no spare capacity.
func splitMessages(payload []byte, deliver func(message []byte)) error {
	for reader := codec.NewReader(payload); reader.HasMore(); {
		message := reader.ReadBytes()
		if err := reader.Err(); err != nil {
			return fmt.Errorf("split a frame of %d bytes: %w", len(payload), err)
		}
		deliver(message)
	}
	return nil
}
