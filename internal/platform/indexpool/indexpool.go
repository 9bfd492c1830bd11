// Package indexpool allocates the elements of an array. It always selects the lowest free index, so the elements in
// use share few memory pages, and consecutive allocations are in ascending order. A free list loses both properties
// after one burst, and each element then costs a TLB miss (journal/read-confirmation.md).
package indexpool

import (
	"fmt"
	"math"
	"math/bits"
)

// Pool is a set of indexes in use. The zero Pool is empty. It is not safe for concurrent use.
type Pool struct {
	// words has a set bit for each index in use. All words before firstWord are full.
	words     []uint64
	firstWord int
	usedCount int
}

// TakeIndex adds the lowest free index to p, and returns it.
func (p *Pool) TakeIndex() uint32 {
	wordIndex := p.firstWord
	for wordIndex < len(p.words) && p.words[wordIndex] == math.MaxUint64 {
		wordIndex++
	}
	if wordIndex == len(p.words) {
		p.words = append(p.words, 0)
	}
	word := p.words[wordIndex]
	p.words[wordIndex] = word | (word + 1)
	p.firstWord = wordIndex
	p.usedCount++
	return uint32(64*wordIndex + bits.TrailingZeros64(^word))
}

// PeekIndex returns the result of the TakeIndex that follows skippedCount others, unless an index is released first.
func (p *Pool) PeekIndex(skippedCount int) uint32 {
	for wordIndex := p.firstWord; wordIndex < len(p.words); wordIndex++ {
		free := ^p.words[wordIndex]
		if freeCount := bits.OnesCount64(free); freeCount <= skippedCount {
			skippedCount -= freeCount
			continue
		}
		for range skippedCount {
			free &= free - 1
		}
		return uint32(64*wordIndex + bits.TrailingZeros64(free))
	}
	return uint32(64*len(p.words) + skippedCount)
}

// ReleaseIndex removes index, which must be in use.
func (p *Pool) ReleaseIndex(index uint32) {
	wordIndex, bit := int(index/64), uint64(1)<<(index%64)
	if p.words[wordIndex]&bit == 0 {
		panic(fmt.Sprintf("index %d is released, but not in use", index))
	}
	p.words[wordIndex] &^= bit
	p.firstWord = min(p.firstWord, wordIndex)
	p.usedCount--
}

// GetUsedCount returns the number of indexes in use.
func (p *Pool) GetUsedCount() int { return p.usedCount }
