package bulk

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

func TestOverloadedRequestFailsOnlyWithoutProgressOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, progressDuration = time.Second, time.Minute
		retrier, startedAt := overloadRetrier{timeout: timeout}, time.Now()
		err := retrier.runRequest(t.Context(), func() error {
			if time.Since(startedAt) <= progressDuration {
				requireNoError(t, retrier.runRequest(t.Context(), func() error { return nil }))
			}
			return newError(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, "the rate limit is exceeded")
		})
		if elapsed := time.Since(startedAt); !errors.Is(err, client.ErrRefused) || elapsed != progressDuration+timeout {
			t.Fatalf("the request ended after %v with %v; expected a refusal after %v", elapsed, err, progressDuration+timeout)
		}
	})
}
