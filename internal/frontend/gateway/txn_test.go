package gateway

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
)

// A node without the cross-cell declaration has sent a transaction to its home, which has stored a refusal. The retry
// reaches a node with the declaration, whose Decide gets that refusal.
func TestDecideReceivesStoredKeyGroupRefusal(t *testing.T) {
	const revision = 5
	refusal := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "transaction spans key groups: key %q", "other")
	f := newFixture(t)
	f.answer = func(int) *cutlinev1.Result { return &cutlinev1.Result{Error: refusal, Revision: revision} }
	decide := &cutlinev1.Operation{
		Type: cutlinev1.OperationDecide, Key: []byte("key"), Value: []byte("not a TxnRequest"),
	}
	f.front.port.GetLoop().Post(func() {
		f.front.openTurn()
		f.front.startStep(decide, stepTimeout, Caller{Receiver: resultCallback(f.recordResult)})
	})
	f.awaitResults(t, 1)
	if result := f.results[0]; result.Revision != revision || !cell.IsKeyGroupError(result.Error) {
		t.Fatalf("the Decide has result %v; expected error %v at revision %d", result, refusal, revision)
	}
}
