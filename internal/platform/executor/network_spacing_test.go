package executor

import (
	"testing"
	"time"
)

func TestSpacingFollowsQueueDelay(t *testing.T) {
	const millisecond = time.Millisecond
	var loop EventLoop
	for _, test := range []struct {
		name                    string
		roundTrip, turnDuration time.Duration
		// expected holds the interval of clients, that of peers, and the pause after the turn.
		expected [3]time.Duration
	}{
		{"queues", 11 * millisecond, 0, [3]time.Duration{8 * millisecond, 2 * millisecond, millisecond / 2}},
		{"long turn", 11 * millisecond, millisecond, [3]time.Duration{8 * millisecond, 2 * millisecond, 0}},
		{"collapse", time.Second, millisecond / 2, [3]time.Duration{16 * millisecond, 4 * millisecond, millisecond / 2}},
		{"distant zones", 3 * millisecond, 0, [3]time.Duration{}},
	} {
		loop.SetRoundTrip(test.roundTrip)
		actual := [3]time.Duration{
			loop.GetFrameInterval(ClientTraffic), loop.GetFrameInterval(PeerTraffic), loop.getTurnPause(test.turnDuration),
		}
		if actual != test.expected {
			t.Errorf("%s: the intervals and the pause are %v; expected %v", test.name, actual, test.expected)
		}
	}
}

func TestOnlyLongWaitStartsBurstOfTurns(t *testing.T) {
	var spacing NetworkSpacing
	var burst turnBurst
	spacing.SetRoundTrip(11 * time.Millisecond)
	turnCount := 0
	for burst.recordWait(4*time.Millisecond, &spacing); burst.remainingCount > 0 && turnCount < 1000; turnCount++ {
		burst.recordWait(3*time.Millisecond, &spacing)
	}
	if turnCount != burstTurnCount {
		t.Errorf("%d turns had no pause; expected %d", turnCount, burstTurnCount)
	}
}

func TestIntervalOfClientsGrowsWithTheirNumber(t *testing.T) {
	const millisecond = time.Millisecond
	var loop EventLoop
	for _, test := range []struct {
		roundTrip time.Duration
		busyCount int
		expected  time.Duration
	}{
		{11 * millisecond, 1, 8 * millisecond},
		{11 * millisecond, 16, 8 * millisecond},
		{11 * millisecond, 64, 16 * millisecond},
		{time.Second, 256, 64 * millisecond},
		{time.Second, 100_000, MaxClientInterval},
		{3 * millisecond, 100_000, 0},
	} {
		loop.SetRoundTrip(test.roundTrip)
		loop.SetClientCount(test.busyCount)
		if actual := loop.GetFrameInterval(ClientTraffic); actual != test.expected {
			t.Errorf("the interval is %v for %+v", actual, test)
		}
	}
}
