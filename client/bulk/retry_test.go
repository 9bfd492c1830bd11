package bulk

import (
	"testing"
	"testing/synctest"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestRetriedRequestIsRefusedOnlyIfEveryAttemptIs(t *testing.T) {
	const (
		success         = cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED
		unknown         = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
		unavailable     = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
		overloaded      = cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED
		conditionFailed = cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED
	)
	for _, test := range []struct {
		// The last of attemptCodes repeats.
		attemptCodes []cutlinev1.ErrorCode
		expected     cutlinev1.ErrorCode
	}{
		{[]cutlinev1.ErrorCode{unavailable}, unavailable},
		{[]cutlinev1.ErrorCode{unavailable, overloaded}, overloaded},
		{[]cutlinev1.ErrorCode{unknown, unavailable}, unknown},
		{[]cutlinev1.ErrorCode{unavailable, unknown, overloaded}, unknown},
		{[]cutlinev1.ErrorCode{unknown, overloaded, success}, success},
		{[]cutlinev1.ErrorCode{unknown, unavailable, conditionFailed}, conditionFailed},
	} {
		synctest.Test(t, func(t *testing.T) {
			attemptCount := 0
			err := retryRequest(t.Context(), time.Second, func() error {
				code := test.attemptCodes[min(attemptCount, len(test.attemptCodes)-1)]
				attemptCount++
				if code == success {
					return nil
				}
				return newError(code, "attempt %d has failed", attemptCount)
			})
			if cutlinev1.FindError(err).GetCode() != test.expected {
				t.Errorf("after attempts with %v, the error is %v; expected %v", test.attemptCodes, err, test.expected)
			}
		})
	}
}
