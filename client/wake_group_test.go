package client

import (
	"sync"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Each count leaves another remainder in the last group, or in the group before the callback.
func TestEachBlockingCallOfResponseIsWokenBeforeLaterCallback(t *testing.T) {
	for callCount := range 3 * maxWakeGroupSize {
		var woken [2]sync.WaitGroup
		var first *call
		prependCalls := func(woken *sync.WaitGroup) {
			for index := range int64(callCount) {
				blocking := blockingCallPool.New().(*blockingCall)
				blocking.pending.kind, blocking.pending.result, blocking.pending.next = blockingKind, &cutlinev1.Result{Revision: index}, first
				first = &blocking.pending
				woken.Go(func() {
					<-blocking.finished
					blocking.wakeRestOfGroup()
					if blocking.result.Revision != index {
						t.Errorf("call %d of %d has the result of call %d", index, callCount, blocking.result.Revision)
					}
				})
			}
		}
		prependCalls(&woken[1])
		first = &call{kind: borrowingKind, result: new(cutlinev1.Result), next: first, done: func(*cutlinev1.Result) { woken[0].Wait() }}
		prependCalls(&woken[0])
		runCallbacks(first)
		woken[1].Wait()
	}
}
