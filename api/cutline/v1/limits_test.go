package cutlinev1

import (
	"math"
	"strings"
	"testing"
	"time"
)

func TestValidateAcceptsEachLimitAndRejectsTheNextValue(t *testing.T) {
	const list, advance = OperationType_OPERATION_TYPE_LIST, OperationType_OPERATION_TYPE_ADVANCE
	for expected, setExcess := range map[string]func(o *Operation, excess int){
		"key has 4097 bytes":      func(o *Operation, excess int) { o.Key = make([]byte, MaxKeyBytes+excess) },
		"key has 0 bytes":         func(o *Operation, excess int) { o.Key = make([]byte, 1-excess) },
		"value has 1048577 bytes": func(o *Operation, excess int) { o.Value = make([]byte, MaxValueBytes+excess) },
		"limit is 10001 rows":     func(o *Operation, excess int) { o.Type, o.Limit = list, uint32(MaxListRows+excess) },
		"bound has 4098 bytes":    func(o *Operation, excess int) { o.Type, o.End = list, make([]byte, MaxKeyBytes+1+excess) },
		"the limit is 4097":       func(o *Operation, excess int) { o.Type, o.Key = advance, make([]byte, MaxKeyBytes+1+excess) },
		"if_revision is -1":       func(o *Operation, excess int) { o.IfRevision = new(int64(-excess)) },
		"after_revision is -1":    func(o *Operation, excess int) { o.AfterRevision = int64(-excess) },
		"min 1 exceeds max 0":     func(o *Operation, excess int) { o.Min, o.Max = new(int64(excess)), new(int64(0)) },
		"must be set together":    func(o *Operation, excess int) { o.Deadline = int64(1 - excess) },
		"request_id has 17 bytes": func(o *Operation, excess int) { o.RequestId = make([]byte, RequestIDBytes+excess) },
		"deadline is -1":          func(o *Operation, excess int) { o.Deadline = int64(1 - 2*excess) },
		"type 102 is not":         func(o *Operation, excess int) { o.Type = list + OperationType(excess)*(102-list) },
	} {
		operation := &Operation{Type: OperationType_OPERATION_TYPE_PUT, Key: []byte("key"), RequestId: make([]byte, RequestIDBytes), Deadline: 1}
		if setExcess(operation, 0); operation.Validate() != nil {
			t.Errorf("%s: the valid operation fails with %v", expected, operation.Validate())
		}
		setExcess(operation, 1)
		if err := operation.Validate(); err.GetCode() != ErrorCode_ERROR_CODE_INVALID || !strings.Contains(err.Message, expected) {
			t.Errorf("error is %v, expected INVALID with %q", err, expected)
		}
	}
	if (*Operation)(nil).Validate() == nil {
		t.Error("a nil operation is valid")
	}
}

func TestGetTimeoutAppliesDefaultAndMaximum(t *testing.T) {
	for milliseconds, expected := range map[uint32]time.Duration{0: DefaultTimeout, 1: time.Millisecond, math.MaxUint32: MaxTimeout} {
		if timeout := GetTimeout(milliseconds); timeout != expected {
			t.Errorf("timeout_ms %d gives %v, expected %v", milliseconds, timeout, expected)
		}
	}
}
