package grpcapi

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
)

// testStream is the client side of a session.
type testStream interface {
	Send(*cutlinev1.BatchRequest) error
	Recv() (*cutlinev1.BatchResponse, error)
	CloseSend() error
}

// frameStream implements the documented protocol without package frames.
type frameStream struct {
	*net.TCPConn
	reader *bufio.Reader
}

func dialFrames(t *testing.T, f *fixture) *frameStream {
	connection, err := net.Dial("tcp", f.address)
	checkSuccess(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	checkSuccess(t, connection.SetDeadline(time.Now().Add(longTimeout)))
	_, err = connection.Write([]byte("CUTLINE1"))
	checkSuccess(t, err)
	return &frameStream{connection.(*net.TCPConn), bufio.NewReader(connection)}
}

func (s *frameStream) Send(request *cutlinev1.BatchRequest) error {
	message, err := request.MarshalVT()
	if err == nil {
		_, err = s.Write(append(binary.BigEndian.AppendUint32([]byte("M"), uint32(len(message))), message...))
	}
	return err
}

func (s *frameStream) Recv() (*cutlinev1.BatchResponse, error) {
	header := make([]byte, frames.HeaderBytes)
	if _, err := io.ReadFull(s.reader, header); err != nil {
		return nil, err
	}
	payload := make([]byte, binary.BigEndian.Uint32(header[1:]))
	if _, err := io.ReadFull(s.reader, payload); err != nil {
		return nil, err
	}
	if failure := new(cutlinev1.Error); header[0] == 'E' && failure.UnmarshalVT(payload) == nil {
		return nil, failure
	}
	response := new(cutlinev1.BatchResponse)
	return response, response.UnmarshalVT(payload)
}

func (s *frameStream) CloseSend() error { return s.CloseWrite() }

// testTransport opens sessions.
type testTransport struct{ usesFrames bool }

func (k testTransport) openStream(t *testing.T, f *fixture) (stream testStream) {
	t.Helper()
	if k.usesFrames {
		stream = dialFrames(t, f)
	} else {
		var err error
		stream, err = f.Stream(t.Context())
		checkSuccess(t, err)
	}
	if response := receiveResponse(t, stream); response.ClusterTime != fakeClusterTime || len(response.Results) != 0 {
		t.Fatalf("the first response is %v", response)
	}
	return stream
}

func runOnAllTransports(t *testing.T, test func(*testing.T, testTransport)) {
	t.Run("gRPC", func(t *testing.T) { test(t, testTransport{}) })
	t.Run("frames", func(t *testing.T) { test(t, testTransport{usesFrames: true}) })
}
