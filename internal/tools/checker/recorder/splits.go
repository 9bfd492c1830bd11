package recorder

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
)

// runSplitStep splits a cell among the keys that are in use, if a split is due.
func (w *worker) runSplitStep(ctx context.Context) checker.Outcome {
	if w.splitAttemptCount >= w.config.SplitCount || time.Since(w.startTime) < time.Duration(w.splitAttemptCount+1)*w.config.SplitInterval {
		sleepWithContext(ctx, retryInterval)
		return checker.OutcomeOK
	}
	cell := chooseElement(w.random, w.cells)
	w.mutex.Lock()
	key := chooseElement(w.random, cell.group.keys[:]).key
	// Transactions need their key group in one cell.
	if slices.ContainsFunc(w.txnCells, func(other *txnCell) bool { return other.cellKeys == cell }) {
		key = cell.formatGroupPrefix(cell.group.number + w.random.IntN(2))
	}
	w.mutex.Unlock()
	nextSplitTime := w.startTime.Add(time.Duration(w.splitAttemptCount+2) * w.config.SplitInterval)
	id, err := confirmSplit(ctx, nextSplitTime, func() (uint64, error) { return w.client.SplitCell(ctx, key) })
	// A split with an unknown outcome counts, so that a run never adds more cells than configured.
	if checker.ClassifyError(err) != checker.OutcomeRefused {
		w.splitAttemptCount++
	}
	if err == nil {
		w.splitCount.Add(1)
		if repeatedID, err := w.client.SplitCell(ctx, key); err == nil && repeatedID != id {
			w.addFailure(fmt.Errorf("two splits at %q returned the cells %d and %d", key, id, repeatedID))
		}
	}
	return checker.ClassifyError(err)
}

// confirmSplit repeats a requestSplit with an unknown outcome until deadline, because a large cell prepares a split for
// longer than requestTimeout. Unless a repetition succeeds, it returns the first error.
func confirmSplit(ctx context.Context, deadline time.Time, requestSplit func() (uint64, error)) (uint64, error) {
	id, err := requestSplit()
	for checker.ClassifyError(err) == checker.OutcomeUnknown && ctx.Err() == nil && time.Now().Before(deadline) {
		if id, err := requestSplit(); err == nil {
			return id, nil
		}
		sleepWithContext(ctx, retryInterval)
	}
	return id, err
}

// GetSplitCount returns the number of confirmed splits.
func (r *Recorder) GetSplitCount() int { return int(r.splitCount.Load()) }
