package recorder

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/checker"
)

// Each cell has one current group of keys. Replacing it at these limits bounds the
// search for a linearization and the size of a scan, whatever the length of the run.
const (
	registerCount          = 4
	counterCount           = 2
	maxGroupOperationCount = 400
	// maxOpenCount bounds, per key, the requests in flight plus the writes with an
	// unknown outcome.
	maxOpenCount = 7
)

// cellKeys holds the keys of the run in the range that one cell had at the start.
type cellKeys struct {
	region string
	prefix string
	// next is the following cell in key order, or nil.
	next  *cellKeys
	group *keyGroup
	// unlisted is the part of the keys that the final listing has not covered yet.
	unlisted client.Range
}

type keyGroup struct {
	cell           *cellKeys
	number         int
	prefix         string
	keys           [registerCount + counterCount]keyState
	operationCount int
	hasWindowRule  bool
	txn            txnState
	// lastWrite is the newest acknowledged write, or nil.
	lastWrite *checker.Operation
}

type keyState struct {
	key       string
	openCount int
	// revision and counter are from the last response, and may be outdated.
	revision int64
	counter  int64
}

func buildCellKeys(status *cutlinev1.Status, tag string) []*cellKeys {
	var cells []*cellKeys
	for _, cell := range status.Cells {
		if prefix, isFound := findPrefix(client.Between(string(cell.Start), string(cell.End)), tag); isFound {
			keys := &cellKeys{region: cell.Region, prefix: prefix, unlisted: client.Prefix(prefix)}
			keys.replaceGroup()
			cells = append(cells, keys)
		}
	}
	slices.SortFunc(cells, func(a, b *cellKeys) int { return strings.Compare(a.prefix, b.prefix) })
	for index := 1; index < len(cells); index++ {
		cells[index-1].next = cells[index]
	}
	return cells
}

// findPrefix returns a prefix that contains tag, and whose keys all lie in keys.
// There is none if keys is finite, or starts among the records of leases.
func findPrefix(keys client.Range, tag string) (string, bool) {
	if strings.HasPrefix(keys.Start, cutlinev1.LeaseKeyPrefix) {
		return "", false
	}
	separators := []string{"", "!"}
	for length := 1; length <= len(keys.End); length++ {
		separators = append(separators, strings.Repeat("\x00", length))
	}
	for _, separator := range separators {
		if prefix := keys.Start + separator + tag + "/"; keys.Contains(prefix) && !strings.HasPrefix(keys.End, prefix) {
			return prefix, true
		}
	}
	return "", false
}

func (c *cellKeys) formatGroupPrefix(number int) string {
	return fmt.Sprintf("%s%07d/", c.prefix, number)
}

func (c *cellKeys) replaceGroup() {
	group := &keyGroup{cell: c}
	if c.group != nil {
		group.number = c.group.number + 1
	}
	group.prefix = c.formatGroupPrefix(group.number)
	for index := range group.keys {
		group.keys[index].key = group.prefix + strconv.Itoa(index)
	}
	c.group = group
}

// runKeyStep sends one linearizable request.
func (w *worker) runKeyStep(context.Context) checker.Outcome {
	return w.sendKeyRequest(w.chooseCell()).Outcome
}

func (w *worker) sendKeyRequest(cell *cellKeys) *checker.Operation {
	keyIndex := w.random.IntN(registerCount + counterCount)
	w.mutex.Lock()
	if cell.group.operationCount >= maxGroupOperationCount || cell.group.keys[keyIndex].openCount >= maxOpenCount {
		cell.replaceGroup()
	}
	group := cell.group
	state := &group.keys[keyIndex]
	group.operationCount++
	state.openCount++
	request := w.buildRequest(group, keyIndex)
	w.mutex.Unlock()

	operation := w.executeRequest(request, w.chooseTimeout())

	w.mutex.Lock()
	defer w.mutex.Unlock()
	if operation.Outcome != checker.OutcomeUnknown || !request.Type.IsWrite() {
		state.openCount--
	}
	if operation.Outcome == checker.OutcomeOK {
		state.updateFromResponse(operation)
		if request.Type.IsWrite() {
			group.lastWrite = operation
			w.highestRevision = max(w.highestRevision, operation.Revision)
		}
	}
	return operation
}

