package cutlog

import (
	"slices"
	"sync"
)

const cacheEntryCount = 16

// cache holds the most recently used values. It is safe for concurrent use.
type cache[Key comparable, Value any] struct {
	mutex   sync.Mutex
	entries []cacheEntry[Key, Value] // least recently used first
}

type cacheEntry[Key comparable, Value any] struct {
	key   Key
	value Value
}

func (c *cache[Key, Value]) findValue(key Key) (value Value, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.entries, func(entry cacheEntry[Key, Value]) bool { return entry.key == key })
	if index < 0 {
		return value, false
	}
	entry := c.entries[index]
	c.entries = append(slices.Delete(c.entries, index, index+1), entry)
	return entry.value, true
}

func (c *cache[Key, Value]) addValue(key Key, value Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.entries) == cacheEntryCount {
		c.entries = slices.Delete(c.entries, 0, 1)
	}
	c.entries = append(c.entries, cacheEntry[Key, Value]{key, value})
}

// loadValue returns the cached value of key, or else caches what read returns.
func (c *cache[Key, Value]) loadValue(key Key, read func() (Value, error)) (Value, error) {
	if value, isFound := c.findValue(key); isFound {
		return value, nil
	}
	value, err := read()
	if err == nil {
		c.addValue(key, value)
	}
	return value, err
}
