package gateway

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestLargeWriteBudgetSpreadsRetries(t *testing.T) {
	const valueBytes = cutlinev1.MaxValueBytes
	var budget largeWriteBudget
	for index := range maxLargeWriteBytes / valueBytes {
		if refusal := budget.reserveBytes(valueBytes, 0); refusal != nil {
			t.Fatalf("write %d was refused: %v", index, refusal)
		}
	}
	for refusalCount := 1; refusalCount <= 1000; refusalCount++ {
		expected := min(time.Duration(refusalCount)*valueBytes*time.Second/retryBytesPerSecond, maxSuggestedDelay)
		if refusal := budget.reserveBytes(valueBytes, 0); refusal.GetCode() != overloaded || int64(refusal.RetryAfterMs) != expected.Milliseconds() {
			t.Fatalf("refusal %d is %v after %d ms; expected OVERLOADED after %v", refusalCount, refusal, refusal.GetRetryAfterMs(), expected)
		}
	}
	budget.releaseBytes(valueBytes)
	if refusal := budget.reserveBytes(valueBytes, 0); refusal != nil {
		t.Fatalf("a write after a release was refused: %v", refusal)
	}
}
