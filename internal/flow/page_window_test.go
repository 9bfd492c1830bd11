package flow

import (
	"testing"
	"time"
)

func TestPageWindowFollowsLink(t *testing.T) {
	const roundTrip, pageCount, initialBytes = 200 * time.Millisecond, 4, 256 << 10
	var window PageWindow
	var now time.Duration
	// runRounds returns the bytes of the last round. The round trip of its pings includes the queue of the previous one.
	runRounds := func(bytesPerSecond int) (roundBytes int) {
		var queueDelay time.Duration
		for range 20 {
			var pageBytes int
			for range pageCount {
				pageBytes = max(window.StartPage(roundTrip+queueDelay, now), initialBytes/pageCount)
			}
			roundBytes = pageCount * pageBytes
			queueDelay = time.Duration(roundBytes) * time.Second / time.Duration(bytesPerSecond)
			now += roundTrip + queueDelay
			window.FinishPage(pageBytes, roundTrip+queueDelay)
			for range pageCount - 1 {
				window.FinishPage(0, 0)
			}
		}
		return roundBytes
	}
	for _, bytesPerSecond := range []int{3 << 20, 20 << 20, 5 << 20, 1 << 20, 1 << 30} {
		expected := min(bytesPerSecond/10, maxPageWindowBytes)
		if expected < minPageWindowBytes {
			expected = initialBytes
		}
		if actual := runRounds(bytesPerSecond); actual < expected*9/10 || actual > expected {
			t.Errorf("a round has %d bytes at %d B/s, expected about %d", actual, bytesPerSecond, expected)
		}
	}
	if shareBytes := window.StartPage(roundTrip, now+2*pageWindowIdleTimeout); shareBytes != 0 {
		t.Errorf("the share after an idle period is %d bytes, expected 0", shareBytes)
	}
}
