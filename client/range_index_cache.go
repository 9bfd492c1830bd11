package client

import (
	"bytes"
	"slices"
	"sync"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// maxCachedIndexCount exceeds the number of zones of a region, each of which has its own routes.
const maxCachedIndexCount = 8

// rangeIndexCache lets the Clients of a process share the index of equal routes. With one index for each
// Client, most steps of a search would miss the CPU cache. It is safe for concurrent use.
type rangeIndexCache struct {
	mutex sync.Mutex
	// entries is in the order of creation.
	entries []cachedRangeIndex
}

type cachedRangeIndex struct {
	starts [][]byte
	index  keyspace.RangeIndex
}

var sharedRangeIndexes rangeIndexCache

// getIndex has the contract of keyspace.NewRangeIndex.
func (c *rangeIndexCache) getIndex(starts [][]byte) keyspace.RangeIndex {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.entries {
		if slices.EqualFunc(entry.starts, starts, bytes.Equal) {
			return entry.index
		}
	}
	if len(c.entries) == maxCachedIndexCount {
		c.entries = slices.Delete(c.entries, 0, 1)
	}
	index := keyspace.NewRangeIndex(starts)
	c.entries = append(c.entries, cachedRangeIndex{starts, index})
	return index
}
