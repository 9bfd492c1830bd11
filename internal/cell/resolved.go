package cell

import "github.com/muralto/cutline/internal/model/keyspace"

// GetResolvedRevision returns the revision through which every version of keys has been applied.
func (c *Cell) GetResolvedRevision(keyspace.Range) int64 { return c.revision }

// FindUnresolvedKey returns the lowest of keys that may still get a version at or below position, and the home key of
// the transaction that decides that. position must not exceed the revision of the cell.
func (*Cell) FindUnresolvedKey(keyspace.Range, int64) (key, homeKey []byte, isFound bool) {
	return nil, nil, false
}
