package raftnode

import "testing"

func TestChunksExceedTheirEntriesByAtMostAThird(t *testing.T) {
	for _, entryBytes := range []int{5 << 10, 205 << 10, 260 << 10, 350 << 10, 520 << 10} {
		const entryCount = 48
		var list chunkList
		data := make([]byte, entryBytes)
		for index := range uint64(entryCount) {
			list.copyData(index+1, data)
		}
		chunkBytes := 0
		list.releaseChunks(entryCount, func(chunk *Chunk) { chunkBytes += len(chunk.data) })
		if limit := entryCount * entryBytes * 4 / 3; chunkBytes > limit {
			t.Errorf("%d entries of %d bytes occupy %d bytes of chunks; expected at most %d", entryCount, entryBytes, chunkBytes, limit)
		}
	}
}
