package client

import (
	"math/rand/v2"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
	// firstAttemptTimeout is how long a node may try before another one is asked.
	firstAttemptTimeout = time.Second
	maxResponseMargin   = 500 * time.Millisecond
)

// getBackoff returns the randomized delay after failureCount failed attempts, of
// which the last one ended with failure.
func getBackoff(random *rand.Rand, failureCount int, failure *cutlinev1.Error) time.Duration {
	backoff := min(minBackoff<<min(failureCount-1, 10), maxBackoff)
	backoff = max(backoff/2, time.Duration(failure.GetRetryAfterMs())*time.Millisecond)
	return backoff + time.Duration(random.Int64N(int64(backoff)))
}

// getAttemptTimeout returns how long a node may try after failureCount failed
// attempts. It grows, so that a request that is merely slow succeeds.
func getAttemptTimeout(failureCount int) time.Duration {
	return firstAttemptTimeout << min(failureCount/2, 4)
}

// getResponseMargin returns the final part of timeout, which is reserved for the
// response to the last attempt: no attempt starts or is retried by a node in it.
func getResponseMargin(timeout time.Duration) time.Duration {
	return min(timeout/4, maxResponseMargin)
}

// convertTimeout returns timeout as a timeout_ms field, in which 0 would select
// the default.
func convertTimeout(timeout time.Duration) uint32 { return uint32(max(timeout.Milliseconds(), 1)) }

// isRetryable reports whether another attempt may end differently than with code.
func isRetryable(code cutlinev1.ErrorCode) bool {
	return code == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE || code == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED ||
		code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
}

// A Client repeats operations that were refused as overloaded in a burst of maxRetryDebt,
// and then once per retryCost successes or retryRefillInterval. Unlimited retries would
// multiply the load on a node that already has too much. The burst covers the seconds in
// which two nodes carry the load of a third that restarts.
const (
	retryCost           = 10
	maxRetryDebt        = 65536 * retryCost
	retryRefillInterval = 10 * time.Millisecond
)

// retryBudget is a leaky bucket. Its zero value is empty.
type retryBudget struct {
	debt       int64
	refilledAt time.Duration
}

func (b *retryBudget) recordSuccess() { b.debt = max(b.debt-1, 0) }

// takeRetry reports whether another retry is allowed, and counts it.
func (b *retryBudget) takeRetry(now time.Duration) bool {
	refillCount := (now - b.refilledAt) / retryRefillInterval
	b.debt, b.refilledAt = max(b.debt-int64(refillCount)*retryCost, 0), b.refilledAt+refillCount*retryRefillInterval
	if b.debt+retryCost > maxRetryDebt {
		return false
	}
	b.debt += retryCost
	return true
}

// retryHeap is a heap.Interface that orders calls by retryAt.
type retryHeap []*call

func (h retryHeap) Len() int           { return len(h) }
func (h retryHeap) Less(i, j int) bool { return h[i].retryAt < h[j].retryAt }
func (h retryHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *retryHeap) Push(value any)    { *h = append(*h, value.(*call)) }

func (h *retryHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}
