package recorder

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	// rowsLifetime is the distance of the deadline of a write of rows, and so bounds the age of
	// its repetitions.
	rowsLifetime = 10 * time.Second
	// maxRepeatableCount bounds the acknowledged writes of rows that a worker remembers.
	maxRepeatableCount = 64
)

// rowWrite is an acknowledged write of rows.
type rowWrite struct {
	request   *cutlinev1.Operation
	operation *checker.Operation
}

// runRowsStep writes a batch of rows, as restore and import do, or repeats an earlier one as if
// its response had been lost. Meanwhile its cell may have split or changed its leader.
func (w *worker) runRowsStep(context.Context) checker.Outcome {
	if len(w.repeatableWrites) > 0 && w.random.IntN(4) == 0 {
		return w.repeatRowWrite(chooseElement(w.random, w.repeatableWrites))
	}
	cell := w.chooseCell()
	w.mutex.Lock()
	states := cell.reserveRegisters()
	// The new keys lie in the next group, at whose start the cell may split.
	uniquePrefix := cell.formatGroupPrefix(cell.group.number+1) + "row-"
	if cell.next != nil && w.random.IntN(4) == 0 {
		states = append(states, cell.next.reserveRegisters()...)
	}
	afterRevision := w.highestRevision
	w.mutex.Unlock()
	var keys []string
	for _, state := range states {
		keys = append(keys, state.key)
	}
	request := checker.NewRowsWorkloadRequest(w.random, keys, uniquePrefix, afterRevision, w.newValue)
	if last := w.lastRowWrite; last != nil {
		// The last revision relates this process's clock to cluster time.
		request.RequestId = []byte(cryptorand.Text()[:cutlinev1.RequestIDBytes])
		request.Deadline = last.Revision + (time.Duration(w.getTimestamp()-last.Return) + rowsLifetime).Microseconds()
	}

	operation := w.executeRequest(request, w.chooseTimeout())

	w.mutex.Lock()
	defer w.mutex.Unlock()
	if operation.Outcome == checker.OutcomeUnknown {
		return operation.Outcome
	}
	for _, state := range states {
		state.openCount--
	}
	if operation.Outcome == checker.OutcomeOK {
		w.lastRowWrite, w.highestRevision = operation, max(w.highestRevision, operation.Revision)
		w.rememberRowWrite(rowWrite{request, operation})
	}
	return operation.Outcome
}

// reserveRegisters counts a request on each register of the current group. It requires the mutex.
func (c *cellKeys) reserveRegisters() (states []*keyState) {
	for index := range registerCount {
		if c.group.operationCount >= maxGroupOperationCount || c.group.keys[index].openCount >= maxOpenCount {
			c.replaceGroup()
		}
	}
	c.group.operationCount++
	for index := range registerCount {
		c.group.keys[index].openCount++
		states = append(states, &c.group.keys[index])
	}
	return states
}

// rememberRowWrite replaces a random element, so that some writes are repeated long after.
func (w *worker) rememberRowWrite(write rowWrite) {
	switch {
	case write.request.Deadline == 0:
	case len(w.repeatableWrites) < maxRepeatableCount:
		w.repeatableWrites = append(w.repeatableWrites, write)
	default:
		w.repeatableWrites[w.random.IntN(maxRepeatableCount)] = write
	}
}

func (w *worker) repeatRowWrite(write rowWrite) checker.Outcome {
	// After its deadline the outcome of a repetition is unknown, and the client would retry until its timeout.
	if time.Duration(w.getTimestamp()-write.operation.Call) > rowsLifetime-requestTimeout {
		return checker.OutcomeOK
	}
	result := w.submitRequest(write.request, requestTimeout)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.recordCount++
	write.operation.RecordRepetition(result)
	if result.Error != nil {
		return checker.ClassifyError(result.Error)
	}
	return checker.OutcomeOK
}

// newValue returns a value that is unique in the history.
func (w *worker) newValue() []byte {
	w.valueCount++
	return fmt.Appendf(nil, "v%d.%d", w.index, w.valueCount)
}
