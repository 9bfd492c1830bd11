package keyspace

import (
	"encoding/binary"
	"math/bits"
)

// GetCommonPrefixLength returns the length of the longest prefix of both a and b.
func GetCommonPrefixLength(a, b []byte) int {
	length, limit := 0, min(len(a), len(b))
	for ; length+8 <= limit; length += 8 {
		if difference := binary.LittleEndian.Uint64(a[length:]) ^ binary.LittleEndian.Uint64(b[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && a[length] == b[length] {
		length++
	}
	return length
}
