package socket

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"slices"
	"sync"

	"github.com/muralto/cutline/internal/platform/cpucache"
)

const (
	recordHeaderBytes = 5
	maxRecordBytes    = 16 << 10
	// minRecordOverheadBytes covers the header, the content type and the tag of TLS 1.3.
	minRecordOverheadBytes = recordHeaderBytes + 1 + 16
	// maxEncryptedBytes bounds the data that is encrypted ahead of the socket.
	maxEncryptedBytes = 128 << 10
)

var (
	ciphertextPool = sync.Pool{New: func() any { return new([]byte) }}
	// crypto/tls keeps a connection usable, and a partial record, after a temporary error.
	errNoInput = os.ErrDeadlineExceeded
)

// recordPipe is the connection below a tls.Conn. After the handshake it collects all output
// in memory, so that a write to the tls.Conn never waits.
type recordPipe struct {
	net.Conn
	isEstablished bool
	limit         HandshakeLimit

	// During the handshake no byte beyond the current record is read, because epoll would not
	// report what crypto/tls has buffered.
	header                  [recordHeaderBytes]byte
	headerLength, bodyBytes int

	// If isPolled, input replaces the socket.
	isPolled bool
	input    []byte

	// mutex guards output, which is nil if it is empty. A read can also add to it.
	mutex  sync.Mutex
	output *[]byte
}

func (p *recordPipe) Read(buffer []byte) (length int, err error) {
	switch {
	case p.isPolled && len(p.input) == 0:
		return 0, errNoInput
	case p.isPolled:
		length = copy(buffer, p.input)
		p.input = p.input[length:]
	case p.isEstablished:
		return p.Conn.Read(buffer)
	case p.bodyBytes > 0:
		length, err = p.readHandshake(buffer[:min(len(buffer), p.bodyBytes)])
		p.bodyBytes -= length
	default:
		length, err = p.readHandshake(buffer[:min(len(buffer), recordHeaderBytes-p.headerLength)])
		if p.headerLength += copy(p.header[p.headerLength:], buffer[:length]); p.headerLength == recordHeaderBytes {
			p.headerLength, p.bodyBytes = 0, int(binary.BigEndian.Uint16(p.header[3:]))
		}
	}
	return length, err
}

func (p *recordPipe) readHandshake(buffer []byte) (int, error) {
	p.limit.releaseSlot()
	defer p.limit.acquireSlot()
	return p.Conn.Read(buffer)
}

func (p *recordPipe) Write(record []byte) (int, error) {
	if !p.isEstablished {
		p.limit.releaseSlot()
		defer p.limit.acquireSlot()
		return p.Conn.Write(record)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.output == nil {
		p.output = ciphertextPool.Get().(*[]byte)
	}
	if len(*p.output) > 2*maxEncryptedBytes {
		return 0, errors.New("the peer requests key updates, but does not read their responses")
	}
	*p.output = append(*p.output, record...)
	return len(record), nil
}

func (p *recordPipe) takeOutput() (output *[]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	output, p.output = p.output, nil
	return output
}

// TLSConn is a TLS connection that a NonBlockingWriter and a Poller accept like a plain socket.
// After a write that is incomplete, the next one must start with the unwritten data. One
// goroutine at a time may read, and one may write.
//
// Closing it sends no alert, which could block; every protocol here delimits its messages.
type TLSConn struct {
	// Conn is the socket.
	net.Conn
	session *tls.Conn
	pipe    recordPipe

	// unsent is the rest of ciphertext, which stands for the next encryptedBytes of data.
	ciphertext     *[]byte
	unsent         []byte
	encryptedBytes int
	// maxUnreadBytes bounds the ciphertext that appendDecrypted has not yet decrypted.
	maxUnreadBytes int
}

// StartTLS performs the handshake of role, which is tls.Client or tls.Server, on socket. The
// caller closes socket after an error.
func StartTLS(ctx context.Context, socket net.Conn, role func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*TLSConn, error) {
	return HandshakeLimit(nil).StartTLS(ctx, socket, role, config)
}

// StartTLS is the function StartTLS within the limit l.
func (l HandshakeLimit) StartTLS(
	ctx context.Context, socket net.Conn, role func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config,
) (*TLSConn, error) {
	l.acquireSlot()
	defer l.releaseSlot()
	c := &TLSConn{Conn: socket, pipe: recordPipe{Conn: socket, limit: l}}
	c.session = role(&c.pipe, config)
	if err := c.session.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	c.pipe.isEstablished = true
	return c, nil
}

// prefetchState does nothing if c is nil. A poller visits thousands of connections in turn, so
// their state is not in the cache.
func (c *TLSConn) prefetchState() {
	if c != nil {
		cpucache.PrefetchValue(c)
		cpucache.PrefetchValue(c.session)
	}
}

// GetState returns the result of the handshake.
func (c *TLSConn) GetState() tls.ConnectionState { return c.session.ConnectionState() }

func (c *TLSConn) Read(buffer []byte) (int, error) { return c.session.Read(buffer) }

func (c *TLSConn) Write(data []byte) (int, error) {
	rest, err := c.writeEncrypted(data, func(ciphertext []byte) ([]byte, error) {
		length, err := c.Conn.Write(ciphertext)
		return ciphertext[length:], err
	})
	return len(data) - len(rest), err
}

// writeEncrypted passes the ciphertext of data to writeSocket until that leaves a rest. It
// returns the data whose ciphertext is not completely written.
func (c *TLSConn) writeEncrypted(data []byte, writeSocket func(ciphertext []byte) (rest []byte, err error)) (_ []byte, err error) {
	for len(data) > 0 {
		if c.ciphertext == nil {
			if c.encryptedBytes, err = c.session.Write(data[:min(len(data), maxEncryptedBytes)]); err != nil {
				return data, err
			}
			c.ciphertext = c.pipe.takeOutput()
			c.unsent = *c.ciphertext
		}
		if c.unsent, err = writeSocket(c.unsent); len(c.unsent) > 0 {
			return data, err
		}
		*c.ciphertext = (*c.ciphertext)[:0]
		ciphertextPool.Put(c.ciphertext)
		c.ciphertext, c.unsent, data = nil, nil, data[c.encryptedBytes:]
	}
	return nil, err
}

// appendDecrypted consumes all of ciphertext, and appends the records that it completes to plaintext.
// io.EOF is the end of the input.
func (c *TLSConn) appendDecrypted(plaintext, ciphertext []byte) (_ []byte, err error) {
	c.pipe.isPolled = true
	c.pipe.input = ciphertext
	// The bound saves the read that would only find no input. Each read returns one record.
	c.maxUnreadBytes += len(ciphertext)
	for err == nil && c.maxUnreadBytes > 0 {
		plaintext = slices.Grow(plaintext, maxRecordBytes)
		var length int
		length, err = c.session.Read(plaintext[len(plaintext):cap(plaintext)])
		if length > 0 {
			c.maxUnreadBytes -= length + minRecordOverheadBytes
			plaintext = plaintext[:len(plaintext)+length]
		}
	}
	c.pipe.input = nil
	if errors.Is(err, errNoInput) {
		return plaintext, nil
	}
	return plaintext, err
}

// GetSocket returns the socket below connection, which may be a TLSConn.
func GetSocket(connection net.Conn) net.Conn {
	if secured, isTLS := connection.(*TLSConn); isTLS {
		return secured.Conn
	}
	return connection
}
