package grpcapi

import "encoding/binary"

// The parts of HTTP/2 (RFC 9113, sections 3.4, 4.1 and 6) that accountedConn observes. gRPC validates the frames.
const (
	http2PrefaceBytes     = 24
	http2FrameHeaderBytes = 9
	// http2MaxFrameBytes is the largest payload that gRPC accepts.
	http2MaxFrameBytes = 16 << 10
	// http2UnusedStreamID is even, so it belongs to no call. gRPC discards its DATA frames, and returns their connection credit.
	http2UnusedStreamID = 2

	http2FrameData    = 0x0
	http2FrameHeaders = 0x1
	http2FrameReset   = 0x3

	http2FlagEndStream = 0x1
	http2FlagPadded    = 0x8
)

// http2FrameHeader is the header of a frame in wire format.
type http2FrameHeader [http2FrameHeaderBytes]byte

func (h *http2FrameHeader) getLength() int { return int(binary.BigEndian.Uint32(h[:]) >> 8) }

func (h *http2FrameHeader) getType() byte { return h[3] }

func (h *http2FrameHeader) hasFlag(flag byte) bool { return h[4]&flag != 0 }

func (h *http2FrameHeader) getStreamID() uint32 { return binary.BigEndian.Uint32(h[5:]) &^ (1 << 31) }

func (h *http2FrameHeader) setStreamID(streamID uint32) { binary.BigEndian.PutUint32(h[5:], streamID) }

// http2Scanner finds the frame headers in the output of a server.
type http2Scanner struct {
	header http2FrameHeader
	// headerBytes is the filled part of header, and payloadBytes the rest of the previous frame.
	headerBytes, payloadBytes int
}

// scanBytes calls handleHeader for each header that data completes.
func (s *http2Scanner) scanBytes(data []byte, handleHeader func(*http2FrameHeader)) {
	for len(data) > s.payloadBytes {
		data = data[s.payloadBytes:]
		copiedBytes := copy(s.header[s.headerBytes:], data)
		data, s.headerBytes, s.payloadBytes = data[copiedBytes:], s.headerBytes+copiedBytes, 0
		if s.headerBytes == len(s.header) {
			s.headerBytes, s.payloadBytes = 0, s.header.getLength()
			handleHeader(&s.header)
		}
	}
	s.payloadBytes -= len(data)
}
