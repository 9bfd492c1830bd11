package checker

import (
	"fmt"
	"math/rand/v2"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A write of rows is recorded as an operation of KindWriteRows, followed by one put for each
// row, as the parts of a transaction are. The rows from next_key on are refused.
//
// The result of a write that keeps existing keys only counts the stored rows. The checker
// therefore supports it if no other request writes the key of a row other than the first.

// maxUniqueRowCount bounds the rows of NewRowsWorkloadRequest that only it writes.
const maxUniqueRowCount = 2

// RowsResult is the successful result of a write of rows.
type RowsResult struct {
	Revision    int64      `json:"revision"`
	StoredCount int64      `json:"stored_count"`
	NextKey     ByteString `json:"next_key,omitempty"`
}

// NewRowsWorkloadRequest returns a random write of some of sharedKeys, which other requests
// may write too, and of new keys that start with uniquePrefix. sharedKeys must be ascending, and the
// first below uniquePrefix. No source revision exceeds afterRevision. Each call of newValue must
// return another value.
func NewRowsWorkloadRequest(random *rand.Rand, sharedKeys []string, uniquePrefix string, afterRevision int64, newValue func() []byte) *cutlinev1.Operation {
	request := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, AfterRevision: afterRevision}
	first := random.IntN(len(sharedKeys))
	for first > 0 && sharedKeys[first] >= uniquePrefix {
		first--
	}
	keys := []string{sharedKeys[first]}
	if random.IntN(3) == 0 {
		request.IfRevision = new(int64)
	} else {
		keys = append(keys, slices.DeleteFunc(slices.Clone(sharedKeys[first+1:]), func(string) bool { return random.IntN(3) == 0 })...)
	}
	if request.IfRevision != nil || random.IntN(4) == 0 {
		for range 1 + random.IntN(maxUniqueRowCount) {
			keys = append(keys, uniquePrefix+string(newValue()))
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		request.Value = cutlinev1.AppendBatchRow(request.Value, []byte(key), newValue(), random.Int64N(2)*random.Int64N(afterRevision+1))
	}
	request.Key = []byte(keys[0])
	return request
}

// AddRowsMinimumCounts also requires count successful writes of rows of each kind, and
// count successful repetitions.
func AddRowsMinimumCounts(minimumCounts map[string]int, count int) map[string]int {
	minimumCounts["write_rows/ok"], minimumCounts["conditional_write_rows/ok"], minimumCounts["repeated_write_rows/ok"] = count, count, count
	return minimumCounts
}

// beginRows completes the record of request, whose type is WRITE_ROWS.
func (h *History) beginRows(parent *Operation, request *cutlinev1.Operation) {
	parent.Value = ""
	rows := cutlinev1.NewRowReader(request.Value)
	for rows.ReadRow() {
		parent.parts = append(parent.parts, &Operation{
			Client: parent.Client, Kind: KindPut, Key: ByteString(rows.Row.Key), Value: ByteString(rows.Row.Value), SourceRevision: rows.Row.SourceRevision,
			AfterRevision: parent.AfterRevision, Call: parent.Call, Return: parent.Return, Outcome: OutcomeUnknown, Txn: len(h.Operations), IsRow: true,
		})
	}
	if rows.Err() != nil || len(parent.parts) == 0 {
		panic(fmt.Sprintf("the checker does not support the write of %d rows %q: %v", len(parent.parts), request.Value, rows.Err()))
	}
	parent.parts[0].IfRevision = clonePointer(request.IfRevision)
	h.Operations = append(h.Operations, parent.parts...)
}

// finishRows derives the outcomes of the rows from that of o.
func (o *Operation) finishRows() {
	ownedCount := len(o.parts)
	if index := slices.IndexFunc(o.parts, func(part *Operation) bool { return part.Key == o.End }); index >= 0 {
		ownedCount = index
	}
	for index, part := range o.parts {
		part.Return, part.Outcome, part.Revision, part.AfterRevision = o.Return, o.Outcome, o.Revision, o.AfterRevision
		switch {
		case o.Outcome != OutcomeOK:
		case index >= ownedCount:
			part.Outcome = OutcomeRefused
		case part.IfRevision != nil && o.Counter < int64(ownedCount):
			part.Outcome = OutcomeConditionFailed
		}
	}
	o.parts = nil
}

// RecordRepetition records the result of sending the acknowledged write of rows o again, with
// its request ID and its deadline. A failure says nothing about the result.
func (o *Operation) RecordRepetition(result *cutlinev1.Result) {
	if result.Error != nil {
		o.IsRepeated = o.IsRepeated || ClassifyError(result.Error) == OutcomeUnknown
	} else {
		o.IsRepeated = o.IsRepeated || result.Revision != o.Revision
		o.Repetitions = append(o.Repetitions, RowsResult{result.Revision, result.Counter, ByteString(result.NextKey)})
	}
}

// checkRowResults checks that the result of each write of rows describes its rows, and that each
// repetition got the same. The checks of single keys relate the rows to the reads.
func (v *verifier) checkRowResults() {
	operations := v.history.Operations
	for index, write := range operations {
		if write.Kind != KindWriteRows || write.Outcome != OutcomeOK {
			continue
		}
		var storedCount int64
		var nextKey ByteString
		for _, row := range operations[index+1:] {
			if !row.IsRow {
				break
			}
			// A batch that spans a later split can be in the lost interval of only one part.
			if row.Outcome == OutcomeOK || row.lostRevision != 0 {
				storedCount++
			} else if row.Outcome == OutcomeRefused && nextKey == "" {
				nextKey = row.Key
			}
		}
		if v.report.countCheck(PromiseAtomic, storedCount != write.Counter || nextKey != write.End || nextKey == write.Key) {
			v.report.addViolation(PromiseAtomic, "the count or the next key does not fit the rows of %s", formatEvent(write))
		}
		for _, repetition := range write.Repetitions {
			if v.report.countCheck(PromiseAtMostOnce, repetition != RowsResult{write.Revision, write.Counter, write.End}) {
				v.report.addViolation(PromiseAtMostOnce, "a repetition got another result than %s", formatEvent(write))
			}
		}
	}
}

// listImpliedParts returns the writes that take effect whenever write does, in key order. A
// write of rows with an unknown outcome can have stored any leading part of its rows.
func (a *atomicityChecker) listImpliedParts(write *Operation) []*Operation {
	parts := a.parts[write.Txn]
	if !write.IsRow || write.Outcome != OutcomeUnknown {
		return parts
	}
	if parts = parts[:slices.Index(parts, write)+1]; parts[0] != write && parts[0].IfRevision != nil {
		return parts[1:]
	}
	return parts
}
