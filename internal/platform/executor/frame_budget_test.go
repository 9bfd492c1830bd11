package executor

import (
	"math"
	"testing"
	"time"
)

// loopModel is a loop whose client sockets take all the time that its other work and their interval leave.
type loopModel struct {
	frameBudget
	now time.Duration
}

// runPeriods returns the share of the sockets in the last period. cycleCost is the cost of one frame on each socket.
func (m *loopModel) runPeriods(periodCount int, workShare float64, cycleCost time.Duration) (socketShare float64) {
	for range periodCount {
		socketShare = min(1-workShare, float64(cycleCost)/float64(max(m.intervals[ClientTraffic], 1)))
		m.socketTimes[ClientTraffic] = time.Duration(socketShare * float64(budgetPeriod))
		m.recordWait(m.now+time.Duration((workShare+socketShare)*float64(budgetPeriod)), m.now+budgetPeriod)
		m.now += budgetPeriod
	}
	return socketShare
}

func TestFrameIntervalConvergesToBudget(t *testing.T) {
	for name, test := range map[string]struct{ workShare, expectedShare float64 }{
		"sockets use the spare time": {0.1, maxBusyShare - 0.1},
		"sockets keep their share":   {0.95 - maxSocketShare, maxSocketShare},
	} {
		var model loopModel
		share := model.runPeriods(100, test.workShare, time.Millisecond)
		if math.Abs(share-test.expectedShare) > 0.01 || model.intervals[PeerTraffic] != 0 {
			t.Errorf("%s: the share is %v at the intervals %v; expected %v", name, share, model.intervals, test.expectedShare)
		}
	}
}

func TestClientsBelowTheirFullShareGetAShortInterval(t *testing.T) {
	var model loopModel
	model.runPeriods(100, 0.75, time.Millisecond)
	if interval := model.intervals[ClientTraffic]; interval < time.Millisecond || interval >= fullShareInterval {
		t.Fatalf("the interval is %v; expected at least 1ms, and less than %v", interval, fullShareInterval)
	}
}

func TestLoopThatOtherWorkSaturatesHasNoFrameInterval(t *testing.T) {
	var model loopModel
	model.runPeriods(100, 0.95, time.Millisecond)
	if interval := model.intervals[ClientTraffic]; interval != 0 {
		t.Fatalf("the interval is %v; expected 0", interval)
	}
}

func TestFrameIntervalIsBoundedAndEndsWithOneLongWait(t *testing.T) {
	var model loopModel
	model.runPeriods(100, 0.1, time.Second)
	if interval := model.intervals[ClientTraffic]; interval != MaxFrameInterval {
		t.Fatalf("the interval under overload is %v; expected %v", interval, MaxFrameInterval)
	}
	model.recordWait(model.now, model.now+budgetPeriod)
	if interval := model.intervals[ClientTraffic]; interval != 0 {
		t.Fatalf("the interval after an idle period is %v; expected 0", interval)
	}
}
