//go:build unix

package socket

import (
	"net"
	"syscall"
)

// NonBlockingWriter writes to a connection without ever waiting for it.
type NonBlockingWriter struct {
	// raw is nil if the connection is not a plain socket.
	raw syscall.RawConn
	// writeSocket shortens unwritten. It is created once, so that a write does not allocate.
	writeSocket func(descriptor uintptr) bool
	unwritten   []byte
	// secured is nil without TLS.
	secured *TLSConn
}

// NewNonBlockingWriter returns a writer for connection.
func NewNonBlockingWriter(connection net.Conn) *NonBlockingWriter {
	w := new(NonBlockingWriter)
	w.raw, _ = GetRawConnection(connection)
	w.secured, _ = connection.(*TLSConn)
	w.writeSocket = func(descriptor uintptr) bool {
		sentBytes, _ := sendBytes(descriptor, w.unwritten)
		w.unwritten = w.unwritten[sentBytes:]
		return true
	}
	return w
}

// WriteAvailable writes as much of data as the connection accepts at once, and returns
// the rest. An ordinary write of the rest reports any failure.
func (w *NonBlockingWriter) WriteAvailable(data []byte) []byte {
	if w.secured != nil {
		data, _ = w.secured.writeEncrypted(data, func(ciphertext []byte) ([]byte, error) { return w.writeRaw(ciphertext), nil })
		return data
	}
	return w.writeRaw(data)
}

func (w *NonBlockingWriter) writeRaw(data []byte) []byte {
	if w.raw != nil && len(data) > 0 {
		w.unwritten = data
		_ = w.raw.Write(w.writeSocket)
		data, w.unwritten = w.unwritten, nil
	}
	return data
}
