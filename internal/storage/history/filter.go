package history

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	filterWordBytes = 8
	// keysPerFilterWord gives about 2% false positives.
	keysPerFilterWord = 6
)

// keyFilter is a Bloom filter in which a key sets five bits of one 64-bit word. The
// empty filter may contain any key.
type keyFilter []byte

// buildFilter returns the filter of the keys with hashes, in the memory of buffer.
func buildFilter(buffer []byte, hashes []uint64) keyFilter {
	size := (len(hashes) + keysPerFilterWord - 1) / keysPerFilterWord * filterWordBytes
	filter := keyFilter(slices.Grow(buffer[:0], size)[:size])
	clear(filter)
	for _, hash := range hashes {
		word, mask := filter.findBits(hash)
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
	}
	return filter
}

func (f keyFilter) findBits(hash uint64) (word []byte, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f)/filterWordBytes))
	return f[index*filterWordBytes:], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (f keyFilter) mayContainHash(hash uint64) bool {
	if len(f) < filterWordBytes {
		return true
	}
	word, mask := f.findBits(hash)
	return binary.LittleEndian.Uint64(word)&mask == mask
}
