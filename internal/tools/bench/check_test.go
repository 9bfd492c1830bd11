package bench

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

type rows = []*cutlinev1.Row

// alterRow alters the row of each get under prefix.
func alterRow(prefix string, alter func(*cutlinev1.Row)) func(*fakeStore) {
	return func(store *fakeStore) {
		store.alterResult = func(operation *cutlinev1.Operation, result *cutlinev1.Result) {
			if result.Row != nil && bytes.HasPrefix(operation.Key, []byte(prefix)) {
				alter(result.Row)
			}
		}
	}
}

// alterList alters each list under prefix that has several rows.
func alterList(prefix string, alter func(rows) rows) func(*fakeStore) {
	return func(store *fakeStore) {
		store.alterResult = func(operation *cutlinev1.Operation, result *cutlinev1.Result) {
			if len(result.Rows) > 1 && bytes.HasPrefix(operation.Key, []byte(prefix)) {
				result.Rows = alter(result.Rows)
			}
		}
	}
}

func alterScan(alter func(rows) rows) func(*fakeStore) {
	return func(store *fakeStore) { store.alterScan = alter }
}

// dropWrites acknowledges the selected writes without applying them.
func dropWrites(isSelected func(*cutlinev1.Operation) bool) func(*fakeStore) {
	return func(store *fakeStore) {
		store.interceptOperation = func(operation *cutlinev1.Operation) *cutlinev1.Result {
			if !operation.Type.IsWrite() || !isSelected(operation) {
				return nil
			}
			store.revision++
			return &cutlinev1.Result{Revision: store.revision}
		}
	}
}

func alterWrite(operationType cutlinev1.OperationType, alter func(*cutlinev1.Result)) func(*fakeStore) {
	return func(store *fakeStore) {
		store.alterResult = func(operation *cutlinev1.Operation, result *cutlinev1.Result) {
			if operation.Type == operationType {
				alter(result)
			}
		}
	}
}

func isInsert(operation *cutlinev1.Operation) bool {
	return operation.IfRevision != nil && *operation.IfRevision == 0
}

func swapRows(list rows) rows {
	list[0], list[1] = list[1], list[0]
	return list
}

func corruptRow(list rows) rows {
	list[0].Value[0] ^= 0x40
	return list
}

func TestWrongAnswersAreDetected(t *testing.T) {
	const put, increment = cutlinev1.OperationType_OPERATION_TYPE_PUT, cutlinev1.OperationType_OPERATION_TYPE_INCREMENT
	cases := []struct {
		name        string
		injectFault func(*fakeStore)
		expected    string
	}{
		{"wrong checksum", alterRow("a/", func(row *cutlinev1.Row) { row.Value[0]++ }), "wrong checksum"},
		{"wrong last byte", alterRow("b/", func(row *cutlinev1.Row) { row.Value[19]++ }), "wrong contents"},
		{"counter out of bounds", alterRow("c/", func(row *cutlinev1.Row) { row.Value = []byte("3") }), "outside 0..2"},
		{"increment out of bounds", alterWrite(increment, func(result *cutlinev1.Result) { result.Counter = -1 }), "increment: counter"},
		{"write revision decreases", alterWrite(put, func(result *cutlinev1.Result) { result.Revision = 1 }), "got revision 1;"},
		{"unconditional put conflicts", alterWrite(put, func(result *cutlinev1.Result) {
			result.Error = newFailure(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED).Error
		}), "the request has none"},
		{"lost stable key", func(store *fakeStore) {
			start := time.Now()
			store.alterResult = func(operation *cutlinev1.Operation, result *cutlinev1.Result) {
				if operation.Key[0] == 'c' && time.Since(start) > 0 {
					result.Row = nil
				}
			}
		}, "get: stable key"},
		{"lost put", dropWrites(func(operation *cutlinev1.Operation) bool { return operation.Type == put && !isInsert(operation) }), "stale revision"},
		{"lost insert, then get", dropWrites(func(operation *cutlinev1.Operation) bool { return isInsert(operation) && operation.Key[0] == 'a' }), "absent after its insert"},
		{"lost insert, then delete", dropWrites(func(operation *cutlinev1.Operation) bool { return isInsert(operation) && operation.Key[0] == 'b' }), "unexpectedly absent"},
		{"lost delete", dropWrites(func(operation *cutlinev1.Operation) bool {
			return operation.Type == cutlinev1.OperationType_OPERATION_TYPE_DELETE
		}), "present after its delete"},
		{"list order", alterList("c/", swapRows), "follows key"},
		{"list value", alterList("b/", corruptRow), "list: value of key"},
		{"list prefix", alterList("b/", func(list rows) rows { list[0].Key[0] = 'a'; return list }), "outside the requested range"},
		{"list of an unknown key", alterList("b/", func(list rows) rows { list[0].Key = list[0].Key[:10]; return list }), "not a key of this workload"},
		{"list too long", alterList("b/", func(list rows) rows { return append(list, list[0]) }), "the limit is 20"},
		{"list too short", alterList("c/", func(list rows) rows { return list[1:] }), "4 stable keys; expected 5"},
		{"full sequential list with a gap", alterList("a/", func(list rows) rows { return list[1:] }), "omit 1 stable keys"},
		{"full random list with a gap", alterList("b/", func(list rows) rows { return list[1:] }), "omit 1 stable keys"},
		{"stale list", alterList("c/", func(list rows) rows {
			for _, row := range list {
				row.Revision = 1
			}
			return list
		}), "list: key"},
		{"scan order", alterScan(swapRows), "follows key"},
		{"scan duplicate", alterScan(func(list rows) rows { list[1] = list[0]; return list }), "follows key"},
		{"scan value", alterScan(corruptRow), "scan at cut 2: counter"},
		{"scan omits a key", alterScan(func(list rows) rows { return list[1:] }), "149 stable keys; expected 150"},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newFakeStore()
				options := loadWorkload(t, store, mixedWorkload)
				options.Workload.Duration = time.Second
				testCase.injectFault(store)
				report := runWorkload(t, store, options)
				if !slices.ContainsFunc(report.WrongAnswerExamples, func(example string) bool { return strings.Contains(example, testCase.expected) }) {
					t.Fatalf("wrong answers are %q; expected one with %q", report.WrongAnswerExamples, testCase.expected)
				}
			})
		})
	}
}
