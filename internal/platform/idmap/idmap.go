// Package idmap provides a map with integer keys, for the lookups that every request makes.
package idmap

const cacheBits = 9

// Map maps IDs to non-nil pointers. A direct-mapped cache answers most lookups from one cache line, without a call.
// The zero Map is empty. It is not safe for concurrent use, not even by readers.
type Map[ID ~uint64, Value any] struct {
	values map[ID]*Value
	cache  [1 << cacheBits]cacheEntry[ID, Value]
}

type cacheEntry[ID ~uint64, Value any] struct {
	id    ID
	value *Value
}

// getCacheIndex uses Fibonacci hashing, under which consecutive IDs rarely collide.
func getCacheIndex(id uint64) uint64 { return id * 0x9e3779b97f4a7c15 >> (64 - cacheBits) }

// GetValue returns the value of id, or nil.
func (m *Map[ID, Value]) GetValue(id ID) *Value {
	entry := &m.cache[getCacheIndex(uint64(id))]
	if entry.id != id {
		entry.id = id
		entry.value = m.values[id]
	}
	return entry.value
}

// SetValue adds or replaces the value of id.
func (m *Map[ID, Value]) SetValue(id ID, value *Value) {
	if m.values == nil {
		m.values = make(map[ID]*Value)
	}
	m.values[id] = value
	m.cache[getCacheIndex(uint64(id))] = cacheEntry[ID, Value]{id: id, value: value}
}

// DeleteValues removes the values for which isDeleted returns true. It calls isDeleted in no particular order.
func (m *Map[ID, Value]) DeleteValues(isDeleted func(ID, *Value) bool) {
	for id, value := range m.values {
		if isDeleted(id, value) {
			delete(m.values, id)
			m.cache[getCacheIndex(uint64(id))] = cacheEntry[ID, Value]{id: id}
		}
	}
}

// GetLength returns the number of values.
func (m *Map[ID, Value]) GetLength() int { return len(m.values) }
