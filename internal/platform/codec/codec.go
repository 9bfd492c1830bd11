// Package codec holds the primitives of the binary formats: varints,
// length-prefixed byte strings and checksummed envelopes.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"
)

var (
	// ErrCorrupt classifies stored or received data that fails verification.
	ErrCorrupt = errors.New("corrupt data")
	// ErrNewerFormat classifies intact data whose format version is unsupported.
	ErrNewerFormat = errors.New("unsupported format version")
)

// AppendUint appends value as a varint.
func AppendUint(buffer []byte, value uint64) []byte { return binary.AppendUvarint(buffer, value) }

// AppendInt appends value as a zigzag varint.
func AppendInt(buffer []byte, value int64) []byte { return binary.AppendVarint(buffer, value) }

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends the length of value, then value.
func AppendBytes(buffer, value []byte) []byte {
	return append(AppendUint(buffer, uint64(len(value))), value...)
}

// Reader decodes a buffer. After the first failure every method returns a zero
// value, so callers check Err once. Returned slices alias the buffer.
type Reader struct {
	remaining []byte
	failed    bool
}

// NewReader returns a Reader of buffer.
func NewReader(buffer []byte) *Reader { return &Reader{remaining: buffer} }

// Err returns an error that wraps ErrCorrupt if a read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return fmt.Errorf("%w: truncated or malformed encoding", ErrCorrupt)
	}
	return nil
}

// Finish is Err, and also fails if bytes remain.
func (r *Reader) Finish() error {
	if r.HasMore() {
		r.Fail()
	}
	return r.Err()
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.remaining, r.failed = nil, true }

// HasMore reports whether unread bytes remain.
func (r *Reader) HasMore() bool { return len(r.remaining) > 0 }

// GetRemainingBytes returns the number of unread bytes.
func (r *Reader) GetRemainingBytes() int { return len(r.remaining) }

const (
	wordBytes        = 8
	continuationBits = 0x8080808080808080
)

// joinVarintBytes concatenates the low 7 bits of the bytes of word.
func joinVarintBytes(word uint64) uint64 {
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4
}

// ReadUint reads a varint. One of up to wordBytes, such as a revision, needs no loop.
func (r *Reader) ReadUint() uint64 {
	if remaining := r.remaining; len(remaining) > wordBytes {
		word := binary.LittleEndian.Uint64(remaining)
		if word&0x80 == 0 {
			r.remaining = remaining[1:]
			return word & 0x7f
		}
		if lastBytes := ^word & continuationBits; lastBytes != 0 {
			r.remaining = remaining[bits.TrailingZeros64(lastBytes)/8+1:]
			return joinVarintBytes(word & (lastBytes ^ (lastBytes - 1)))
		}
	}
	value, size := binary.Uvarint(r.remaining)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.remaining = r.remaining[size:]
	return value
}

// ReadInt reads a zigzag varint.
func (r *Reader) ReadInt() int64 {
	value := r.ReadUint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadBool reads what AppendBool wrote.
func (r *Reader) ReadBool() bool { return r.ReadUint() != 0 }

// ReadCount reads the length of a sequence whose elements have at least one byte
// each. It fails if fewer bytes remain, which bounds allocations.
func (r *Reader) ReadCount() int {
	count := r.ReadUint()
	if count > uint64(len(r.remaining)) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes reads what AppendBytes wrote.
func (r *Reader) ReadBytes() []byte {
	if remaining := r.remaining; len(remaining) > 0 && remaining[0] < 0x80 && int(remaining[0]) < len(remaining) {
		end := 1 + int(remaining[0])
		r.remaining = remaining[end:]
		return remaining[1:end:end]
	}
	return r.ReadFixed(r.ReadCount())
}

// ReadFixed reads size bytes. It returns nil on failure.
func (r *Reader) ReadFixed(size int) []byte {
	if size > len(r.remaining) {
		r.Fail()
		return nil
	}
	value := r.remaining[:size:size]
	r.remaining = r.remaining[size:]
	return value
}

// ReadRest reads all remaining bytes.
func (r *Reader) ReadRest() []byte { return r.ReadFixed(len(r.remaining)) }

const checksumBytes = 8

// Seal returns version, payload and a checksum of both.
func Seal(version byte, payload []byte) []byte {
	return AppendChecksum(append(append(make([]byte, 0, 1+len(payload)+checksumBytes), version), payload...))
}

// AppendChecksum is Seal for a buffer that already holds the version and the payload.
func AppendChecksum(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(buffer))
}

// Unseal verifies what Seal returned for version, and returns the payload.
func Unseal(version byte, sealed []byte) ([]byte, error) {
	end := len(sealed) - checksumBytes
	if end < 1 || xxh3.Hash(sealed[:end]) != binary.LittleEndian.Uint64(sealed[end:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in %d bytes", ErrCorrupt, len(sealed))
	}
	if sealed[0] != version {
		return nil, fmt.Errorf("%w: found %d, supported %d", ErrNewerFormat, sealed[0], version)
	}
	return sealed[1:end], nil
}
