package record

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/platform/codec"
)

// Digest is the sum modulo 2^128 of the hashes of a set of rows, high word first.
// It does not depend on the order or the grouping of the rows. The zero Digest is
// that of no rows. It detects accidents, and is not cryptographic.
type Digest [2]uint64

// AddRow adds the xxh3-128 hash of the revision (8 bytes, big-endian), the key's
// length (a varint), the key and the value.
func (d *Digest) AddRow(key, value []byte, revision int64) {
	var storage [512]byte
	row := codec.AppendBytes(binary.BigEndian.AppendUint64(storage[:0], uint64(revision)), key)
	var hash xxh3.Uint128
	if len(value) <= cap(row)-len(row) {
		hash = xxh3.Hash128(append(row, value...))
	} else {
		var hasher xxh3.Hasher
		_, _ = hasher.Write(row) // Write never fails.
		_, _ = hasher.Write(value)
		hash = hasher.Sum128()
	}
	d.Merge(Digest{hash.Hi, hash.Lo})
}

// Merge adds the rows of other.
func (d *Digest) Merge(other Digest) {
	var carry uint64
	d[1], carry = bits.Add64(d[1], other[1], 0)
	d[0] += other[0] + carry
}

// GetBytes returns the sum as 16 big-endian bytes.
func (d Digest) GetBytes() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), d[0]), d[1])
}
