package recorder

import (
	"context"
	"errors"
	"slices"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/checker"
)

// maxTxnCellCount bounds the rules that a run creates.
const maxTxnCellCount = 12

// txnCell is a cell in which the run uses transactions.
type txnCell struct {
	*cellKeys
	// isRequested is set once a rule may exist, and isDeclared once transactions can start.
	isRequested, isDeclared bool
}

// txnState tracks the transactions on a keyGroup.
type txnState struct {
	openCount    int
	lastRevision int64
}

// selectTxnCells returns cells that are evenly spread over the keys.
func selectTxnCells(cells []*cellKeys) (selected []*txnCell) {
	for index := 0; index < len(cells); index += (len(cells)-1)/maxTxnCellCount + 1 {
		selected = append(selected, &txnCell{cellKeys: cells[index]})
	}
	return selected
}

// runTxnStep declares the key groups of a cell, or sends one request on such a group.
func (w *worker) runTxnStep(ctx context.Context) checker.Outcome {
	cell := chooseElement(w.random, w.txnCells)
	if local := slices.DeleteFunc(slices.Clone(w.txnCells), func(cell *txnCell) bool { return cell.region != w.region }); len(local) > 0 && w.random.IntN(20) != 0 {
		cell = chooseElement(w.random, local)
	}
	w.mutex.Lock()
	if cell.isRequested = true; !cell.isDeclared {
		w.mutex.Unlock()
		return w.declareKeyGroups(ctx, cell)
	}
	if cell.group.operationCount >= maxGroupOperationCount || cell.group.txn.openCount >= maxOpenCount {
		cell.replaceGroup()
	}
	group := cell.group
	group.operationCount++
	group.txn.openCount++
	request := checker.NewTxnWorkloadRequest(w.random, group.prefix, group.txn.lastRevision, w.newValue)
	w.mutex.Unlock()

	operation := w.executeRequest(request, w.chooseTimeout())

	w.mutex.Lock()
	defer w.mutex.Unlock()
	if operation.Outcome != checker.OutcomeUnknown || !request.Type.IsWrite() {
		group.txn.openCount--
	}
	if operation.Outcome == checker.OutcomeOK && request.Type.IsWrite() {
		group.txn.lastRevision, w.highestRevision = operation.Revision, max(w.highestRevision, operation.Revision)
	}
	return operation.Outcome
}

func (w *worker) declareKeyGroups(ctx context.Context, cell *txnCell) checker.Outcome {
	_, err := w.client.SetRule(ctx, cell.prefix, client.RuleSettings{GroupDepth: new(checker.GetTxnGroupDepth(cell.prefix))})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The declaration is invalid if a rule of the cluster already puts the keys in larger groups.
	cell.isDeclared = cell.isDeclared || err == nil || errors.Is(err, client.ErrInvalid)
	return checker.ClassifyError(err)
}

// deleteRules removes the declarations of the run.
func (w *worker) deleteRules(ctx context.Context) {
	_ = w.runForCells(func(_ int, keys *cellKeys) error {
		if !slices.ContainsFunc(w.txnCells, func(cell *txnCell) bool { return cell.cellKeys == keys && cell.isRequested }) {
			return nil
		}
		// A rule that remains affects only the keys of the run.
		return w.client.DeleteRule(ctx, keys.prefix)
	})
}
