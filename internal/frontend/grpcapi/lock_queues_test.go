package grpcapi

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestLockQueueGivesTurnsInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var set lockQueueSet
		var turns []<-chan struct{}
		var removals []func()
		addWaiter := func(key string) {
			turn, removeWaiter := set.addWaiter(key)
			turns = append(turns, turn)
			removals = append(removals, removeWaiter)
		}
		requireTurns := func(step string, expected ...int) {
			t.Helper()
			synctest.Wait()
			var actual []int
			for index, turn := range turns {
				select {
				case <-turn:
					actual = append(actual, index)
				default:
				}
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("after %s, the waiters %v have had a turn; expected %v", step, actual, expected)
			}
		}
		for _, key := range []string{"a", "a", "a", "a", "a", "b"} {
			addWaiter(key)
		}
		requireTurns("their arrival", 0, 5)
		removals[1]()
		requireTurns("the removal of a later waiter", 0, 5)
		time.Sleep(lockTurnTimeout - time.Millisecond)
		removals[0]()
		time.Sleep(lockTurnTimeout - time.Millisecond)
		requireTurns("the removal of the first waiter", 0, 2, 5)
		time.Sleep(time.Millisecond)
		requireTurns("the timeout of a turn", 0, 2, 3, 4, 5)
		addWaiter("a")
		addWaiter("a")
		for _, removeWaiter := range removals[2:6] {
			removeWaiter()
		}
		requireTurns("the removal of the waiters of an expired queue", 0, 2, 3, 4, 5, 6)
		removals[7]()
		removals[6]()
		if len(set.queues) > 0 {
			t.Errorf("%d queues remain without a waiter", len(set.queues))
		}
	})
}
