package transport

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/platform/codec"
)

// A frame is a header and a payload. The header holds, in little-endian order:
//
//	bytes 0-3   the size of the payload in bits 0-26, the frame count of the receipt in
//	            bits 27-29, answerRequestedFlag, and compressedFlag for an S2 block
//	bytes 4-7   the bitwise complement of bytes 0-3
//	bytes 8-15  the xxh3 hash of the payload
//
// The complement exposes a damaged size before the reader allocates or waits for
// the payload. After the handshake, a payload is a sequence of messages, each
// preceded by its size as a varint.
const (
	frameHeaderBytes     = 16
	receiptShift         = 27
	maxReceiptFrameCount = 7
	answerRequestedFlag  = 1 << 30
	compressedFlag       = 1 << 31
	maxPayloadBytes      = MaxMessageBytes + binary.MaxVarintLen32
)

var errIncompleteFrame = errors.New("the frame is incomplete")

// frameHeader holds the fields of a header that do not follow from the payload.
type frameHeader struct {
	receipt
	isCompressed bool
}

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
func (h frameHeader) finishFrame(frame []byte) []byte {
	payload := frame[frameHeaderBytes:]
	sizeField := uint32(len(payload))
	if h.isCompressed {
		sizeField |= compressedFlag
	}
	sizeField |= uint32(h.frameCount) << receiptShift
	if h.isAnswerRequested {
		sizeField |= answerRequestedFlag
	}
	binary.LittleEndian.PutUint32(frame, sizeField)
	binary.LittleEndian.PutUint32(frame[4:], ^sizeField)
	binary.LittleEndian.PutUint64(frame[8:], xxh3.Hash(payload))
	return frame
}

// parseFrameSize returns the size of the frame that starts data, with its header.
func parseFrameSize(data []byte, limitBytes int) (int, error) {
	if len(data) < frameHeaderBytes {
		return 0, errIncompleteFrame
	}
	sizeField := binary.LittleEndian.Uint32(data)
	if sizeField != ^binary.LittleEndian.Uint32(data[4:]) {
		return 0, fmt.Errorf("%w: invalid frame header %x", codec.ErrCorrupt, data[:frameHeaderBytes])
	}
	payloadBytes := int(sizeField & (1<<receiptShift - 1))
	if payloadBytes > limitBytes {
		return 0, fmt.Errorf("%w: frame has %d bytes; the limit is %d", codec.ErrCorrupt, payloadBytes, limitBytes)
	}
	return frameHeaderBytes + payloadBytes, nil
}

// parseFrame verifies the frame that starts data, whose payload may have limitBytes. The payload aliases
// data. The error is errIncompleteFrame, or wraps codec.ErrCorrupt.
func parseFrame(data []byte, limitBytes int) (header frameHeader, payload []byte, err error) {
	frameBytes, err := parseFrameSize(data, limitBytes)
	if err != nil {
		return header, nil, err
	}
	if len(data) < frameBytes {
		return header, nil, errIncompleteFrame
	}
	payload = data[frameHeaderBytes:frameBytes]
	if xxh3.Hash(payload) != binary.LittleEndian.Uint64(data[8:]) {
		return header, nil, fmt.Errorf("%w: checksum mismatch in a frame of %d bytes", codec.ErrCorrupt, len(payload))
	}
	sizeField := binary.LittleEndian.Uint32(data)
	header.isCompressed = sizeField&compressedFlag != 0
	header.frameCount = int(sizeField >> receiptShift & maxReceiptFrameCount)
	header.isAnswerRequested = sizeField&answerRequestedFlag != 0
	return header, payload, nil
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
