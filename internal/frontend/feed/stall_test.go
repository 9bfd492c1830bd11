package feed

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestOnlyFailedReadsStallCatchUp(t *testing.T) {
	hub := &Hub{now: time.Minute}
	w := new(watch)
	w.consumer = &consumer{hub: hub}
	reader := &cursor{subscription: &w.subscription, state: stateCatchingUp}
	w.cursors = []*cursor{reader}
	throttled, unavailable := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, "throttled"), newUnavailableError("down")
	for index, step := range []struct {
		err       error
		isStalled bool
	}{{throttled, false}, {throttled, false}, {unavailable, false}, {unavailable, true}, {nil, false}} {
		reader.recordReadResult(hub.now, step.err)
		hub.now += 2 * watchStallTimeout // The cursor waits for its next read slot.
		if w.isStalled(0) != step.isStalled {
			t.Errorf("after read %d with the error %v, isStalled is %t", index, step.err, !step.isStalled)
		}
	}
}
