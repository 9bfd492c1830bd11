// Package record defines one version of a key, its binary encoding, and the
// digest of a set of rows.
//
// A record is stored as its key and a body; the container delimits both. A
// body is a byte of flags, the revision (8 bytes, little-endian), three varints (the
// distance from the create revision, the version and the principal), and the value,
// which extends to the end. An optional field is added with a new flag; a decoder
// rejects flags that it does not know.
package record

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/muralto/cutline/internal/platform/codec"
)

// Record is one version of a key.
type Record struct {
	Key, Value []byte
	// Revision is that of the write; CreateRevision is that of the write that
	// created the key.
	Revision, CreateRevision int64
	// SourceRevision is the revision at which a restored value was first written, or 0.
	SourceRevision int64
	// Version counts the writes to the key since it was created.
	Version uint64
	// Principal identifies the writer.
	Principal uint32
	// RestoredBy identifies the principal whose restore stored the version, or is 0.
	RestoredBy uint32
	// Deleted marks a tombstone.
	Deleted bool
	// Expired marks the tombstone of a key whose TTL or lease has expired.
	Expired bool
	// Expiry is zero in a tombstone.
	Expiry Expiry
}

const (
	flagDeleted = 1 << iota
	// flagSourceRevision announces a varint before the value: the distance from the
	// source revision.
	flagSourceRevision
	// flagExpiry announces an Expiry directly before the value.
	flagExpiry
	flagExpired
	// flagRestoredBy announces a varint after that of flagSourceRevision. It needs
	// directory.FeatureLevelRestoredClusters.
	flagRestoredBy

	knownFlags = flagDeleted | flagSourceRevision | flagExpiry | flagExpired | flagRestoredBy
)

const (
	// FixedHeaderBytes is the size of the flags and the revision.
	FixedHeaderBytes = 9
	// MaxHeaderBytes bounds the bytes that AppendBody adds to the value.
	MaxHeaderBytes = FixedHeaderBytes + 3*binary.MaxVarintLen64 + 2*binary.MaxVarintLen32 + ExpiryBytes
)

// AppendBody appends the encoding of every field but Key to buffer.
func (r *Record) AppendBody(buffer []byte) []byte {
	var flags byte
	if r.Deleted {
		flags |= flagDeleted
	}
	if r.SourceRevision != 0 {
		flags |= flagSourceRevision
	}
	if r.Expiry.IsSet() {
		flags |= flagExpiry
	}
	if r.Expired {
		flags |= flagExpired
	}
	if r.RestoredBy != 0 {
		flags |= flagRestoredBy
	}
	buffer = binary.LittleEndian.AppendUint64(append(buffer, flags), uint64(r.Revision))
	buffer = codec.AppendUint(buffer, uint64(r.Revision-r.CreateRevision))
	buffer = codec.AppendUint(buffer, r.Version)
	buffer = codec.AppendUint(buffer, uint64(r.Principal))
	if r.SourceRevision != 0 {
		buffer = codec.AppendUint(buffer, uint64(r.Revision-r.SourceRevision))
	}
	if r.RestoredBy != 0 {
		buffer = codec.AppendUint(buffer, uint64(r.RestoredBy))
	}
	if flags&flagExpiry != 0 {
		buffer = r.Expiry.AppendEncoding(buffer)
	}
	return append(buffer, r.Value...)
}

// HaveSameContent reports whether two live records of a key have the same value and lease, and either both or neither
// has a TTL. nil stands for an absent key.
func HaveSameContent(a, b *Record) bool {
	if a == nil || b == nil {
		return a == b
	}
	hasSameExpiry := a.Expiry.Lease == b.Expiry.Lease && (a.Expiry.ExpiresAt == 0) == (b.Expiry.ExpiresAt == 0)
	return hasSameExpiry && bytes.Equal(a.Value, b.Value)
}

// GetRevision returns the revision of a body that has at least FixedHeaderBytes.
func GetRevision(body []byte) int64 { return int64(binary.LittleEndian.Uint64(body[1:])) }

// IsTombstone reports whether a body, which must not be empty, has the deleted flag.
func IsTombstone(body []byte) bool { return body[0]&flagDeleted != 0 }

// DecodeBody sets r from key and from what AppendBody wrote. Key and Value alias
// the arguments. Its error wraps codec.ErrCorrupt or codec.ErrNewerFormat.
func (r *Record) DecodeBody(key, body []byte) error {
	if len(body) < FixedHeaderBytes {
		return fmt.Errorf("%w: record of key %q has %d bytes", codec.ErrCorrupt, key, len(body))
	}
	if body[0]&^knownFlags != 0 {
		return fmt.Errorf("%w: record flags %#x of key %q", codec.ErrNewerFormat, body[0], key)
	}
	r.Key, r.Deleted, r.Revision = key, IsTombstone(body), GetRevision(body)
	reader := codec.NewReader(body[FixedHeaderBytes:])
	r.CreateRevision = r.Revision - int64(reader.ReadUint())
	r.Version = reader.ReadUint()
	principal := reader.ReadUint()
	r.SourceRevision = 0
	if body[0]&flagSourceRevision != 0 {
		r.SourceRevision = r.Revision - int64(reader.ReadUint())
	}
	var restoredBy uint64
	if body[0]&flagRestoredBy != 0 {
		restoredBy = reader.ReadUint()
	}
	if principal|restoredBy > math.MaxUint32 {
		reader.Fail()
	}
	r.Principal, r.RestoredBy = uint32(principal), uint32(restoredBy)
	r.Expired = body[0]&flagExpired != 0
	r.Expiry = Expiry{}
	if body[0]&flagExpiry != 0 {
		if encoded := reader.ReadFixed(ExpiryBytes); encoded != nil {
			r.Expiry = DecodeExpiry(encoded)
		}
	}
	r.Value = reader.ReadRest()
	return reader.Err()
}
