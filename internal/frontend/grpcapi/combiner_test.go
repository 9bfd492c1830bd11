package grpcapi

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// deferringKeys records batches, and answers each operation when told to.
type deferringKeys struct {
	keyBackend
	mutex      sync.Mutex
	batchSizes []int
	answers    []func()
}

func (k *deferringKeys) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.batchSizes = append(k.batchSizes, len(operations))
	for _, operation := range operations {
		k.answers = append(k.answers, func() { done(&cutlinev1.Result{Id: operation.Id, Revision: operation.AfterRevision}) })
	}
}

func TestUnaryCallsAreCombinedOnlyUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := new(deferringKeys)
		subject, answeredCount := &combiningKeys{keyBackend: backend, coreCount: 1}, 0
		startCalls := func(count int) {
			for index := range int64(count) {
				subject.Execute([]*cutlinev1.Operation{{Id: 7, AfterRevision: index}}, func(result *cutlinev1.Result) {
					if answeredCount++; result.Id != 7 || result.Revision != index {
						t.Errorf("call %d got the result %v", index, result)
					}
				})
			}
		}
		// Only the second burst follows a window with a high rate.
		for _, count := range []int{200, 50, 2} {
			startCalls(count)
			time.Sleep(rateWindow)
			synctest.Wait()
		}
		for _, answer := range backend.answers {
			answer()
		}
		if sizes := backend.batchSizes; len(sizes) != 203 || sizes[200] != 50 || answeredCount != 252 {
			t.Errorf("the batch sizes are %v, and %d calls were answered", sizes, answeredCount)
		}
	})
}
