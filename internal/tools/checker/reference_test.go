package checker

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// referenceStore is a correct single-cell store that records a History. Tests
// inject a violation by editing the recorded events or the stored versions.
type referenceStore struct {
	history  History
	now      Timestamp
	revision int64
	cutCount uint64
	versions map[string][]*cutlinev1.Row // a tombstone has Version 0
}

func newReferenceStore() *referenceStore {
	return &referenceStore{
		history: History{Retention: time.Minute}, now: Timestamp(time.Hour),
		revision: time.Hour.Microseconds(), versions: map[string][]*cutlinev1.Row{},
	}
}

func (s *referenceStore) advanceClock() Timestamp {
	s.now += Timestamp(10 * time.Microsecond)
	return s.now
}

func (s *referenceStore) findRow(key string, position int64) *cutlinev1.Row {
	for _, row := range slices.Backward(s.versions[key]) {
		if row.Revision <= position {
			if row.Version == 0 {
				return nil
			}
			return row
		}
	}
	return nil
}

func (s *referenceStore) listRows(position int64) []*cutlinev1.Row {
	var rows []*cutlinev1.Row
	for _, key := range slices.Sorted(maps.Keys(s.versions)) {
		if row := s.findRow(key, position); row != nil {
			rows = append(rows, row)
		}
	}
	return rows
}

func (s *referenceStore) applyRequest(request *cutlinev1.Operation) *cutlinev1.Result {
	row := s.findRow(string(request.Key), s.revision)
	newFailure := func(code cutlinev1.ErrorCode) *cutlinev1.Result {
		return &cutlinev1.Result{Error: &cutlinev1.Error{Code: code, Revision: s.revision}}
	}
	counter, _ := strconv.ParseInt(string(row.GetValue()), 10, 64)
	counter += request.Delta
	switch {
	case request.Type == cutlinev1.OperationType_OPERATION_TYPE_GET:
		return &cutlinev1.Result{Row: row, Revision: s.revision}
	case request.Type == cutlinev1.OperationType_OPERATION_TYPE_LIST:
		return &cutlinev1.Result{Rows: s.listRows(s.revision), Revision: s.revision}
	case request.Type == cutlinev1.OperationType_OPERATION_TYPE_DELETE && row == nil:
		return newFailure(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND)
	case request.IfRevision != nil && *request.IfRevision != row.GetRevision(), request.Max != nil && counter > *request.Max:
		return newFailure(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED)
	}
	s.revision = max(s.revision+1, int64(s.now)/1000, request.AfterRevision+1)
	next := &cutlinev1.Row{Key: request.Key, Value: request.Value, Revision: s.revision, CreateRevision: s.revision, Version: 1}
	if row != nil {
		next.CreateRevision, next.Version = row.CreateRevision, row.Version+1
	}
	switch request.Type {
	case cutlinev1.OperationType_OPERATION_TYPE_DELETE:
		next.Version = 0
	case cutlinev1.OperationType_OPERATION_TYPE_INCREMENT:
		next.Value = strconv.AppendInt(nil, counter, 10)
	}
	s.versions[string(request.Key)] = append(s.versions[string(request.Key)], next)
	return &cutlinev1.Result{Revision: s.revision, Counter: counter}
}

func (s *referenceStore) executeRequest(request *cutlinev1.Operation) *Operation {
	operation := s.history.BeginOperation("client", request, s.advanceClock())
	operation.Finish(s.applyRequest(request), s.advanceClock())
	return operation
}

func newPut(key, value string) *cutlinev1.Operation {
	return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key), Value: []byte(value)}
}

func newRequest(operationType cutlinev1.OperationType, key string) *cutlinev1.Operation {
	return &cutlinev1.Operation{Type: operationType, Key: []byte(key)}
}

func newIncrement(key string, delta int64) *cutlinev1.Operation {
	return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: []byte(key), Delta: delta}
}

func (s *referenceStore) putKey(key, value string) *Operation {
	return s.executeRequest(newPut(key, value))
}

func (s *referenceStore) getKey(key string) *Operation {
	return s.executeRequest(newRequest(cutlinev1.OperationType_OPERATION_TYPE_GET, key))
}

