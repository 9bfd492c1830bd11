package recorder

import (
	"context"
	"fmt"
	"strings"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/checker"
)

// transferState is shared by the clients of transactions across cells.
type transferState struct {
	// cells is constant after Start. The first declaredCount of them are declared.
	cells         []*cellKeys
	declaredCount int
	ledger        *checker.Ledger
}

// selectTransferCells returns count cells that are evenly spread over the keys. A small cluster repeats some.
func selectTransferCells(cells []*cellKeys, count int) (selected []*cellKeys) {
	for index := range count {
		selected = append(selected, cells[index*len(cells)/count])
	}
	return selected
}

// runTransferStep declares a prefix, sends one request on the current ledger, or reads all its accounts from history.
func (w *worker) runTransferStep(ctx context.Context) checker.Outcome {
	state := &w.transfers
	w.mutex.Lock()
	if index := state.declaredCount; index < len(state.cells) {
		w.mutex.Unlock()
		return w.declareCrossCell(ctx, index)
	}
	if state.ledger.IsExhausted() {
		var prefixes []string
		for index, cell := range state.cells {
			prefixes = append(prefixes, fmt.Sprintf("%sledger-%d-%d-", cell.group.prefix, len(w.history.Ledgers), index))
		}
		state.ledger = w.history.AddLedger(prefixes)
	}
	ledger := state.ledger
	if revision := ledger.GetLastRevision(); revision != 0 && w.random.IntN(20) == 0 {
		w.mutex.Unlock()
		return w.readLedger(ctx, ledger.Accounts, revision)
	}
	request := ledger.NewRequest(w.random, w.newValue)
	w.mutex.Unlock()

	operation := w.executeRequest(request, w.chooseTimeout())

	w.mutex.Lock()
	defer w.mutex.Unlock()
	ledger.FinishRequest(operation)
	if operation.Outcome == checker.OutcomeOK && request.Type.IsWrite() {
		w.highestRevision = max(w.highestRevision, operation.Revision)
	}
	return operation.Outcome
}

// declareCrossCell declares a prefix that the keys of all runs share, because a declaration cannot be withdrawn.
func (w *worker) declareCrossCell(ctx context.Context, index int) checker.Outcome {
	start, _, _ := strings.Cut(w.transfers.cells[index].prefix, tagPrefix)
	_, err := w.client.SetRule(ctx, start+tagPrefix, client.RuleSettings{CrossCell: true})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		w.transfers.declaredCount = max(w.transfers.declaredCount, index+1)
	}
	return checker.ClassifyError(err)
}

// readLedger reads accounts at one snapshot, or in one feed. revision is that of a recent transfer.
func (w *worker) readLedger(ctx context.Context, accounts []checker.ByteString, revision int64) checker.Outcome {
	requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	target := snapshotTarget{asOf: revision - w.random.Int64N(2)}
	if w.random.IntN(3) != 0 {
		cut := w.getLatestCut(requestCtx)
		if cut.Outcome != checker.OutcomeOK {
			return cut.Outcome
		}
		target = snapshotTarget{cut: cut.Number}
	}
	if w.random.IntN(16) == 0 {
		feed := &checker.Feed{Client: w.name, Start: accounts[0], End: accounts[len(accounts)-1] + "\x00"}
		if target.cut != 0 {
			feed.Kind, feed.FromCut = checker.FeedChanges, target.cut
			return w.recordFeed(ctx, feed, w.readChanges)
		}
		feed.Kind, feed.FromRevision = checker.FeedWatch, &target.asOf
		return w.recordFeed(ctx, feed, w.readWatch)
	}
	for _, account := range accounts {
		if read := w.getAtSnapshot(requestCtx, target, string(account), ""); read.Outcome != checker.OutcomeOK {
			return read.Outcome
		}
	}
	return checker.OutcomeOK
}
