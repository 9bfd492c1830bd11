// Package frames carries the messages of the Stream call directly over a connection,
// without HTTP/2. The client sends Preface, and both sides then send frames: one byte
// for the kind, the length of the payload as 4 big-endian bytes, and the payload.
// docs/api.md specifies the protocol.
//
// No type of this package is safe for concurrent use, unless a method says so.
package frames

import (
	"encoding/binary"
	"io"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Protocol is the application protocol (ALPN) that selects frames within TLS.
const Protocol = "cutline/1"

const (
	// Preface starts a connection. Its first byte differs from that of HTTP/2 and TLS.
	Preface = "CUTLINE1"
	// HeaderBytes is the size of the kind and the length.
	HeaderBytes = 5

	// kindMessage holds a BatchRequest or a BatchResponse.
	kindMessage = 'M'
	// kindError holds an Error, and is the last frame of a server.
	kindError = 'E'

	// A read buffer doubles from minReadBytes to maxReadBytes whenever a read fills it.
	minReadBytes = 4 << 10
	maxReadBytes = 256 << 10
	// maxRetainedBytes bounds the buffer that a Parser keeps between frames.
	maxRetainedBytes = 512 << 10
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

// Parser splits the bytes of one direction of a connection into messages. Its memory
// grows only with the bytes that have arrived, never with an announced length.
type Parser struct {
	handleMessage func(message []byte) error
	isServer      bool
	// preface is the part of Preface that has not arrived yet.
	preface string
	// partial is the start of an incomplete frame.
	partial []byte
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

// Parse handles the frames that data completes. It returns the error of handleMessage,
// the Error in an error frame, or an Error that describes a violation of the protocol.
// The Parser is unusable afterwards.
func (p *Parser) Parse(data []byte) error {
	if p.preface != "" {
		length := min(len(p.preface), len(data))
		if string(data[:length]) != p.preface[:length] {
			return newInvalid("the connection does not start with %q", Preface)
		}
		p.preface, data = p.preface[length:], data[length:]
	}
	for len(p.partial) > 0 {
		size, err := p.getFrameSize(p.partial)
		if err != nil {
			return err
		}
		if len(p.partial) < size {
			if len(data) == 0 {
				return nil
			}
			length := min(size-len(p.partial), len(data))
			p.appendPartial(data[:length], size)
			data = data[length:]
			continue
		}
		if err := p.handleFrame(p.partial); err != nil {
			return err
		}
		if p.partial = p.partial[:0]; cap(p.partial) > maxRetainedBytes {
			p.partial = nil
		}
	}
	for {
		size, err := p.getFrameSize(data)
		if err != nil {
			return err
		}
		if len(data) < size {
			p.appendPartial(data, size)
			return nil
		}
		if err := p.handleFrame(data[:size]); err != nil {
			return err
		}
		data = data[size:]
	}
}

// appendPartial appends data to an incomplete frame of frameSize bytes.
func (p *Parser) appendPartial(data []byte, frameSize int) {
	if length := len(p.partial) + len(data); length > cap(p.partial) {
		p.partial = append(make([]byte, 0, min(4*length, frameSize+frameSize/4)), p.partial...)
	}
	p.partial = append(p.partial, data...)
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

// ReadAll parses source until it or Parse fails. It returns io.EOF at the end of source.
func (p *Parser) ReadAll(source io.Reader) error {
	buffer := make([]byte, minReadBytes)
	for {
		length, readErr := source.Read(buffer)
		if err := p.Parse(buffer[:length]); err != nil {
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

func newInvalid(format string, arguments ...any) error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}
