package checker

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestBoundedReadMustMeetItsBounds(t *testing.T) {
	const second = Timestamp(time.Second)
	for name, test := range map[string]struct {
		maxStalenessMs        uint32
		minRevision, revision int64
		isViolation           bool
	}{
		"within the bound":      {maxStalenessMs: 2001, revision: 9},
		"beyond the bound":      {maxStalenessMs: 1999, revision: 9, isViolation: true},
		"at the minimum":        {minRevision: 9, revision: 9},
		"below the minimum":     {minRevision: 9, revision: 8, isViolation: true},
		"incomplete as claimed": {maxStalenessMs: 2001, revision: 10, isViolation: true},
	} {
		var history History
		put := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("k"), Value: []byte("v")}
		history.BeginOperation("writer", put, 0).Finish(&cutlinev1.Result{Revision: 10}, second)
		history.RecordBoundedRead("reader", &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: put.Key,
			MaxStalenessMs: test.maxStalenessMs, MinRevision: test.minRevision,
		}, &cutlinev1.Result{Revision: test.revision}, 3*second, 4*second)
		result := Verify(&history, Options{}).Promises[PromiseBoundedRead]
		if (result.ViolationCount > 0) != test.isViolation {
			t.Errorf("%s: the violations are %q", name, result.Violations)
		}
	}
}
