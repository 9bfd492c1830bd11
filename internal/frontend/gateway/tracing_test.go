package gateway

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/tracing"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
)

// stallingClock advances within a turn, which a simulated clock does not.
type stallingClock struct {
	clock.Clock
	stalledDuration time.Duration
}

func (c *stallingClock) GetElapsed() time.Duration { return c.Clock.GetElapsed() + c.stalledDuration }

func TestStallBeforeResponsesMakesCallsSlow(t *testing.T) {
	const stall, callCount = 200 * time.Millisecond, 3
	f := newFixture(t)
	stalling := &stallingClock{Clock: f.front.config.Clock}
	f.front.config.Clock = stalling
	f.answer = func(int) *cutlinev1.Result { return &cutlinev1.Result{Revision: 1} }
	for range callCount {
		put := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("key")}
		f.startOperation(put, func(result *cutlinev1.Result) {
			stalling.stalledDuration = stall
			f.recordResult(result)
		})
	}
	f.awaitResults(t, callCount)
	count, _, countsByBound := f.statistics.Writes.GetTotals()
	if slowCount := count - countsByBound[0.128]; slowCount != callCount {
		t.Errorf("the histogram has %d slow writes; expected %d", slowCount, callCount)
	}

	var listed []*cutlinev1.SlowRequest
	service := tracing.NewService(tracing.Config{
		Endpoint: f.config.Endpoint, Clock: stalling, Recorders: f.ListRecorders(), Worker: f.config.Loop,
		GetDirectory: func() *directory.Directory { return f.routes.Load().directory },
	})
	setListed := func(response *cutlinev1.ListSlowRequestsResponse, _ error) { listed = response.GetRequests() }
	service.ListSlowRequests(new(cutlinev1.ListSlowRequestsRequest), time.Second, setListed)
	// The scripted peers do not answer, so the query lasts until its timeout.
	f.scheduler.RunFor(2 * time.Second)
	for _, slow := range listed {
		last := slow.Stages[len(slow.Stages)-1]
		if string(slow.Key) == "key" && last.Stage == "response" && last.DurationUs == stall.Microseconds() {
			return
		}
	}
	t.Errorf("the slow requests are %v; expected one with a response stage of %v", listed, stall)
}
