package grpcapi

import (
	"bufio"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/access"
)

// gRPC buffers a message and a flow-control window for every call, and has no limit for their sum. This file counts
// them from the frames of each connection, until the stream of the call is closed on the wire. A handler that has
// returned frees nothing, because gRPC keeps the stream while the client does not read its status.

const (
	readBufferBytes = 32 << 10
	// messagePrefixBytes is the size of the compression flag and the length that precede a gRPC message.
	messagePrefixBytes = 5
	// callOverheadBytes stands for the goroutine and the state of a call.
	callOverheadBytes = 4 << 10
	// openStreamBytes permits 32,768 streams for one caller, and 65,536 for a node. An idle one takes about 17 KiB.
	openStreamBytes = flow.MaxClientBytes >> 16
	// gRPC allocates for each frame, so a shorter one counts as minFrameBytes. A unary request may exceed its
	// length by unarySlackBytes in that way.
	minFrameBytes   = 64
	unarySlackBytes = 1 << 10
)

var errStreamInputExceedsShare = errors.New("the unprocessed input of streaming calls exceeds the share of the caller")

// accountedConn charges the calls of one HTTP/2 connection to the accounts of its node.
type accountedConn struct {
	net.Conn
	// A unary call reserves the announced length of its request in unary, or is refused, so an admitted one can always
	// complete. streaming holds all other input as it arrives, and the connection that exceeds it is closed. openStreams
	// holds openStreamBytes for each streaming call, and a call that exceeds it is refused.
	unary, streaming, openStreams *flow.Account

	// These fields belong to the goroutine that reads. Read never passes the end of a frame, so lastHeaders is the
	// frame for which gRPC calls openCall.
	input          *bufio.Reader
	frameRestBytes int
	lastHeaders    http2FrameHeader
	readErr        error
	// output belongs to the goroutine that writes.
	output http2Scanner

	// mutex guards calls, which is indexed by stream ID and is nil after Close, and the sizes in its elements.
	mutex sync.Mutex
	calls map[uint32]*accountedCall
}

// accountedCall is the part of one call in the accounts of its connection.
type accountedCall struct {
	connection *accountedConn
	// unaryBytes, streamingBytes and openBytes are its reservations.
	unaryBytes, streamingBytes, openBytes int
	// overheadBytes and inputBytes are the parts of streamingBytes for callOverheadBytes and for frames. Those
	// frames hold unreadBytes of messages.
	overheadBytes, inputBytes, unreadBytes int

	// admissions is nil for a streaming call. It gets one value: whether the request is within the budget.
	admissions chan bool
	// prefix has prefixBytes of the start of a unary request. After that, unaryBytes covers prepaidBytes of further input.
	prefix                    [messagePrefixBytes]byte
	prefixBytes, prepaidBytes int
	// discardsInput is set for a unary call that ends without receiving its request.
	discardsInput bool
	// isMetered is set once the rate limit has seen the call or one of its operations.
	isMetered atomic.Bool
}

func newAccountedConn(connection net.Conn, memory *flow.NodeMemory, caller *access.Caller) *accountedConn {
	return &accountedConn{
		Conn: connection, unary: caller.OpenShare(memory.UnaryInput), streaming: caller.OpenShare(memory.StreamInput),
		input: bufio.NewReaderSize(connection, readBufferBytes), frameRestBytes: http2PrefaceBytes,
		openStreams: caller.OpenShare(memory.OpenStreams), calls: map[uint32]*accountedCall{},
	}
}

func (c *accountedConn) Read(buffer []byte) (int, error) {
	if c.frameRestBytes == 0 && c.readErr == nil {
		c.readErr = c.inspectNextFrame()
	}
	if c.readErr != nil {
		return 0, c.readErr
	}
	byteCount, err := c.input.Read(buffer[:min(len(buffer), c.frameRestBytes)])
	c.frameRestBytes -= byteCount
	return byteCount, err
}

func (c *accountedConn) inspectNextFrame() error {
	peeked, err := c.input.Peek(http2FrameHeaderBytes)
	if err != nil {
		return err
	}
	header := http2FrameHeader(peeked)
	c.frameRestBytes = http2FrameHeaderBytes + header.getLength()
	switch header.getType() {
	case http2FrameHeaders:
		c.lastHeaders = header
	case http2FrameReset:
		c.closeCall(header.getStreamID())
	case http2FrameData:
		if peeked, err = c.input.Peek(min(c.frameRestBytes, http2FrameHeaderBytes+1+messagePrefixBytes)); err != nil {
			return err
		}
		// gRPC reads the header from the same buffer, so it sees a change by chargeData.
		return c.chargeData((*http2FrameHeader)(peeked), peeked[http2FrameHeaderBytes:])
	}
	return nil
}

