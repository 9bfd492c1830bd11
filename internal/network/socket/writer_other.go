//go:build !unix

package socket

import "net"

// NonBlockingWriter needs Unix sockets; here it leaves everything to an ordinary write.
type NonBlockingWriter struct{}

// NewNonBlockingWriter returns a writer for connection.
func NewNonBlockingWriter(net.Conn) *NonBlockingWriter { return nil }

// WriteAvailable returns data.
func (*NonBlockingWriter) WriteAvailable(data []byte) []byte { return data }
