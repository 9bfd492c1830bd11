package record

import "encoding/binary"

// ExpiryBytes is the size of an encoded Expiry.
const ExpiryBytes = 24

// Expiry describes when a record is deleted. It is zero for a permanent record. A key with a TTL has
// ExpiresAt, a key of a lease has Lease, and the record of a lease itself has both.
type Expiry struct {
	// ExpiresAt is the deadline in cluster time, as of the write.
	ExpiresAt int64
	Lease     int64
	// Basis is ExpiresAt in the measured time of the cell. Without ExpiresAt, it is a revision of the
	// cell of the lease at which the lease was live.
	Basis int64
}

// IsSet reports whether the record has a deadline or a lease.
func (e *Expiry) IsSet() bool { return e.ExpiresAt|e.Lease != 0 }

// IsLeaseRecord reports whether the record is that of a lease, which no read of keys returns.
func (e *Expiry) IsLeaseRecord() bool { return e.ExpiresAt != 0 && e.Lease != 0 }

// AppendEncoding appends ExpiryBytes to buffer.
func (e *Expiry) AppendEncoding(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(e.ExpiresAt))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(e.Lease))
	return binary.LittleEndian.AppendUint64(buffer, uint64(e.Basis))
}

// DecodeExpiry reads the first ExpiryBytes of encoded.
func DecodeExpiry(encoded []byte) Expiry {
	return Expiry{
		ExpiresAt: int64(binary.LittleEndian.Uint64(encoded)),
		Lease:     int64(binary.LittleEndian.Uint64(encoded[8:])),
		Basis:     int64(binary.LittleEndian.Uint64(encoded[16:])),
	}
}
