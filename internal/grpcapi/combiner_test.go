package grpcapi

import (
	"testing"
	"testing/synctest"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// deferringKeys records batches, and answers each operation when told to.
type deferringKeys struct {
	keyBackend
	batchSizes []int
	answers    []func()
}

func (k *deferringKeys) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	k.batchSizes = append(k.batchSizes, len(operations))
	for _, operation := range operations {
		k.answers = append(k.answers, func() { done(&cutlinev1.Result{Id: operation.Id, Revision: operation.AfterRevision}) })
	}
}

func TestUnaryCallsAreCombinedOnlyUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := new(deferringKeys)
		subject, answeredCount := &combiningKeys{keyBackend: backend}, 0
		startCalls := func(count int) {
			for index := range int64(count) {
				subject.Execute([]*cutlinev1.Operation{{Id: 7, AfterRevision: index}}, func(result *cutlinev1.Result) {
					if answeredCount++; result.Id != 7 || result.Revision != index {
						t.Errorf("call %d got the result %v", index, result)
					}
				})
			}
		}
		startCalls(minCombinedCalls + 99)
		time.Sleep(combineInterval)
		synctest.Wait()
		for _, answer := range backend.answers {
			answer()
		}
		startCalls(1)
		if sizes := backend.batchSizes; len(sizes) != minCombinedCalls+1 || sizes[minCombinedCalls-1] != 100 || answeredCount != minCombinedCalls+99 {
			t.Errorf("the batch sizes are %v, and %d calls were answered", sizes, answeredCount)
		}
	})
}
