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

// maxStepInterval is the time without a step after which the write of a namespace counts as stalled.
const maxStepInterval = 5 * time.Second

// limitToResolvedKeys ends the range of request before its first unresolved key. It fails if the range starts there.
func (r *replica) limitToResolvedKeys(request *PageRequest) error {
	unresolved, homeKey, isFound := r.cell.FindUnresolvedKeys(request.Range, request.Order, request.GetRequiredPosition())
	if !isFound {
		return nil
	}
	resolved, hasKeys := request.Order.SelectBefore(request.Range, unresolved)
	if !hasKeys {
		return apimodel.NewInDoubtError(r.manager.cluster.Load(), unresolved.Start, homeKey, r.isStepRecent(homeKey))
	}
	request.Range = resolved
	return nil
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
	return &history.InDoubtKey{Key: bytes.Clone(key), HomeKey: bytes.Clone(homeKey), IsProgressing: r.isStepRecent(homeKey)}
}

// isStepRecent reports whether homeKey is that of a namespace, and the cell has applied a step within maxStepInterval.
func (r *replica) isStepRecent(homeKey []byte) bool {
	now, isValid := r.config.Clock.GetClusterTime()
	return isValid && keyspace.FindNamespacePrefix(homeKey) != nil && now-r.cell.GetLastStepRevision() < maxStepInterval.Microseconds()
}
