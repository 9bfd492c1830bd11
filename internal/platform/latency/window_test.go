package latency

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestP99MatchesSortedDurations(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for scale := 100 * time.Microsecond; scale < 2*time.Second; scale = scale * 3 / 2 {
		var window Window
		window.Advance(0)
		durations := make([]time.Duration, 10_000)
		for index := range durations {
			durations[index] = time.Duration(random.ExpFloat64() * float64(scale))
			window.AddDuration(durations[index])
		}
		slices.Sort(durations)
		expected := durations[len(durations)*99/100]
		if actual := window.GetP99(0); (actual - expected).Abs() > expected/20 {
			t.Errorf("the p99 is %v; expected %v", actual, expected)
		}
	}
}

func TestP99ForgetsOldDurations(t *testing.T) {
	var window Window
	addDuration := func(duration, now time.Duration) {
		window.Advance(now)
		window.AddDuration(duration)
	}
	requireP99 := func(expected, now time.Duration) {
		t.Helper()
		if actual := window.GetP99(now); (actual - expected).Abs() > expected/4 {
			t.Errorf("the p99 at %v is %v; expected %v", now, actual, expected)
		}
	}
	requireP99(0, 0)
	addDuration(time.Second, 0)
	addDuration(time.Millisecond, 0)
	addDuration(time.Millisecond, 5*time.Second)
	requireP99(time.Second, WindowLength-1)
	requireP99(time.Millisecond, WindowLength)
	requireP99(0, 5*time.Second+WindowLength)
	addDuration(20*time.Millisecond, time.Hour)
	requireP99(20*time.Millisecond, time.Hour)
}
