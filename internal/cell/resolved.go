package cell

import (
	"bytes"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/twophase"
)

// GetResolvedRevision returns the revision through which every version of keys has been applied.
func (c *Cell) GetResolvedRevision(keys keyspace.Range) int64 {
	if c.HasIntents() {
		if intent := c.commits.FindOldestWriter(keys); intent != nil {
			return intent.Revision
		}
	}
	return c.revision
}

// FindUnresolvedKey returns the lowest of keys that may still get a version at or below position, and the home key of
// the transaction that decides that. position must not exceed the revision of the cell.
func (c *Cell) FindUnresolvedKey(keys keyspace.Range, position int64) (key, homeKey []byte, isFound bool) {
	unresolved, homeKey, isFound := c.FindUnresolvedKeys(keys, keyspace.Ascending, position)
	return bytes.Clone(unresolved.Start), homeKey, isFound
}

// FindUnresolvedKeys is FindUnresolvedKey for the first such keys in order, which one lock covers.
func (c *Cell) FindUnresolvedKeys(
	keys keyspace.Range, order keyspace.Order, position int64,
) (unresolved keyspace.Range, homeKey []byte, isFound bool) {
	lock, unresolved, isFound := c.commits.FindFirstLock(keys, order, func(lock twophase.Lock) bool {
		return lock.IsExclusive && lock.Holder.Revision < position
	})
	if !isFound {
		return unresolved, nil, false
	}
	return unresolved, lock.Holder.HomeKey, true
}
