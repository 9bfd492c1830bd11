package checker

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

var unknownResult = &cutlinev1.Result{Error: &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN}}

// beginRows records a write of the rows "a", "b" and "c", and stores those of storedKeys at one revision.
func (s *referenceStore) beginRows(keepsExisting bool, storedKeys string) *Operation {
	request := newRequest(cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, "a")
	if keepsExisting {
		request.IfRevision = new(int64)
	}
	for _, key := range []string{"a", "b", "c"} {
		request.Value = cutlinev1.AppendBatchRow(request.Value, []byte(key), []byte("row"), 0)
	}
	operation := s.history.BeginOperation("client", request, s.advanceClock())
	previous := s.revision
	for _, key := range storedKeys {
		s.revision = previous
		s.applyRequest(newPut(string(key), "row"))
	}
	return operation
}

func (s *referenceStore) finishRows(operation *Operation, storedCount int64, nextKey string) *Operation {
	operation.Finish(&cutlinev1.Result{Revision: s.revision, Counter: storedCount, NextKey: []byte(nextKey)}, s.advanceClock())
	return operation
}

func TestFaultsOfRowWritesAreCaught(t *testing.T) {
	repeatWrite := func(revisionOffset int64) func(*referenceStore) {
		return func(s *referenceStore) {
			s.finishRows(s.beginRows(false, "abc"), 3, "").RecordRepetition(&cutlinev1.Result{Revision: s.revision + revisionOffset, Counter: 3})
		}
	}
	writeUnknown := func(keepsExisting bool, storedKeys string) func(*referenceStore) {
		return func(s *referenceStore) {
			s.beginRows(keepsExisting, storedKeys).Finish(unknownResult, s.advanceClock())
		}
	}
	writeKnown := func(keepsExisting bool, storedKeys string, storedCount int64, nextKey string) func(*referenceStore) {
		return func(s *referenceStore) { s.finishRows(s.beginRows(keepsExisting, storedKeys), storedCount, nextKey) }
	}
	for name, test := range map[string]struct {
		violated Promise
		run      func(s *referenceStore)
	}{
		"all rows":                   {"", writeKnown(false, "abc", 3, "")},
		"leading rows":               {"", writeKnown(false, "ab", 2, "c")},
		"kept key":                   {"", writeKnown(true, "bc", 2, "")},
		"equal repetition":           {"", repeatWrite(0)},
		"unknown without effect":     {"", writeUnknown(false, "")},
		"unknown with leading rows":  {"", writeUnknown(false, "ab")},
		"unknown with kept key":      {"", writeUnknown(true, "b")},
		"lost row":                   {PromiseDurable, writeKnown(false, "ac", 3, "")},
		"row after next key":         {PromiseRefusal, writeKnown(false, "abc", 2, "c")},
		"wrong count":                {PromiseAtomic, writeKnown(false, "abc", 2, "")},
		"next key of no row":         {PromiseAtomic, writeKnown(false, "abc", 3, "d")},
		"no owned row":               {PromiseAtomic, writeKnown(false, "", 0, "a")},
		"replaced key that is kept":  {PromiseLinearizable, writeKnown(true, "abc", 3, "")},
		"different repetition":       {PromiseAtMostOnce, repeatWrite(1)},
		"unknown with gap":           {PromiseAtomic, writeUnknown(false, "ac")},
		"unknown without first row":  {PromiseAtomic, writeUnknown(false, "bc")},
		"unknown with gap, kept key": {PromiseAtomic, writeUnknown(true, "c")},
		"unknown at two revisions": {PromiseAtomic, func(s *referenceStore) {
			writeUnknown(false, "a")(s)
			s.applyRequest(newPut("b", "row"))
		}},
		"other source revision": {PromiseLinearizable, func(s *referenceStore) {
			writeKnown(false, "abc", 3, "")(s)
			s.versions["b"][0].SourceRevision = 1
		}},
	} {
		store := newReferenceStore()
		store.putKey("a", "first")
		test.run(store)
		store.scanCut(store.sealCut())
		report := store.finishAndVerify(Options{})
		if report.IsPassed() != (test.violated == "") || test.violated != "" && report.Promises[test.violated].ViolationCount == 0 {
			t.Errorf("%s: expected violations of %q:\n%v", name, test.violated, report)
		}
	}
}
