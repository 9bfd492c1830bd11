package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// TestBacklogMatchesSlice compares random operations with those on a plain slice.
func TestBacklogMatchesSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue backlog
	var expected []*call
	skippedCount := 0
	for now := time.Duration(0); now < 20*time.Second; now += time.Millisecond {
		for range random.IntN(8) {
			timeout := time.Duration(1+random.IntN(5)) * time.Second
			added := &call{sendBy: now + timeout - getResponseMargin(timeout), expiresAt: now + timeout}
			queue.addCall(added)
			expected = append(expected, added)
		}
		for range min(random.IntN(3+int(now/time.Second)%10), len(expected)) {
			index := max(slices.IndexFunc(expected, func(pending *call) bool { return !pending.isNearTimeout(now) }), 0)
			skippedCount += index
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
		if queue.countCalls() != len(expected) {
			t.Fatalf("at %v, count is %d; expected %d", now, queue.countCalls(), len(expected))
		}
	}
	if skippedCount == 0 {
		t.Fatal("the queue never became as long as a timeout")
	}
}

// After 4.5 s without service, the calls of the first 0.1 s are about to time out. They must not make others fail.
func TestLateCallsDoNotFailRestOfBacklog(t *testing.T) {
	const timeout, stallEnd = 5 * time.Second, 4500 * time.Millisecond
	var waiting backlog
	expiredCount := 0
	for now := time.Duration(0); now < 20*time.Second; now += time.Millisecond {
		for range 2 {
			waiting.addCall(&call{sendBy: now + timeout - getResponseMargin(timeout), expiresAt: now + timeout})
		}
		for servedCount := 0; now >= stallEnd && servedCount < 3 && waiting.countCalls() > 0; servedCount++ {
			waiting.takeCall(now)
		}
		waiting.removeCalls(now, func(*call) { expiredCount++ })
	}
	if expiredCount > 200 {
		t.Fatalf("%d calls have expired; expected at most the 200 that were late", expiredCount)
	}
}
