package client

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/credentials"
)

// gRPC reports only complete messages, and not the HTTP/2 stream of a call. This file reads the frame headers of a
// connection (RFC 9113, section 4.1) to tell each streamInput of its partial responses. gRPC validates the frames.

const (
	http2FrameHeaderBytes = 9
	// initialHPACKTableBytes is the initial value of SETTINGS_HEADER_TABLE_SIZE, which the encoder of gRPC never exceeds.
	initialHPACKTableBytes = 4096
)

// frameScanner divides one direction of a connection into frames.
type frameScanner struct {
	header [http2FrameHeaderBytes]byte
	// headerBytes is the filled part of header, and payloadBytes the rest of the current frame.
	headerBytes, payloadBytes int
	// frame is zero during the preface, which counts as a payload.
	frame http2.FrameHeader
}

// scanBytes calls handlePayload for each part of a payload in data, with s.frame and s.payloadBytes updated.
func (s *frameScanner) scanBytes(data []byte, handlePayload func(part []byte)) {
	for len(data) > 0 {
		if partBytes := min(s.payloadBytes, len(data)); partBytes > 0 {
			s.payloadBytes -= partBytes
			handlePayload(data[:partBytes])
			data = data[partBytes:]
			continue
		}
		copiedBytes := copy(s.header[s.headerBytes:], data)
		data, s.headerBytes = data[copiedBytes:], s.headerBytes+copiedBytes
		if s.headerBytes == len(s.header) {
			s.headerBytes, s.payloadBytes = 0, int(binary.BigEndian.Uint32(s.header[:])>>8)
			s.frame = http2.FrameHeader{
				Type: http2.FrameType(s.header[3]), Flags: http2.Flags(s.header[4]),
				StreamID: binary.BigEndian.Uint32(s.header[5:]) &^ (1 << 31),
			}
		}
	}
}

// observingCredentials wraps each connection in an http2Observer, above TLS.
type observingCredentials struct {
	credentials.TransportCredentials
	client *Client
}

// ClientHandshake implements credentials.TransportCredentials.
func (o observingCredentials) ClientHandshake(ctx context.Context, address string, dialed net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := o.TransportCredentials.ClientHandshake(ctx, address, dialed)
	if err != nil {
		return nil, nil, err
	}
	observer := &http2Observer{Conn: secured, client: o.client, output: frameScanner{payloadBytes: len(http2.ClientPreface)}}
	observer.decoder = hpack.NewDecoder(initialHPACKTableBytes, observer.bindStream)
	return observer, info, nil
}

// Clone implements credentials.TransportCredentials.
func (o observingCredentials) Clone() credentials.TransportCredentials {
	return observingCredentials{o.TransportCredentials.Clone(), o.client}
}

// http2Observer is a connection of a channel. gRPC has one reader and one writer for it at a time.
type http2Observer struct {
	net.Conn
	client        *Client
	input, output frameScanner
	decoder       *hpack.Decoder
	// streams maps HTTP/2 stream IDs to *streamInput.
	streams sync.Map
	// lastInputAt is an elapsed time of client.
	lastInputAt atomic.Int64
	probes      probeSequence
}

func (o *http2Observer) Read(buffer []byte) (int, error) {
	byteCount, err := o.Conn.Read(buffer)
	if byteCount > 0 {
		now := o.client.getElapsed()
		o.lastInputAt.Store(int64(now))
		o.input.scanBytes(buffer[:byteCount], func(part []byte) {
			if stream, exists := o.streams.Load(o.input.frame.StreamID); exists && o.input.frame.Type == http2.FrameData {
				stream.(*streamInput).recordData(len(part), now)
			}
		})
	}
	return byteCount, err
}

// Write decodes the headers of each call before the node can respond. gRPC sends them without padding or priority.
// After an error of the decoder, streams would merely stay unbound.
func (o *http2Observer) Write(data []byte) (int, error) {
	o.output.scanBytes(data, func(part []byte) {
		if frame := o.output.frame; frame.Type == http2.FrameHeaders || frame.Type == http2.FrameContinuation {
			_, _ = o.decoder.Write(part)
			if o.output.payloadBytes == 0 && frame.Flags.Has(http2.FlagHeadersEndHeaders) {
				_ = o.decoder.Close()
			}
		}
	})
	return o.Conn.Write(data)
}

// bindStream handles a header field of the call in o.output.frame.
func (o *http2Observer) bindStream(field hpack.HeaderField) {
	if field.Name != streamTagHeader {
		return
	}
	if value, exists := o.client.streamInputs.byTag.Load(field.Value); exists {
		stream, streamID := value.(*streamInput), o.output.frame.StreamID
		stream.connection.Store(o)
		o.streams.Store(streamID, stream)
		context.AfterFunc(stream.ctx, func() { o.streams.Delete(streamID) })
	}
}