// chargeData charges a DATA frame whose payload starts with payloadStart, or changes header so that gRPC discards it.
func (c *accountedConn) chargeData(header *http2FrameHeader, payloadStart []byte) error {
	dataBytes := header.getLength()
	if header.hasFlag(http2FlagPadded) && dataBytes > 0 {
		dataBytes, payloadStart = max(dataBytes-1-int(payloadStart[0]), 0), payloadStart[1:]
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.calls[header.getStreamID()]
	if call == nil {
		return nil // gRPC discards the frame.
	}
	call.extendPrefix(payloadStart[:min(len(payloadStart), dataBytes)], header.hasFlag(http2FlagEndStream))
	if call.discardsInput {
		// gRPC would buffer the frames until the handler has run and its status is written.
		header.setStreamID(http2UnusedStreamID)
		return nil
	}
	// gRPC needs this frame to reject the announced length, but no later one.
	call.discardsInput = call.isOversized()
	if dataBytes == 0 {
		return nil
	}
	frameBytes := max(header.getLength(), minFrameBytes)
	prepaidBytes := min(frameBytes, call.prepaidBytes)
	call.prepaidBytes -= prepaidBytes
	if !c.streaming.ResizeReservation(&call.streamingBytes, call.streamingBytes+frameBytes-prepaidBytes) {
		return errStreamInputExceedsShare
	}
	call.inputBytes += frameBytes - prepaidBytes
	call.unreadBytes += dataBytes
	return nil
}

// extendPrefix decides the admission of a unary call once its length is known. It requires the mutex.
func (c *accountedCall) extendPrefix(data []byte, isEnd bool) {
	if c.admissions == nil || c.prefixBytes == messagePrefixBytes {
		return
	}
	if c.prefixBytes += copy(c.prefix[c.prefixBytes:], data); c.prefixBytes < messagePrefixBytes && !isEnd {
		return
	}
	c.prefixBytes = messagePrefixBytes
	length := c.getRequestBytes()
	if c.isOversized() {
		length = http2MaxFrameBytes
	}
	isAdmitted := c.connection.unary.ResizeReservation(&c.unaryBytes, c.unaryBytes+length)
	if isAdmitted {
		c.prepaidBytes += length
	}
	c.discardsInput = !isAdmitted
	c.admissions <- isAdmitted
}

// isOversized reports whether a unary call has announced a length that gRPC rejects without reading on.
func (c *accountedCall) isOversized() bool {
	return c.prefixBytes == messagePrefixBytes && binary.BigEndian.Uint32(c.prefix[1:]) > cutlinev1.MaxMessageBytes
}

// getRequestBytes returns the length of a unary request, or 0 if it is oversized.
func (c *accountedCall) getRequestBytes() int {
	if c.isOversized() {
		return 0
	}
	return int(binary.BigEndian.Uint32(c.prefix[1:]))
}

// openCall charges the call of lastHeaders, whose metadata has metadataBytes. It returns nil if that exceeds a budget.
func (c *accountedConn) openCall(isUnary bool, metadataBytes int) *accountedCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := &accountedCall{connection: c}
	switch {
	case c.calls == nil:
		return nil
	case isUnary:
		if !c.unary.ResizeReservation(&call.unaryBytes, metadataBytes+callOverheadBytes) {
			return nil
		}
		call.admissions, call.prepaidBytes = make(chan bool, 1), unarySlackBytes
		call.extendPrefix(nil, c.lastHeaders.hasFlag(http2FlagEndStream))
	case !c.openStreams.ResizeReservation(&call.openBytes, openStreamBytes):
		return nil
	default:
		if !c.streaming.ResizeReservation(&call.streamingBytes, metadataBytes+callOverheadBytes) {
			call.releaseAll()
			c.readErr = errStreamInputExceedsShare
			return nil
		}
		call.overheadBytes = callOverheadBytes
	}
	c.calls[c.lastHeaders.getStreamID()] = call
	return call
}

// releaseMessage reverses the charge for a message of a streaming call that its handler has received. The first one
// also releases the overhead, because accountedConn.openStreams bounds established streams.
func (c *accountedCall) releaseMessage(wireBytes int) {
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	if c.admissions != nil || c.unreadBytes < wireBytes {
		return
	}
	releasedBytes := c.inputBytes * wireBytes / c.unreadBytes
	c.connection.streaming.ResizeReservation(&c.streamingBytes, c.streamingBytes-releasedBytes-c.overheadBytes)
	c.overheadBytes, c.inputBytes, c.unreadBytes = 0, c.inputBytes-releasedBytes, c.unreadBytes-wireBytes
}

// releaseAll requires the mutex.
func (c *accountedCall) releaseAll() {
	c.connection.unary.ResizeReservation(&c.unaryBytes, 0)
	c.connection.streaming.ResizeReservation(&c.streamingBytes, 0)
	c.connection.openStreams.ResizeReservation(&c.openBytes, 0)
	c.unreadBytes = 0
}

func (c *accountedConn) closeCall(streamID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if call := c.calls[streamID]; call != nil {
		call.releaseAll()
		delete(c.calls, streamID)
	}
}

// Write releases the calls that data ends, before the client can replace them.
func (c *accountedConn) Write(data []byte) (int, error) {
	c.output.scanBytes(data, func(header *http2FrameHeader) {
		if header.getType() == http2FrameReset || header.getType() == http2FrameHeaders && header.hasFlag(http2FlagEndStream) {
			c.closeCall(header.getStreamID())
		}
	})
	return c.Conn.Write(data)
}

func (c *accountedConn) Close() error {
	c.mutex.Lock()
	for _, call := range c.calls {
		call.releaseAll()
	}
	c.calls = nil
	c.mutex.Unlock()
	return c.Conn.Close()
}
