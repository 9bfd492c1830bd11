package recorder

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/checker"
)

// runBoundedStep sends one get or list with bounds. Half of them choose among the cells of all regions, so that they
// reach the mirrors of the cluster. Some follow a write of the same client.
func (w *worker) runBoundedStep(context.Context) checker.Outcome {
	cell := w.chooseCell()
	if w.random.IntN(2) == 0 {
		cell = chooseElement(w.random, w.cells)
	}
	var own *checker.Operation
	if w.random.IntN(4) == 0 {
		own = w.sendKeyRequest(cell)
	}
	request := w.buildBoundedRead(cell)
	var ownRevision int64
	if own != nil && own.Outcome == checker.OutcomeOK && own.Kind != checker.KindGet && own.Kind != checker.KindList {
		ownRevision = own.Revision
		request = &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(own.Key), MaxStalenessMs: 60_000,
		}
	}
	calledAt := w.getTimestamp()
	result := w.submitRequest(request, requestTimeout)
	returnedAt := w.getTimestamp()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	read := w.history.RecordBoundedRead(w.name, request, result, calledAt, returnedAt)
	read.Bounds.MinRevision = max(read.Bounds.MinRevision, ownRevision)
	w.recordCount += 1 + len(read.Rows)
	return read.Outcome
}

func (w *worker) buildBoundedRead(cell *cellKeys) *cutlinev1.Operation {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	group := cell.group
	request := &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(chooseElement(w.random, group.keys[:]).key),
		MaxStalenessMs: chooseElement(w.random, []uint32{20, 500, 2000}),
	}
	switch percentile := w.random.IntN(100); {
	case percentile < 20:
		keys := client.Prefix(group.prefix)
		request.Type = cutlinev1.OperationType_OPERATION_TYPE_LIST
		request.Key = []byte(keys.Start)
		request.End = []byte(keys.End)
	case percentile < 40 && group.lastWrite != nil:
		request.Key = []byte(group.lastWrite.Key)
		request.MinRevision = group.lastWrite.Revision
		request.MaxStalenessMs *= w.random.Uint32N(2)
	}
	return request
}
