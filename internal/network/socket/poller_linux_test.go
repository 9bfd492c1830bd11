package socket

import (
	"testing"
	"time"
)

func TestOnlyCongestionLengthensThePollInterval(t *testing.T) {
	const interval, shortRound = time.Millisecond, 50 * time.Microsecond
	for name, test := range map[string]struct{ roundDuration, congestedInterval, expected time.Duration }{
		"short rounds on a fast network": {shortRound, interval, idleFactor * shortRound},
		"long rounds on a fast network":  {interval, interval / 2, interval},
		"short rounds on a slow network": {shortRound, 3 * interval, 3 * interval},
	} {
		config := PollerConfig{
			Interval:             interval,
			GetCongestedInterval: func() time.Duration { return test.congestedInterval },
		}
		if actual := config.getLoadedInterval(test.roundDuration); actual != test.expected {
			t.Errorf("%s: the interval is %v, expected %v", name, actual, test.expected)
		}
	}
}
