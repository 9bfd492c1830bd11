package checker

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// executeUnknownTxn records a transaction on "a" and "n" whose outcome is unknown, and applies
// the given parts of it, at one revision unless hasTwoRevisions.
func (s *referenceStore) executeUnknownTxn(hasTwoRevisions bool, parts ...*cutlinev1.Operation) {
	request, err := client.Txn{Then: []client.Op{client.OpPut("a", []byte("second")), client.OpIncrement("n", 5)}}.BuildOperation()
	if err != nil {
		panic(err)
	}
	operation := s.history.BeginOperation("client", request, s.advanceClock())
	previous := s.revision
	for _, part := range parts {
		if !hasTwoRevisions {
			s.revision = previous
		}
		s.applyRequest(part)
	}
	operation.Finish(&cutlinev1.Result{Error: &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN}}, s.advanceClock())
}

// The checks of single keys accept all these histories, because the outcome is unknown.
func TestPartialTransactionsAreCaught(t *testing.T) {
	put, increment := newPut("a", "second"), newIncrement("n", 5)
	for name, test := range map[string]struct {
		isAtomic bool
		run      func(s *referenceStore)
	}{
		"no part":        {true, func(s *referenceStore) { s.executeUnknownTxn(false) }},
		"both parts":     {true, func(s *referenceStore) { s.executeUnknownTxn(false, put, increment) }},
		"only put":       {false, func(s *referenceStore) { s.executeUnknownTxn(false, put) }},
		"only increment": {false, func(s *referenceStore) { s.executeUnknownTxn(false, increment) }},
		"two revisions":  {false, func(s *referenceStore) { s.executeUnknownTxn(true, increment, put) }},
	} {
		store := newReferenceStore()
		store.putKey("a", "first")
		test.run(store)
		store.scanCut(store.sealCut())
		report := store.finishAndVerify(Options{})
		if count := report.Promises[PromiseAtomic].ViolationCount; report.IsPassed() != test.isAtomic || count != report.ViolationCount {
			t.Errorf("%s:\n%v", name, report)
		}
	}
}

func TestCutThatDividesTransactionIsCaught(t *testing.T) {
	store := newReferenceStore()
	store.putKey("a", "first")
	before := store.revision
	store.executeUnknownTxn(false, newPut("a", "second"), newIncrement("n", 5))
	cut := store.sealCut()
	cut.Ranges, cut.Watermark = []RangePosition{{End: "m", Position: store.revision}, {Start: "m", Position: before}}, before
	read := store.scanCut(cut)
	read.Rows = ConvertRows(store.findRow("a", store.revision))
	if report := store.finishAndVerify(Options{}); report.Promises[PromiseAtomic].ViolationCount == 0 {
		t.Errorf("the report is:\n%v", report)
	}
}
