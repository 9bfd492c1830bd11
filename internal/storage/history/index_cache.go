package history

import (
	"sync"
	"unsafe"
	"weak"
)

// minChargedIndexBytes bounds the number of entries of an IndexCache.
const minChargedIndexBytes = 1 << 10

// IndexCache bounds the memory of the file indexes that histories keep between reads. Each tableFile holds its own
// index, so a hit takes no lock. The cache evicts the oldest ones, and passes over an index once if it was reused.
// An index that its file has dropped counts until it is the oldest. IndexCache is safe for concurrent use.
type IndexCache struct {
	// After the first read, only SetLimit may change LimitBytes.
	LimitBytes int64

	mutex sync.Mutex
	// queue is ordered by age, the oldest first.
	queue      []cachedIndex
	totalBytes int64
}

// cachedIndex keeps neither a deleted file nor a dropped index in memory.
type cachedIndex struct {
	file      weak.Pointer[tableFile]
	index     weak.Pointer[tableIndex]
	sizeBytes int64
}

func (i *tableIndex) getMemoryBytes() int64 {
	return int64(len(i.encoded) + cap(i.blocks)*int(unsafe.Sizeof(blockHandle{})))
}

// SetLimit changes LimitBytes. The next read of an index evicts the excess.
func (c *IndexCache) SetLimit(limitBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.LimitBytes = limitBytes
}

// addIndex stores index in file. c may be nil, which is no limit.
func (c *IndexCache) addIndex(file *tableFile, index *tableIndex) {
	file.index.Store(index)
	if c == nil {
		return
	}
	added := cachedIndex{file: weak.Make(file), index: weak.Make(index), sizeBytes: max(index.getMemoryBytes(), minChargedIndexBytes)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue = append(c.queue, added)
	c.totalBytes += added.sizeBytes
	for remainingPassCount := len(c.queue); c.totalBytes > c.LimitBytes; remainingPassCount-- {
		oldest := c.queue[0]
		c.queue = c.queue[1:]
		owner, stored := oldest.file.Value(), oldest.index.Value()
		isCached := owner != nil && stored != nil && owner.index.Load() == stored
		if isCached && remainingPassCount > 0 && stored.isReused.Swap(false) {
			c.queue = append(c.queue, oldest)
			continue
		}
		if isCached {
			owner.index.CompareAndSwap(stored, nil)
		}
		c.totalBytes -= oldest.sizeBytes
	}
}
