package keyspace

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"
)

const keyHeadBytes = 32

// keyHead is the start of a key as a big-endian number, padded with zeros. If the heads of two keys differ,
// they are in the order of the keys. The compiler keeps a struct in registers, but not an array.
type keyHead struct{ first, second, third, fourth uint64 }

func getKeyHead(key []byte) keyHead {
	if len(key) < keyHeadBytes {
		var padded [keyHeadBytes]byte
		copy(padded[:], key)
		key = padded[:]
	}
	return keyHead{
		first:  binary.BigEndian.Uint64(key),
		second: binary.BigEndian.Uint64(key[8:]),
		third:  binary.BigEndian.Uint64(key[16:]),
		fourth: binary.BigEndian.Uint64(key[24:]),
	}
}

// getBorrow returns 1 if h is less than other, and otherwise 0.
func (h keyHead) getBorrow(other keyHead) uint64 {
	_, borrow := bits.Sub64(h.fourth, other.fourth, 0)
	_, borrow = bits.Sub64(h.third, other.third, borrow)
	_, borrow = bits.Sub64(h.second, other.second, borrow)
	_, borrow = bits.Sub64(h.first, other.first, borrow)
	return borrow
}

// RangeIndex finds the range of a key among adjacent ranges. It is immutable.
type RangeIndex struct {
	starts [][]byte
	heads  []keyHead
}

// NewRangeIndex retains starts, which are ascending and begin with the empty key.
func NewRangeIndex(starts [][]byte) RangeIndex {
	created := RangeIndex{starts: starts}
	for _, start := range starts {
		created.heads = append(created.heads, getKeyHead(start))
	}
	return created
}

// FindRange returns the index of the last start that is at most key. Its search has no branch that depends on
// key, because the processor would mispredict half of them.
func (r *RangeIndex) FindRange(key []byte) int {
	head := getKeyHead(key)
	index := 0
	for count := len(r.heads); count > 1; count -= count / 2 {
		half := count / 2
		mask := head.getBorrow(r.heads[index+half]) - 1
		index += half & int(mask)
	}
	if r.heads[index].getBorrow(head) == 1 {
		return index
	}
	// The heads are equal, so the remaining bytes decide.
	return sort.Search(index+1, func(candidate int) bool { return bytes.Compare(r.starts[candidate], key) > 0 }) - 1
}
