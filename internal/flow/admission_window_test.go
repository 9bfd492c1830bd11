package flow

import (
	"testing"
	"time"
)

func TestSheddingWindowPacesBurstBelowHalfOfItsLimit(t *testing.T) {
	const limitBytes, requestBytes = 4 << 20, 512
	limit := queueLimit{minBytes: limitBytes}
	for _, isShedding := range []bool{false, true} {
		var window Window
		now := time.Second
		if isShedding {
			window.sheddingUntil = now + sheddingDuration
		}
		for !window.isCongested(now) && window.byteCount.Load() < limitBytes/2 {
			window.changeQueue(1, requestBytes, limit, now)
		}
		if admittedBytes := window.byteCount.Load(); (admittedBytes < limitBytes/4) != isShedding {
			t.Errorf("with isShedding %v, a burst has %d admitted bytes, of a limit of %d", isShedding, admittedBytes, limitBytes)
		}
	}
}

func TestOnlyFirstLateResultShortensQueueAtOnce(t *testing.T) {
	const periodBytes, lateLatency = 4 << 20, maxQueueDelay * 2 / 3
	for previousLatency, expectedBytes := range map[time.Duration]int64{time.Millisecond: periodBytes / 2, lateLatency: periodBytes} {
		var window Window
		window.recordService(periodBytes, previousLatency, false, time.Second)
		for range 2 {
			window.recordService(1, lateLatency, true, time.Second+maxQueueDelay)
		}
		if actualBytes := window.getServedBytes(); actualBytes != expectedBytes {
			t.Errorf("after a period with a latency of %v, the limit is %d bytes; expected %d", previousLatency, actualBytes, expectedBytes)
		}
	}
}

func TestQueueWithoutResultShortensAfterMaxDelay(t *testing.T) {
	const periodBytes = 4 << 20
	for silence, expectedBytes := range map[time.Duration]int64{maxQueueDelay: periodBytes, maxQueueDelay + 1: periodBytes / 2} {
		var window Window
		window.recordService(periodBytes, time.Millisecond, false, time.Second)
		queuedAt := time.Second + maxQueueDelay/2
		window.changeQueue(1, 1, queueLimit{}, queuedAt)
		window.changeQueue(1, 1, queueLimit{}, queuedAt+silence)
		if actualBytes := window.getServedBytes(); actualBytes != expectedBytes {
			t.Errorf("after %v without a result, the limit is %d bytes; expected %d", silence, actualBytes, expectedBytes)
		}
	}
}
