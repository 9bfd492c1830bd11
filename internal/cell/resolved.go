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
	lock, isFound := c.commits.FindLock(keys, func(lock twophase.Lock) bool {
		return lock.IsExclusive && lock.Holder.Revision < position
	})
	if !isFound {
		return nil, nil, false
	}
	return bytes.Clone(lock.Key), lock.Holder.HomeKey, true
}
