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
	// firstEqualHeads holds, for each of heads, the lowest index with an equal one.
	firstEqualHeads []int32
}

// NewRangeIndex retains starts, which are ascending and begin with the empty key.
func NewRangeIndex(starts [][]byte) RangeIndex {
	created := RangeIndex{starts: starts}
	first := 0
	for index, start := range starts {
		created.heads = append(created.heads, getKeyHead(start))
		if created.heads[index] != created.heads[first] {
			first = index
		}
		created.firstEqualHeads = append(created.firstEqualHeads, int32(first))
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
	return r.finishSearch(index, head, key)
}

// SearchBatchSize is the number of keys that FindRanges accepts.
const SearchBatchSize = 16

// FindRanges sets indexes[i] to FindRange(keys[i]). Each step of a search waits for the previous one, so FindRanges
// takes each step for all keys, which the processor can overlap.
func (r *RangeIndex) FindRanges(keys [][]byte, indexes *[SearchBatchSize]int) {
	var storage [SearchBatchSize]keyHead
	heads, found := storage[:len(keys)], indexes[:len(keys)]
	for index, key := range keys {
		heads[index] = getKeyHead(key)
		found[index] = 0
	}
	for count := len(r.heads); count > 1; count -= count / 2 {
		half := count / 2
		candidates := r.heads[half:]
		for index := range heads {
			mask := heads[index].getBorrow(candidates[found[index]]) - 1
			found[index] += half & int(mask)
		}
	}
	for index, key := range keys {
		found[index] = r.finishSearch(found[index], heads[index], key)
	}
}

// finishSearch returns the range of key, given the index of the last head that is at most the head of key.
func (r *RangeIndex) finishSearch(index int, head keyHead, key []byte) int {
	if r.heads[index] != head {
		return index
	}
	// The heads are equal, so the remaining bytes decide.
	first := int(r.firstEqualHeads[index])
	tied := r.starts[first : index+1]
	return first + sort.Search(len(tied), func(candidate int) bool { return bytes.Compare(tied[candidate], key) > 0 }) - 1
}
