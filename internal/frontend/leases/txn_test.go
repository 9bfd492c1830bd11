package leases

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// scriptedGateway answers each operation with the next of results.
type scriptedGateway struct {
	Gateway
	results []*cutlinev1.Result
}

func (g *scriptedGateway) FindCellRange([]byte) keyspace.Range { return keyspace.Range{} }

func (g *scriptedGateway) Execute(_ []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	next := g.results[0].Clone()
	g.results = g.results[1:]
	done(next)
}

func TestTxnIsRefusedOnlyIfNoCopyCanTakeEffect(t *testing.T) {
	const (
		unavailable = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
		unknown     = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	)
	success := &cutlinev1.Result{Revision: 1}
	timeout := &cutlinev1.Result{Error: &cutlinev1.Error{Code: unknown}}
	stale := &cutlinev1.Result{Revision: 2, Error: &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, Revision: 2}}
	// The results alternate between a check of the lease and the transaction.
	for name, test := range map[string]struct {
		results  []*cutlinev1.Result
		expected cutlinev1.ErrorCode
	}{
		"the first check fails":     {[]*cutlinev1.Result{timeout}, unavailable},
		"the second check fails":    {[]*cutlinev1.Result{success, stale, timeout}, unknown},
		"the third check fails":     {[]*cutlinev1.Result{success, stale, success, stale, timeout}, unknown},
		"the third check is recent": {[]*cutlinev1.Result{success, stale, success, stale, success, success}, 0},
	} {
		gateway := &scriptedGateway{results: test.results}
		service := NewService(Config{
			Gateway: gateway, GetDirectory: newEmptyDirectory, GetElapsed: func() time.Duration { return 0 },
		})
		operation, _ := (&cutlinev1.PutRequest{Key: []byte("key"), Lease: 7}).BuildTxn().BuildOperation()
		var actual *cutlinev1.Result
		service.ExecuteTxn(operation, lease.Token{}, func(result *cutlinev1.Result) { actual = result })
		if actual.Error.GetCode() != test.expected || len(gateway.results) > 0 {
			t.Errorf("%s: the result is %v; expected code %v after all steps", name, actual, test.expected)
		}
	}
}
