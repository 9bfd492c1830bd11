package flow

import (
	"testing"
	"time"
)

// simulateWindow sends batches for a minute to a node that serves bytesPerSecond, and signals overload above
// 16 MiB or 750 ms of queued work. It returns the rate and the longest queueing delay of the second half.
func simulateWindow(
	clientCount int, bytesPerSecond float64, roundTrip time.Duration,
) (rate float64, maxDelay time.Duration) {
	const batchBytes, duration = 128 << 10, time.Minute
	type write struct {
		window                *WriteWindow
		startedAt, finishesAt time.Duration
		hasRefusal            bool
	}
	var writes []write
	var idleAt time.Duration
	fillWindow := func(window *WriteWindow, now time.Duration) {
		for window.StartWrite(batchBytes) {
			delay := max(idleAt-now, 0)
			idleAt = now + delay + time.Duration(batchBytes/bytesPerSecond*float64(time.Second))
			hasRefusal := delay > 750*time.Millisecond || len(writes)*batchBytes >= 16<<20
			writes = append(writes, write{window, now, idleAt + roundTrip, hasRefusal})
			if now > duration/2 {
				rate += batchBytes / (duration / 2).Seconds()
				maxDelay = max(maxDelay, delay)
			}
		}
	}
	for range clientCount {
		fillWindow(new(NewWriteWindow()), 0)
	}
	for writes[0].finishesAt < duration {
		oldest := writes[0]
		writes = writes[1:]
		oldest.window.FinishWrite(batchBytes, oldest.startedAt, oldest.finishesAt, oldest.hasRefusal)
		fillWindow(oldest.window, oldest.finishesAt)
	}
	return rate, maxDelay
}

func TestWriteWindowUsesCapacityWithShortQueue(t *testing.T) {
	for _, test := range []struct {
		name           string
		clientCount    int
		bytesPerSecond float64
		roundTrip      time.Duration
	}{
		{"throttled", 1, 512 << 10, time.Millisecond},
		{"local", 1, 500 << 20, 5 * time.Millisecond},
		{"distant", 1, 30 << 20, 300 * time.Millisecond},
		{"shared", 12, 80 << 20, 100 * time.Millisecond},
	} {
		rate, maxDelay := simulateWindow(test.clientCount, test.bytesPerSecond, test.roundTrip)
		t.Logf("%s: %.0f%% of the capacity, with a delay of up to %v", test.name, 100*rate/test.bytesPerSecond, maxDelay)
		if rate < 0.9*test.bytesPerSecond || maxDelay > 750*time.Millisecond {
			t.Errorf("%s: expected at least 90%% of the capacity, and a delay of at most 750 ms", test.name)
		}
	}
}
