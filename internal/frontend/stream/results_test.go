package stream

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
)

func TestRefusalsDoNotPayForLargeResult(t *testing.T) {
	const rate, valueUnits = 1000, 500
	f := newFixture(t)
	caller := startGuard(t, &cutlinev1.RateLimit{Principal: "service", Rate: rate})("service")
	opened := f.openSession(caller)
	opened.isBlocked = true
	opened.sendGets(1, 0)
	for range valueUnits {
		opened.addRefusal(&cutlinev1.Result{Error: &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED}})
	}
	f.result.Row = &cutlinev1.Row{Value: make([]byte, valueUnits*access.UnitBytes)}
	opened.isBlocked = false
	f.finishOperations(1)
	// The clock of the guard is constant, so the bucket does not refill.
	if startedCount := opened.sendGets(rate, 0); startedCount != rate-valueUnits {
		t.Errorf("%d units remain of %d after a result of %d", startedCount, rate, valueUnits)
	}
}

func TestStreamAbbreviatesErrorMessages(t *testing.T) {
	f := newFixture(t)
	opened := f.openSession(nil)
	opened.sendGets(1, 0)
	f.result.Error = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "key %q does not exist", make([]byte, cutlinev1.MaxKeyBytes))
	f.finishOperations(1)
	if message := opened.decodeLastResponse().Results[0].Error.Message; len(message) > cutlinev1.MaxErrorMessageBytes {
		t.Errorf("the message has %d bytes", len(message))
	}
}
