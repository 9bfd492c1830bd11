package replica

import (
	"errors"
	"maps"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/history"
)

// A restoring write puts an absent key only if that key has no version above a revision; see
// cutlinev1.Operation.SetAbsentSince. Apply cannot check that, because the table has no tombstones, and the retained
// history differs between replicas. The leader therefore checks it before the proposal, for one batch at a time:
//
//  1. It takes a view of the history, which a worker searches. From then on, HandleVersion notes each write of the keys.
//  2. After the search, it proposes nothing until it has applied its whole log. Otherwise a put and a delete that are in
//     the log but not yet applied would precede the restoring write unnoticed.
//  3. It proposes the writes that have passed before all others. If that entry commits, it follows exactly the entries
//     that were checked.
//
// Step 2 delays the other writes of the cell by at most one commit for each batch (journal/restoring-writes.md).

// restoreCheckTimeout bounds the time from the arrival of a batch to its proposal.
const restoreCheckTimeout = time.Second

// restoreQueue holds the restoring writes that writeQueue.usage counts, and that have not passed their check.
type restoreQueue struct {
	// next collects the writes that arrive while current is being checked. Each may be nil.
	current, next *restoreBatch
}

type restoreBatch struct {
	attempts  []Attempt
	timeoutAt time.Duration
	// descriptor is that of the view. A key that has left the cell since then may have been written in another.
	descriptor *descriptor
	// results has an element for the key of each attempt, once the search has started.
	results    map[string]history.WriteSearchResult
	isSearched bool
}

// restoredKeys maps a revision to the keys that must have no version above it.
type restoredKeys map[int64][]string

func (r *replica) queueRestoringWrite(attempt *Attempt) {
	queue := &r.writes.restores
	if queue.next == nil {
		queue.next = &restoreBatch{timeoutAt: r.config.Clock.GetElapsed() + restoreCheckTimeout}
	}
	queue.next.attempts = append(queue.next.attempts, *attempt)
	r.group.RequestFlush()
}

// observeWrite follows the apply of each version while b is current.
func (b *restoreBatch) observeWrite(key []byte) {
	if _, isChecked := b.results[string(key)]; isChecked {
		b.results[string(key)] = history.KeyWritten
	}
}

// checkRestoringWrites precedes every proposal of writes, which must follow at once if it returns true.
func (r *replica) checkRestoringWrites() (mayPropose bool) {
	queue := &r.writes.restores
	for _, batch := range [...]*restoreBatch{queue.current, queue.next} {
		if batch != nil && len(batch.attempts) > 0 && batch.timeoutAt <= r.config.Clock.GetElapsed() {
			r.failRestoreBatch(batch, newOverloadedError("cell %d has not checked %d restoring writes within %v",
				r.id, len(batch.attempts), restoreCheckTimeout))
		}
	}
	if batch := queue.current; batch != nil && batch.isSearched {
		if len(batch.attempts) > 0 && r.group.IsLeader() && r.group.HasUnappliedProposals() {
			return false
		}
		queue.current = nil
		r.releaseRestoreBatch(batch)
	}
	if queue.current == nil && queue.next != nil {
		queue.current = queue.next
		queue.next = nil
		r.startRestoreSearch(queue.current)
	}
	return true
}

// failRestoreBatch refuses the attempts of batch, which may be nil. The current batch remains so until its search ends,
// so that a cell has one search at a time.
func (r *replica) failRestoreBatch(batch *restoreBatch, err *cutlinev1.Error) {
	if batch == nil {
		return
	}
	if batch == r.writes.restores.next {
		r.writes.restores.next = nil
	}
	attempts := batch.attempts
	batch.attempts = nil
	r.writes.usage.failAttempts(attempts, err)
}

func (r *replica) startRestoreSearch(batch *restoreBatch) {
	batch.descriptor = r.descriptor.Load()
	batch.results = make(map[string]history.WriteSearchResult, len(batch.attempts))
	keys := restoredKeys{}
	for _, attempt := range batch.attempts {
		key, revision := string(attempt.Operation.Key), attempt.Operation.GetAbsentSince()
		batch.results[key] = history.KeyUnwritten
		keys[revision] = append(keys[revision], key)
	}
	view := r.history.NewView()
	r.config.ReadWorkers.Post(func() {
		results, err := keys.searchWrites(view)
		view.Release()
		r.reportIfCorrupt(err)
		r.loop.executor.Post(func() {
			if r.isClosed.Load() {
				return
			}
			if errors.Is(err, history.ErrIncomplete) {
				r.group.TransferToFullerHistory()
			}
			if err != nil {
				r.failRestoreBatch(batch, newUnavailableError("search the history of cell %d: %v", r.id, err))
			}
			for key, result := range results {
				batch.results[key] = max(batch.results[key], result)
			}
			batch.isSearched = true
			r.group.RequestFlush()
		})
	})
}

// searchWrites omits the keys whose result is history.KeyUnwritten.
func (k restoredKeys) searchWrites(view *history.View) (results map[string]history.WriteSearchResult, err error) {
	results = make(map[string]history.WriteSearchResult)
	for _, revision := range slices.Sorted(maps.Keys(k)) {
		names := k[revision]
		slices.Sort(names)
		keys := make([][]byte, len(names))
		for index, name := range names {
			keys[index] = []byte(name)
		}
		err = errors.Join(err, view.SearchWrites(keys, revision, func(index int, result history.WriteSearchResult) {
			results[names[index]] = max(results[names[index]], result)
		}))
	}
	return results, err
}

// releaseRestoreBatch refuses the attempts of batch that fail their check, and puts the others first in the queue.
func (r *replica) releaseRestoreBatch(batch *restoreBatch) {
	passed := slices.DeleteFunc(batch.attempts, func(attempt Attempt) bool {
		err := r.checkRestoredKey(batch, attempt.Operation)
		if err != nil {
			r.writes.usage.releaseAttempt(&attempt)
			attempt.finishWithError(err)
		}
		return err != nil
	})
	r.writes.unproposed = slices.Insert(r.writes.unproposed, 0, passed...)
}

func (r *replica) checkRestoredKey(batch *restoreBatch, operation *cutlinev1.Operation) *cutlinev1.Error {
	key, revision := operation.Key, operation.GetAbsentSince()
	switch result := batch.results[string(key)]; {
	case batch.descriptor != r.descriptor.Load() || !batch.descriptor.keys.Contains(key):
		return newUnavailableError("the range of cell %d has changed", r.id)
	case result == history.KeyUnwritten:
		return nil
	case r.cell.FindLiveRecord(key, new(record.Record)):
		// Apply finds that the key exists, or returns the stored result if an earlier attempt has restored it.
		return nil
	case result == history.KeyHistoryExpired:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
			"the writes of key %.200q after revision %d are no longer retained", key, revision)
	default:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"key %.200q has been written after revision %d", key, revision)
	}
}
