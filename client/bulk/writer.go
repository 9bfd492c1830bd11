package bulk

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const (
	// The pending batches, which are in flight or wait for the window of their node, may have minPendingBytes,
	// or pendingBytesPerLeader for each node up to maxPendingBytes. One slow node then seldom idles the others.
	minPendingBytes       = 12 << 20
	pendingBytesPerLeader = 6 << 20
	maxPendingBytes       = 64 << 20
	maxPendingBatches     = 1024
	// The cells are fetched after a batch has met a split, but at most once in minRefreshInterval, and otherwise
	// once in maxRefreshInterval, because leaders change.
	minRefreshInterval = 200 * time.Millisecond
	maxRefreshInterval = 5 * time.Second
	// overloadDelay separates the requests of a batch, which an overloaded client may refuse at once.
	overloadDelay = 200 * time.Millisecond
)

// WriteOptions are the options of every operation that writes rows.
type WriteOptions struct {
	// KeepExisting skips each row whose key exists.
	KeepExisting bool
	// RowsPerSecond limits the rate, to leave capacity to other clients; 0 is unlimited.
	RowsPerSecond  int64
	ReportProgress ProgressFunc
}

// WriteResult counts the rows of an operation that writes rows.
type WriteResult struct {
	// RowCount is the number of rows that were read. SkippedCount of them were not stored,
	// because their keys existed.
	RowCount, SkippedCount int64
}

// writer sends sorted runs of rows in concurrent batches. A batch waits for each earlier
// one with which it shares a key, so of two rows with one key the later is written last.
// It is safe for concurrent use.
type writer struct {
	store         *client.Client
	rows          *client.RowWriter
	options       []client.WriteOption
	afterRevision int64
	rowsPerSecond int64
	groups        groupAligner
	// filterRows, if set, returns the rows of encoded that are still to be written. It precedes each request.
	filterRows func(encoded []byte) []byte
	// finishedCount and skippedCount count rows.
	finishedCount *atomic.Int64
	skippedCount  atomic.Int64
	// refreshRequests holds an element once a batch has met a split.
	refreshRequests chan struct{}

	// ctx ends when the caller's does, or when no batch has finished for the timeout.
	ctx      context.Context
	watchdog *time.Timer

	mutex sync.Mutex
	// changed is signalled when a batch ends.
	changed      sync.Cond
	pending      []*batch
	pendingBytes int
	nextSendAt   time.Time
	// err is the first failure. hasEffect is set once a row may have been stored.
	err       error
	hasEffect bool
}

// writeRuns passes a writer for keys to produceRuns, and waits for its batches. Every
// write gets a revision above afterRevision.
func writeRuns(
	ctx context.Context, store *client.Client, keys client.Range, options WriteOptions, afterRevision, totalRowCount int64,
	produceRuns func(*writer) error,
) (WriteResult, error) {
	groups, err := fetchKeyGroups(ctx, store)
	if err != nil {
		return WriteResult{}, err
	}
	rows, err := store.OpenRowWriter(ctx, keys)
	if err != nil {
		return WriteResult{}, err
	}
	defer func() { _ = rows.Close() }() // No batch is pending then.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := &writer{
		store: store, rows: rows, ctx: ctx, rowsPerSecond: options.RowsPerSecond, groups: groups, afterRevision: afterRevision,
		options: []client.WriteOption{client.AfterRevision(afterRevision)}, refreshRequests: make(chan struct{}, 1),
	}
	if options.KeepExisting {
		w.options = append(w.options, client.IfAbsent())
	}
	go w.refreshCells()
	w.changed.L = &w.mutex
	w.watchdog = time.AfterFunc(time.Hour, func() {
		w.recordError(errNoProgress)
		cancel()
	})
	w.watchdog.Stop()
	var stopPhase func()
	w.finishedCount, stopPhase = options.ReportProgress.startPhase(PhaseWriting, totalRowCount)
	defer stopPhase()

	err = produceRuns(w)
	err = cmp.Or(w.waitForBatches(), err)
	result := WriteResult{RowCount: w.finishedCount.Load(), SkippedCount: w.skippedCount.Load()}
	if err != nil && w.hasEffect {
		err = newError(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the operation is incomplete, with %d rows confirmed: %v", result.RowCount, err)
	}
	return result, err
}

