package keyspace

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"
)

const keyHeadBytes = 32

// keyHead is the start of a key as a big-endian number, padded with zeros. If the heads of two keys differ,
// they are in the order of the keys.
type keyHead [keyHeadBytes / 8]uint64

func getKeyHead(key []byte) (head keyHead) {
	var padded [keyHeadBytes]byte
	if len(key) < keyHeadBytes {
		copy(padded[:], key)
		key = padded[:]
	}
	for index := range head {
		head[index] = binary.BigEndian.Uint64(key[8*index:])
	}
	return head
}

// getBorrow returns 1 if h is less than other, and otherwise 0.
func (h *keyHead) getBorrow(other *keyHead) uint64 {
	_, borrow := bits.Sub64(h[3], other[3], 0)
	_, borrow = bits.Sub64(h[2], other[2], borrow)
	_, borrow = bits.Sub64(h[1], other[1], borrow)
	_, borrow = bits.Sub64(h[0], other[0], borrow)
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
		mask := head.getBorrow(&r.heads[index+half]) - 1
		index += half & int(mask)
	}
	if r.heads[index].getBorrow(&head) == 1 {
		return index
	}
	// The heads are equal, so the remaining bytes decide.
	return sort.Search(index+1, func(candidate int) bool { return bytes.Compare(r.starts[candidate], key) > 0 }) - 1
}
