package cell

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// commandRecorder holds the effects of one command.
type commandRecorder struct {
	versionCount int
	request      RequestKey
	outcome      Outcome
}

func (r *commandRecorder) HandleVersion(*record.Record) { r.versionCount++ }

func (r *commandRecorder) HandleOutcome(request *RequestKey, outcome Outcome) {
	r.request = *request
	r.outcome = outcome
}

func applySingleCommand(
	t *testing.T, subject *Cell, operation *cutlinev1.Operation, isFingerprinted bool,
) (result *cutlinev1.Result, versionCount int) {
	t.Helper()
	encoded := AppendCommand(nil, operation)
	if operation.Type.IsTxn() {
		encoded = AppendBoundedTxn(nil, operation, NoCostLimit)
	}
	if isFingerprinted {
		EnableFingerprint(encoded)
	}
	entry := append(AppendEntryHeader(nil, 1), encoded...)
	if level := GetFeatureLevel(entry); isFingerprinted && level != directory.FeatureLevelStrictApply {
		t.Fatalf("the entry needs feature level %d", level)
	}
	var recorder commandRecorder
	if err := subject.Apply(entry, &recorder); err != nil {
		t.Fatal(err)
	}
	if expected := GetRequestKey(operation); recorder.request != expected {
		t.Fatalf("the outcome of %v has the key %v; expected %v", operation, recorder.request, expected)
	}
	return subject.BuildResult(recorder.outcome, operation, new(ResultBuffer)).Clone(), recorder.versionCount
}

func newPutTxnWrite(value string, checks ...*cutlinev1.LeaseCheck) *cutlinev1.Operation {
	request := (&cutlinev1.PutRequest{Key: []byte("k"), Value: []byte(value)}).BuildTxn()
	request.LeaseChecks = checks
	encoded, _ := request.MarshalVT()
	return newWrite(cutlinev1.OperationType_OPERATION_TYPE_TXN, 1, "k", string(encoded))
}

// listDistinctWrites returns writes that share a request ID and a deadline.
func listDistinctWrites() (writes []*cutlinev1.Operation) {
	addWrite := func(operation *cutlinev1.Operation) {
		proto.Merge(operation, &cutlinev1.Operation{RequestId: newPutTxnWrite("").RequestId, Deadline: distantDeadline})
		writes = append(writes, operation)
	}
	key := []byte("k")
	for _, number := range []int64{1, 2} {
		text := fmt.Appendf(nil, "k%d", number)
		addWrite(&cutlinev1.Operation{Type: put, Key: text})
		addWrite(&cutlinev1.Operation{Type: put, Key: key, Value: text, End: []byte("not encoded")})
		addWrite(&cutlinev1.Operation{Type: put, Key: key, IfRevision: new(number - 1)})
		addWrite(&cutlinev1.Operation{Type: remove, Key: text, Value: []byte("not encoded"), Delta: 1})
		addWrite(&cutlinev1.Operation{Type: increment, Key: key, Delta: number})
		addWrite(&cutlinev1.Operation{Type: increment, Key: key, Min: &number})
		addWrite(&cutlinev1.Operation{Type: increment, Key: key, Max: &number})
		addWrite(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE, Key: key, End: text})
		addWrite(&cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, Key: key, Value: cutlinev1.AppendBatchRow(nil, key, text, 0),
		})
		addWrite(newPutTxnWrite(string(text)))
		grant := lease.Arguments{ID: 1, TTL: number * second}
		addWrite(&cutlinev1.Operation{Type: cutlinev1.OperationGrantLease, Key: lease.BuildKey(1), Value: grant.Encode()})
		revocation := lease.Arguments{ID: number}
		addWrite(&cutlinev1.Operation{Type: cutlinev1.OperationEndLease, Key: lease.BuildKey(number), Value: revocation.Encode()})
	}
	return writes
}

func TestStoredResultAnswersOnlyItsOwnWrite(t *testing.T) {
	for name, copyCell := range map[string]func(*Cell) *Cell{
		"same cell": func(source *Cell) *Cell { return source },
		"restart":   func(source *Cell) *Cell { return restoreState(t, source.CaptureState()) },
		"split": func(source *Cell) *Cell {
			divider := source.NewDivider(keyspace.Range{Start: []byte("a")}, 1)
			divider.SetState(source.CaptureState())
			for !divider.CopyBatch() {
			}
			return divider.Finish()
		},
	} {
		writes := listDistinctWrites()
		for _, first := range writes {
			subject := restoreState(t, new(State))
			expected, _ := applySingleCommand(t, subject, first, true)
			subject = copyCell(subject)
			for index, later := range writes {
				// A leader with an older directory still proposes commands without the flag.
				result, versionCount := applySingleCommand(t, subject, later, index%2 == 0)
				isRefused := result.Error.GetCode() == invalid && strings.Contains(result.Error.GetMessage(), "request_id")
				if versionCount != 0 || later == first && !proto.Equal(result, expected) || later != first && !isRefused {
					t.Fatalf("%s: after %v, %v wrote %d versions and returned %v", name, first, later, versionCount, result)
				}
			}
		}
	}
}

func TestRetryWithRenewedFieldsGetsStoredResult(t *testing.T) {
	revocation := func(isAdministrator bool) *cutlinev1.Operation {
		arguments := lease.Arguments{ID: 1, IsAdministrator: isAdministrator}
		return newWrite(cutlinev1.OperationEndLease, 1, string(lease.BuildKey(1)), string(arguments.Encode()))
	}
	for _, attempts := range [][2]*cutlinev1.Operation{
		{newPutTxnWrite("v"), newPutTxnWrite("v", &cutlinev1.LeaseCheck{Lease: 1, LiveRevision: 2})},
		{revocation(false), revocation(true)},
	} {
		for _, isFirstFingerprinted := range []bool{false, true} {
			subject := restoreState(t, new(State))
			expected, _ := applySingleCommand(t, subject, attempts[0], isFirstFingerprinted)
			attempts[1].AfterRevision = 100
			if result, _ := applySingleCommand(t, subject, attempts[1], true); !proto.Equal(result, expected) {
				t.Errorf("the retry %v returned %v; expected %v", attempts[1], result, expected)
			}
		}
	}
}

func TestAdvanceStoresNoResult(t *testing.T) {
	subject := restoreState(t, new(State))
	if result, _ := applySingleCommand(t, subject, newWrite(advance, 1, "k", ""), true); result.Error != nil {
		t.Fatal(result.Error)
	}
	if resultBytes := subject.results.getMemoryBytes(); resultBytes != 0 {
		t.Fatalf("the results take %d bytes; expected 0", resultBytes)
	}
}
