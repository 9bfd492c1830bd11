package feed

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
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

func TestChangeFeedFailsOnlyForUnansweredReads(t *testing.T) {
	const now = time.Minute
	for name, test := range map[string]struct {
		reader    cursor
		isFailure bool
	}{
		"waiting for a read slot": {cursor{state: stateCatchingUp}, false},
		"recent read":             {cursor{state: stateCatchingUp, readStartedAt: now - time.Second}, false},
		"unanswered read":         {cursor{state: stateCatchingUp, readStartedAt: now - stallTimeout}, true},
		"failed reads":            {cursor{state: stateCatchingUp, failedReadAt: 1, failureDuration: stallTimeout}, true},
		"silent tail":             {cursor{state: stateTailing}, true},
	} {
		hasFailed := false
		f := &ChangeFeed{cuts: []*cutlinev1.Cut{{}}, reader: func(_ *cutlinev1.ChangesResponse, err error) { hasFailed = err != nil }}
		f.state = consumer{hub: &Hub{now: now, cursorUnits: flow.NewAccount(maxCursorCount)}, stream: f, isWaiting: true, isScheduled: true}
		f.consumer, f.cursors = &f.state, []*cursor{&test.reader}
		test.reader.subscription, test.reader.limit = &f.subscription, 1
		f.checkTimers()
		if hasFailed != test.isFailure || f.isHeartbeatDue == test.isFailure {
			t.Errorf("%s: hasFailed is %t and isHeartbeatDue is %t", name, hasFailed, f.isHeartbeatDue)
		}
	}
}
