package replica

import (
	"testing"

	"github.com/muralto/cutline/internal/platform/clock"
)

func TestCatchUpAfterSuspendIsNoStepOfCell(t *testing.T) {
	f := newFixture(t)
	catchUp, small := clock.Step{Start: 10e6, End: 50e6}, clock.Step{Start: 60e6, End: 61e6}
	f.replica.config.Expiry.FindStepAfter = func(clusterTime int64) (clock.Step, bool) {
		if clusterTime < catchUp.End {
			return catchUp, true
		}
		return small, clusterTime < small.End
	}
	if actual, _ := f.replica.findUnknownStep(); actual != small {
		t.Fatalf("the next step is %+v; expected %+v", actual, small)
	}
}
