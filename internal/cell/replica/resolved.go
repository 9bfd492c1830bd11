package replica

import (
	"bytes"
	"time"

	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/history"
)

// A position covers the intents below it, whose transactions may commit at any later revision. A read of history is
// therefore exact only through the resolved revision of its keys (I7). These functions run on the event loop.

// minInDoubtAge is the age from which an intent is reported to the readers of changes that it delays, so that they
// can stop sharing a read with those of other keys.
const minInDoubtAge = 100 * time.Millisecond

// limitToResolvedKeys ends the range of request before its first unresolved key, and returns that key or nil. It
// fails if the range starts there.
func (r *replica) limitToResolvedKeys(request *PageRequest) (nextKey []byte, _ error) {
	key, homeKey, isFound := r.cell.FindUnresolvedKey(request.Range, request.Position)
	if !isFound {
		return nil, nil
	}
	if bytes.Compare(key, request.Range.Start) <= 0 {
		return nil, apimodel.NewInDoubtError(r.manager.cluster.Load(), request.Range.Start, homeKey)
	}
	request.Range.End = bytes.Clone(key)
	return request.Range.End, nil
}

// findInDoubtKey returns the first of keys that has kept them at resolvedRevision for minInDoubtAge, or nil.
func (r *replica) findInDoubtKey(keys keyspace.Range, resolvedRevision int64) *history.InDoubtKey {
	if r.cell.GetRevision()-resolvedRevision < minInDoubtAge.Microseconds() {
		return nil
	}
	key, homeKey, isFound := r.cell.FindUnresolvedKey(keys, resolvedRevision+1)
	if !isFound {
		return nil
	}
	return &history.InDoubtKey{Key: bytes.Clone(key), HomeKey: bytes.Clone(homeKey)}
}
