package bulk

import (
	"context"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// overloadRetrier gives concurrent requests one timeout without progress. They share the rate limit of their
// principal, which may refuse one of them for longer than its own timeout while it admits the others.
type overloadRetrier struct {
	timeout       time.Duration
	answeredCount atomic.Int64
}

// runRequest repeats sendRequest while that ends as overloaded, and so without effect, until no request of r
// has had another result for r.timeout.
func (r *overloadRetrier) runRequest(ctx context.Context, sendRequest func() error) error {
	for observedCount, progressAt := r.answeredCount.Load(), time.Now(); ; {
		err := sendRequest()
		if cutlinev1.FindError(err).GetCode() != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
			r.answeredCount.Add(1)
			return err
		}
		if count := r.answeredCount.Load(); count != observedCount {
			observedCount, progressAt = count, time.Now()
		} else if time.Since(progressAt) >= r.timeout {
			return err
		}
		select {
		case <-time.After(overloadDelay):
		case <-ctx.Done():
			return err
		}
	}
}