// waitForBatches returns the first failure once no batch is pending.
func (w *writer) waitForBatches() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.pending) > 0 {
		w.changed.Wait()
	}
	return w.err
}

// errNoProgress marks the expiry of the watchdog until a batch reports its own cause.
var errNoProgress = newError(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no batch was written within the timeout")

// recordError makes the operation fail with err, unless err is nil or the operation has already failed.
func (w *writer) recordError(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.err = cmp.Or(w.err, err)
}

// refreshCells keeps the cells of w.rows current until w.ctx ends.
func (w *writer) refreshCells() {
	for {
		select {
		case <-w.refreshRequests:
		case <-time.After(maxRefreshInterval):
		case <-w.ctx.Done():
			return
		}
		_ = w.rows.RefreshCells(w.ctx) // Outdated cells only cost further commands.
		time.Sleep(minRefreshInterval)
	}
}

// countCells returns the number of cells from the first row of run, which is not empty, to the last.
func (w *writer) countCells(run []byte) int {
	rows := cutlinev1.NewRowReader(run)
	rows.ReadRow()
	firstIndex, _ := w.rows.FindCell(rows.Row.Key)
	lastKey := rows.Row.Key
	for rows.ReadRow() {
		lastKey = rows.Row.Key
	}
	lastIndex, _ := w.rows.FindCell(lastKey)
	return lastIndex - firstIndex + 1
}

// writeRun starts writing run, which holds valid encoded rows in ascending key order and
// must not change afterwards. It returns once the last batch has started.
func (w *writer) writeRun(run []byte) error {
	for len(run) > 0 {
		next := w.takeBatch(run)
		if err := w.startBatch(next); err != nil {
			return err
		}
		run = run[len(next.encoded):]
	}
	return nil
}

// takeBatch returns the leading rows of run that fit one batch and one cell.
func (w *writer) takeBatch(run []byte) *batch {
	rows := cutlinev1.NewRowReader(run)
	rows.ReadRow()
	_, cellEnd := w.rows.FindCell(rows.Row.Key)
	maxRowCount := int64(cutlinev1.MaxRowBatchRows)
	if w.rowsPerSecond > 0 {
		maxRowCount = min(maxRowCount, w.rowsPerSecond/100+1)
	}
	return w.groups.alignBatch(cutBatch(run, cellEnd, maxRowCount), run)
}

func (w *writer) startBatch(started *batch) error {
	if w.rowsPerSecond > 0 {
		w.waitForRate(started.rowCount)
	}
	limitBytes := min(max(w.rows.CountLeaders()*pendingBytesPerLeader, minPendingBytes), maxPendingBytes)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.err == nil && (w.pendingBytes >= limitBytes || len(w.pending) == maxPendingBatches) {
		w.changed.Wait()
	}
	if w.err != nil {
		return w.err
	}
	if len(w.pending) == 0 {
		w.watchdog.Reset(w.store.GetTimeout())
	}
	var overlapping []*batch
	for _, earlier := range w.pending {
		if started.overlapsBatch(earlier) {
			overlapping = append(overlapping, earlier)
		}
	}
	w.pending, w.pendingBytes = append(w.pending, started), w.pendingBytes+len(started.encoded)
	go func() {
		hasEffect, err := false, w.waitForSharedKeys(started, overlapping)
		if err == nil {
			hasEffect, err = w.sendBatch(started)
		}
		w.finishBatch(started, hasEffect, err)
	}()
	return nil
}

// waitForSharedKeys waits for each of earlier that shares a key with next. It returns the
// failure of any batch, because a failed one may still take effect.
func (w *writer) waitForSharedKeys(next *batch, earlier []*batch) error {
	for _, other := range slices.Backward(earlier) {
		select {
		case <-other.ended:
		default:
			if next.sharesKey(other) {
				<-other.ended
			}
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.err
}

// waitForRate delays a batch of rowCount rows. A stall earns at most 100 ms of credit.
func (w *writer) waitForRate(rowCount int64) {
	w.mutex.Lock()
	if earliest := time.Now().Add(-100 * time.Millisecond); w.nextSendAt.Before(earliest) {
		w.nextSendAt = earliest
	}
	sendAt := w.nextSendAt
	w.nextSendAt = sendAt.Add(time.Duration(rowCount) * time.Second / time.Duration(w.rowsPerSecond))
	w.mutex.Unlock()
	select {
	case <-time.After(time.Until(sendAt)):
	case <-w.ctx.Done():
	}
}

// sendBatch writes sent, in several commands if a cell has split.
func (w *writer) sendBatch(sent *batch) (hasEffect bool, err error) {
	for remaining := sent.encoded; len(remaining) > 0; {
		var result client.RowBatchResult
		remaining, result, err = w.sendCommand(remaining)
		if err != nil {
			return hasEffect || errors.Is(err, client.ErrOutcomeUnknown), err
		}
		hasEffect = hasEffect || result.StoredCount > 0
		rowCount := sent.rowCount
		if len(result.NextKey) == 0 && len(remaining) == len(sent.encoded) {
			remaining = nil
		} else {
			remaining, rowCount = skipRowsBelow(remaining, string(result.NextKey))
			w.requestRefresh()
		}
		w.finishedCount.Add(rowCount)
		w.skippedCount.Add(rowCount - int64(result.StoredCount))
	}
	return hasEffect, nil
}

// sendCommand writes the leading rows of encoded that lie in one cell. A request that ends as overloaded
// had no effect, so a new one follows, until the watchdog finds that no batch makes progress.
// It returns the rows of the last request, which w.filterRows has selected.
func (w *writer) sendCommand(encoded []byte) ([]byte, client.RowBatchResult, error) {
	for {
		if w.filterRows != nil {
			encoded = w.filterRows(encoded)
		}
		if len(encoded) == 0 {
			return nil, client.RowBatchResult{}, nil
		}
		result, err := w.rows.WriteRowBatch(w.ctx, encoded, w.options...)
		if cutlinev1.FindError(err).GetCode() != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
			return encoded, result, err
		}
		select {
		case <-time.After(overloadDelay):
		case <-w.ctx.Done():
			return encoded, result, err
		}
	}
}

// skipRowsBelow removes the rows of run whose keys are below end, or all if end is empty.
func skipRowsBelow(run []byte, end string) (remaining []byte, skippedCount int64) {
	for rows := cutlinev1.NewRowReader(run); rows.ReadRow() && (end == "" || string(rows.Row.Key) < end); skippedCount++ {
		run = rows.GetRemainder()
	}
	return run, skippedCount
}

func (w *writer) requestRefresh() {
	select {
	case w.refreshRequests <- struct{}{}:
	default:
	}
}

func (w *writer) finishBatch(finished *batch, hasEffect bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pending = slices.DeleteFunc(w.pending, func(other *batch) bool { return other == finished })
	w.pendingBytes -= len(finished.encoded)
	w.hasEffect = w.hasEffect || hasEffect
	if errors.Is(w.err, errNoProgress) && err != nil && !errors.Is(err, errNoProgress) {
		detail := cutlinev1.FindError(err)
		w.err = newError(detail.GetCode(), "no progress for %v: %s", w.store.GetTimeout(), detail.GetMessage())
	}
	w.err = cmp.Or(w.err, err)
	if len(w.pending) == 0 {
		w.watchdog.Stop()
	} else if err == nil {
		w.watchdog.Reset(w.store.GetTimeout())
	}
	close(finished.ended)
	w.changed.Broadcast()
}