// chooseTimeout sometimes returns a timeout that ends while the request is in flight, which
// tests that the client and the server tell refusals from unknown outcomes.
func (w *worker) chooseTimeout() time.Duration {
	if w.random.IntN(100) == 0 {
		return time.Duration(1+w.random.IntN(20)) * time.Millisecond
	}
	return requestTimeout
}

func (s *keyState) updateFromResponse(operation *checker.Operation) {
	switch {
	case operation.Kind == checker.KindPut, operation.Kind == checker.KindIncrement:
		s.revision, s.counter = operation.Revision, operation.Counter
	case operation.Kind == checker.KindGet && len(operation.Rows) > 0:
		s.revision = operation.Rows[0].Revision
	case operation.Kind != checker.KindList:
		s.revision, s.counter = 0, 0
	}
}

// buildRequest requires the mutex.
func (w *worker) buildRequest(group *keyGroup, keyIndex int) *cutlinev1.Operation {
	state := &group.keys[keyIndex]
	request := &cutlinev1.Operation{Key: []byte(state.key)}
	switch percentile := w.random.IntN(100); {
	case percentile < 30:
		request.Type = cutlinev1.OperationType_OPERATION_TYPE_GET
		return request
	case percentile < 35:
		keys := client.Prefix(group.prefix)
		return &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: []byte(keys.Start), End: []byte(keys.End),
			Limit: uint32(w.random.IntN(len(group.keys) + 1)),
		}
	case percentile < 45:
		request.Type = cutlinev1.OperationType_OPERATION_TYPE_DELETE
		if state.revision != 0 && w.random.IntN(2) == 0 {
			request.IfRevision = new(state.revision)
		}
	case keyIndex >= registerCount:
		// Random deltas make each sum identify the increments that it includes.
		request.Type, request.Delta = cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, w.random.Int64N(1<<41)-1<<40
		if w.random.IntN(4) == 0 {
			request.Min, request.Max = new(state.counter-1<<39), new(state.counter+1<<39)
		}
	default:
		request.Type, request.Value = cutlinev1.OperationType_OPERATION_TYPE_PUT, w.newValue()
		if percentile < 65 {
			request.IfRevision = new(state.revision)
		} else if percentile < 70 {
			request.IfRevision = new(int64(0))
		}
	}
	switch percentile := w.random.IntN(100); {
	case percentile == 0 && w.highestRevision != 0:
		// Slightly ahead of the cell's clock, so that a cell that ignores after_revision
		// is caught even if all nodes share one clock.
		request.AfterRevision = min(w.highestRevision, int64(w.getTimestamp())/1000) + 5000
	case percentile < 50:
		request.AfterRevision = w.highestRevision
	}
	return request
}

// executeRequest sends request, waits for its result and records both.
func (w *worker) executeRequest(request *cutlinev1.Operation, timeout time.Duration) *checker.Operation {
	seenRevision := w.client.GetHighestRevision()
	w.mutex.Lock()
	previousCount := len(w.history.Operations)
	operation := w.history.BeginOperation(w.name, request, w.getTimestamp())
	w.recordCount += len(w.history.Operations) - previousCount
	if request.Type.IsWrite() {
		// The client library promises to add this bound.
		operation.AfterRevision = max(operation.AfterRevision, seenRevision)
	}
	w.mutex.Unlock()
	result := w.submitRequest(request, timeout)
	returnedAt := w.getTimestamp()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	operation.Finish(result, returnedAt)
	w.recordCount += len(operation.Rows)
	return operation
}

func (w *worker) submitRequest(request *cutlinev1.Operation, timeout time.Duration) *cutlinev1.Result {
	results := make(chan *cutlinev1.Result, 1)
	w.client.Submit(request, timeout, func(result *cutlinev1.Result) { results <- result })
	return <-results
}
