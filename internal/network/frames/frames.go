// Package frames carries the messages of the Stream call directly over a connection,
// without HTTP/2. The client sends Preface, and both sides then send frames: one byte
// for the kind, the length of the payload as 4 big-endian bytes, and the payload.
// docs/protocol.md specifies the protocol.
//
// No type of this package is safe for concurrent use, unless a method says so.
package frames

import (
	"encoding/binary"
	"errors"
	"io"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/socket"
)

// Protocol is the application protocol (ALPN) that selects frames within TLS.
const Protocol = "cutline/1"

const (
	// Preface starts a connection. Its first byte differs from that of HTTP/2 and TLS.
	Preface = "CUTLINE1"
	// HeaderBytes is the size of the kind and the length.
	HeaderBytes = 5
	// A batch of FullBatchBytes is sent without waiting, because a larger one would save hardly any packets.
	FullBatchBytes = 64 << 10
	// SplitBytes ends a message. With one more operation or result, it is below MaxBatchBytes.
	SplitBytes = 256 << 10

	// kindMessage holds a BatchRequest or a BatchResponse.
	kindMessage = 'M'
	// kindError holds an Error, and is the last frame of a server.
	kindError = 'E'

	// A read buffer doubles from minReadBytes to maxReadBytes whenever a read fills it.
	minReadBytes = 4 << 10
	maxReadBytes = 256 << 10
)

// StartMessage returns an empty frame in the memory of buffer. Append the message to
// it, then call FinishMessage.
func StartMessage(buffer []byte) []byte { return append(buffer[:0], kindMessage, 0, 0, 0, 0) }

// FinishMessage stores the length of frame in its header.
func FinishMessage(frame []byte) {
	binary.BigEndian.PutUint32(frame[1:], uint32(len(frame)-HeaderBytes))
}

// EncodeError returns the frame that ends a connection because of err.
func EncodeError(err error) []byte {
	payload, _ := cutlinev1.ConvertError(err).MarshalVT() // It has no failing path.
	return append(binary.BigEndian.AppendUint32([]byte{kindError}, uint32(len(payload))), payload...)
}

// ErrPaused is an error of handleMessage, which leaves its frame to the next call of Parse.
var ErrPaused = errors.New("the receiver of the frames has paused")

// Parser splits the bytes of one direction of a connection into messages. It copies nothing.
type Parser struct {
	handleMessage func(message []byte) error
	isServer      bool
	// preface is the part of Preface that has not arrived yet.
	preface string
}

// NewRequestParser returns the parser of a server. A message is valid only during
// handleMessage.
func NewRequestParser(handleMessage func(message []byte) error) *Parser {
	return &Parser{handleMessage: handleMessage, isServer: true, preface: Preface}
}

// NewResponseParser returns the parser of a client. A message is valid only during
// handleMessage.
func NewResponseParser(handleMessage func(message []byte) error) *Parser {
	return &Parser{handleMessage: handleMessage}
}

// Parse handles the complete frames at the start of data, and returns their size. The data of the next call must
// start with the rest. It returns the error of handleMessage, the Error in an error frame, or an Error that
// describes a violation of the protocol. Only ErrPaused leaves the Parser usable.
func (p *Parser) Parse(data []byte) (consumedBytes int, err error) {
	consumedBytes = min(len(p.preface), len(data))
	if string(data[:consumedBytes]) != p.preface[:consumedBytes] {
		return 0, newInvalid("the connection does not start with %q", Preface)
	}
	p.preface = p.preface[consumedBytes:]
	for {
		rest := data[consumedBytes:]
		frameBytes, err := p.getFrameSize(rest)
		if err != nil || len(rest) < frameBytes {
			return consumedBytes, err
		}
		if err := p.handleFrame(rest[:frameBytes]); err != nil {
			return consumedBytes, err
		}
		consumedBytes += frameBytes
	}
}

// GetFrameBytes returns the size of the first frame in unparsed, which Parse has left, or 0 if its header is invalid.
func (p *Parser) GetFrameBytes(unparsed []byte) int {
	frameBytes, _ := p.getFrameSize(unparsed) // Parse has returned the error.
	return frameBytes
}

// getFrameSize returns the size of the frame at the start of data, or HeaderBytes if
// its header is incomplete.
func (p *Parser) getFrameSize(data []byte) (int, error) {
	if len(data) < HeaderBytes {
		return HeaderBytes, nil
	}
	if kind := data[0]; kind != kindMessage && (kind != kindError || p.isServer) {
		return 0, newInvalid("frame kind is %#02x; expected %#02x (a gRPC proxy cannot carry frames)", kind, kindMessage)
	}
	length := binary.BigEndian.Uint32(data[1:])
	if length > cutlinev1.MaxBatchBytes {
		return 0, newInvalid("frame has %d bytes; the limit is %d, and %d for one value", length, cutlinev1.MaxBatchBytes, cutlinev1.MaxValueBytes)
	}
	return HeaderBytes + int(length), nil
}

func (p *Parser) handleFrame(frame []byte) error {
	if frame[0] == kindMessage {
		return p.handleMessage(frame[HeaderBytes:])
	}
	failure := new(cutlinev1.Error)
	if err := failure.UnmarshalVT(frame[HeaderBytes:]); err != nil {
		return newInvalid("error frame is malformed: %v", err)
	}
	return failure
}

// ReadAll parses source until it or Parse fails. It returns io.EOF at the end of source. Its memory grows
// only with the bytes that have arrived, never with an announced length.
func (p *Parser) ReadAll(source io.Reader) error {
	buffer := make([]byte, minReadBytes)
	var incomplete socket.Buffer
	for {
		length, readErr := source.Read(buffer)
		if err := p.parseAfter(&incomplete, buffer[:length]); err != nil {
			return err
		}
		if readErr != nil {
			return readErr
		}
		if length == len(buffer) && length < maxReadBytes {
			buffer = make([]byte, 2*length)
		}
	}
}

// parseAfter parses data as the continuation of incomplete, and leaves the unconsumed bytes there.
func (p *Parser) parseAfter(incomplete *socket.Buffer, data []byte) error {
	if len(incomplete.GetBytes()) == 0 {
		consumedBytes, err := p.Parse(data)
		incomplete.Append(data[consumedBytes:])
		return err
	}
	incomplete.Append(data)
	consumedBytes, err := p.Parse(incomplete.GetBytes())
	incomplete.Discard(consumedBytes)
	return err
}

func newInvalid(format string, arguments ...any) error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}