func (s *referenceStore) deleteKey(key string) *Operation {
	return s.executeRequest(newRequest(cutlinev1.OperationType_OPERATION_TYPE_DELETE, key))
}

func (s *referenceStore) listKeys() *Operation {
	return s.executeRequest(newRequest(cutlinev1.OperationType_OPERATION_TYPE_LIST, ""))
}

func (s *referenceStore) sealCut() *CutObservation {
	s.cutCount++
	return s.history.RecordCut("client", &cutlinev1.Cut{
		Number: s.cutCount, Watermark: s.revision, SealedAt: s.revision,
		Ranges: []*cutlinev1.RangePosition{{End: []byte("m"), Position: s.revision}, {Start: []byte("m"), Position: s.revision}},
	}, s.advanceClock())
}

// scanSnapshot reads every key at cut, or, if cut is 0, as of position.
func (s *referenceStore) scanSnapshot(cut uint64, position int64) *SnapshotRead {
	read := &SnapshotRead{Cut: cut, Call: s.advanceClock(), Return: s.advanceClock(), Outcome: OutcomeOK}
	read.Rows = ConvertRows(s.listRows(position)...)
	if cut == 0 {
		read.AsOf = position
	}
	s.history.SnapshotReads = append(s.history.SnapshotReads, read)
	return read
}

func (s *referenceStore) scanCut(cut *CutObservation) *SnapshotRead {
	return s.scanSnapshot(cut.Number, cut.Watermark)
}

// finishAndVerify adds the final reads and the final cut.
func (s *referenceStore) finishAndVerify(options Options) *Report {
	s.listKeys()
	s.sealCut()
	return Verify(&s.history, options)
}

// runRandomWorkload interleaves the calls, effects and returns of 8 clients. One
// request in 10 is not answered, and half of those take effect, possibly much later.
func (s *referenceStore) runRandomWorkload(random *rand.Rand, stepCount int) {
	var pending []func()
	var cuts []*CutObservation
	for index := 0; index < stepCount || len(pending) > 0; index++ {
		if len(pending) > 0 && (len(pending) >= 8 || index >= stepCount || random.IntN(3) > 0) {
			chosen := random.IntN(len(pending))
			continuation := pending[chosen]
			pending = slices.Delete(pending, chosen, chosen+1)
			continuation()
			continue
		}
		switch random.IntN(30) {
		case 0:
			cuts = append(cuts, s.sealCut())
		case 1:
			s.scanSnapshot(0, s.revision-random.Int64N(1000))
		case 2:
			if len(cuts) > 0 {
				s.scanCut(cuts[random.IntN(len(cuts))])
			}
		}
		request := s.newRandomRequest(random, index)
		operation := s.history.BeginOperation("client", request, s.advanceClock())
		if random.IntN(20) == 0 {
			continue
		}
		pending = append(pending, func() {
			if result := s.applyRequest(request); random.IntN(20) != 0 {
				pending = append(pending, func() { operation.Finish(result, s.advanceClock()) })
			}
		})
	}
}

func (s *referenceStore) newRandomRequest(random *rand.Rand, index int) *cutlinev1.Operation {
	key := fmt.Sprintf("%d/register%d", index/600, random.IntN(2))
	request := newPut(key, fmt.Sprint("value", index))
	switch random.IntN(10) {
	case 0, 1:
		return newRequest(cutlinev1.OperationType_OPERATION_TYPE_GET, key)
	case 2:
		return newRequest(cutlinev1.OperationType_OPERATION_TYPE_LIST, "")
	case 3:
		request = newRequest(cutlinev1.OperationType_OPERATION_TYPE_DELETE, key)
	case 4, 5:
		request = newIncrement(fmt.Sprintf("%d/counter", index/600), random.Int64N(2000)-1000)
		request.Max = new(int64(1000))
		return request
	}
	if random.IntN(3) == 0 {
		request.IfRevision = new(s.findRow(key, s.revision).GetRevision())
	}
	request.AfterRevision = s.revision
	return request
}
