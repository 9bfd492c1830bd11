package gateway

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// The link to the leader, node 2, delivers nothing for 5 s. Node 3 still reaches that leader.
func TestBackloggedLinkIsBypassedUntilItAnswers(t *testing.T) {
	for _, operationType := range []cutlinev1.OperationType{
		cutlinev1.OperationType_OPERATION_TYPE_GET, cutlinev1.OperationType_OPERATION_TYPE_PUT,
	} {
		f := newFixture(t, 3)
		f.leaderHint = 2
		f.routes.Load().findRoute(nil).leaderHint.Store(2)
		isLinkStalled := true
		var directCount, pendingCount int
		f.answer = func(int) *cutlinev1.Result {
			if f.lastTarget == 2 {
				directCount++
			}
			if f.lastTarget == 2 && isLinkStalled {
				return nil
			}
			return &cutlinev1.Result{Revision: 1}
		}
		handleResult := func(result *cutlinev1.Result) {
			pendingCount--
			if result.Error != nil {
				t.Fatalf("%v failed: %v", operationType, result.Error)
			}
		}
		sendEachMillisecond := func(requestCount int) {
			for range requestCount {
				pendingCount++
				f.startOperation(&cutlinev1.Operation{Type: operationType, Key: []byte("key")}, handleResult)
				f.scheduler.RunFor(time.Millisecond)
			}
		}

		sendEachMillisecond(5000)
		if directCount > 600 || pendingCount > 50 {
			t.Errorf("%v: the stalled link got %d requests, and %d are pending; expected at most 600 and 50",
				operationType, directCount, pendingCount)
		}
		isLinkStalled = false
		directCount = 0
		sendEachMillisecond(1000)
		if directCount < 850 {
			t.Errorf("%v: the recovered link got %d of 1000 requests", operationType, directCount)
		}
	}
}
