package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/arena"
)

func TestSegmentIndexOrdersByKeyAndThenNewestFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	generateBytes := func(length, valueCount int) (key []byte) {
		for range length {
			key = append(key, byte(-random.IntN(valueCount)))
		}
		return key
	}
	for _, shape := range []struct {
		name        string
		generateKey func() []byte
	}{
		{"decimal", func() []byte { return fmt.Append(nil, random.IntN(50), "/records/", random.IntN(1e6)) }},
		{"hexadecimal", func() []byte { return fmt.Appendf(nil, "a/%08x/b/%016x", random.IntN(9)*0x1234567, random.Uint64()) }},
		{"all byte values and lengths", func() []byte { return generateBytes(random.IntN(12), 256) }},
		{"prefixes of zeros", func() []byte { return make([]byte, random.IntN(3*maxAbbreviatedBytes)) }},
		{"one bit for each byte", func() []byte { return generateBytes(maxAbbreviatedBytes+random.IntN(3), 2) }},
		{"long common prefixes", func() []byte {
			return append(make([]byte, 50*random.IntN(5)), generateBytes(random.IntN(20), 256)...)
		}},
	} {
		for _, keyCount := range []int{1, 2, minAbbreviatedItems / 3, 500, 10_000} {
			keys := make([][]byte, keyCount)
			for index := range keys {
				keys[index] = shape.generateKey()
			}
			var versions segment
			var expected []address
			memory := new(arena.Arena)
			for revision := range int64(3 * keyCount) {
				version := record.Record{Key: keys[random.IntN(1+random.IntN(1+random.IntN(keyCount)))], Revision: revision + 1}
				previousSize := versions.size
				versions.appendVersion(&version, memory)
				offset := len(versions.lastChunk) - (versions.size - previousSize)
				expected = append(expected, address(len(versions.fullChunks))<<32|address(offset))
			}
			slices.SortFunc(expected, versions.compareEntries)
			versions.index.extendIndex(versions)
			if !slices.Equal(versions.index.runs[0], expected) {
				t.Errorf("%s: the run of %d keys differs from that of a comparison sort", shape.name, keyCount)
			}
		}
	}
}
