package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// TestCallQueueMatchesSlice compares random operations with those on a plain slice.
func TestCallQueueMatchesSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue callQueue
	var expected []*call
	newestCount := 0
	for now := time.Duration(0); now < 20*time.Second; now += time.Millisecond {
		for range random.IntN(8) {
			timeout := time.Duration(1+random.IntN(5)) * time.Second
			added := &call{sendBy: now + timeout - getResponseMargin(timeout), expiresAt: now + timeout}
			queue.addCall(added)
			expected = append(expected, added)
		}
		for range min(random.IntN(3+int(now/time.Second)%10), len(expected)) {
			index := 0
			if expected[0].isNearTimeout(now) {
				index = len(expected) - 1
				newestCount++
			}
			if taken := queue.takeCall(now); taken != expected[index] {
				t.Fatalf("at %v, takeCall did not return call %d of %d", now, index, len(expected))
			}
			expected = slices.Delete(expected, index, index+1)
		}
		if now%busyTickInterval != 0 {
			continue
		}
		queue.removeCalls(now, func(expired *call) { expired.failure = errShedding })
		expected = slices.DeleteFunc(expected, func(pending *call) bool {
			if pending.isFinished() != (pending.sendBy < now) {
				t.Fatalf("at %v, isFinished is %t for sendBy %v", now, pending.isFinished(), pending.sendBy)
			}
			return pending.isFinished()
		})
		if queue.count != len(expected) {
			t.Fatalf("at %v, count is %d; expected %d", now, queue.count, len(expected))
		}
	}
	if newestCount == 0 {
		t.Fatal("the queue never became as long as a timeout")
	}
}
