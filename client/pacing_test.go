package client

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

func TestSendIntervalFollowsQueueingDelay(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	paced, now := &connection{roundTrip: roundTrip}, time.Duration(0)
	for _, step := range []struct {
		name     string
		delays   []time.Duration
		duration time.Duration
		expected time.Duration
	}{
		{"distance alone", []time.Duration{0}, time.Second, minSendInterval},
		{"some slow operations", []time.Duration{time.Second, 0, time.Second}, time.Second, minSendInterval},
		{"a brief delay", []time.Duration{time.Second}, latencyWindow / 2, minSendInterval},
		{"congestion", []time.Duration{6 * time.Millisecond, time.Second}, time.Second, 2 * time.Millisecond},
		{"overload", []time.Duration{time.Second}, time.Second, maxSendInterval},
		{"the first fast result", []time.Duration{0}, time.Millisecond, minSendInterval},
	} {
		for endAt := now + step.duration; now < endAt; now += time.Millisecond {
			for _, delay := range step.delays {
				paced.latency.addSample(roundTrip+delay, now)
			}
		}
		if actual, fixed := paced.getSendInterval(0), paced.getSendInterval(-1); actual != step.expected || fixed != -1 {
			t.Errorf("%s: the interval is %v, and %v if configured; expected %v and -1ns", step.name, actual, fixed, step.expected)
		}
	}
}

func TestSendIntervalFollowsTheNodeUpToALimit(t *testing.T) {
	paced := new(connection)
	for suggested, expected := range map[uint32]time.Duration{
		0: minSendInterval, 7000: 7 * time.Millisecond, 1 << 30: flow.MaxPacketInterval,
	} {
		var buffer cutlinev1.ResponseBuffer
		if err := buffer.Decode(cutlinev1.AppendSendInterval(nil, time.Duration(suggested)*time.Microsecond)); err != nil {
			t.Fatal(err)
		}
		paced.recordResponse(&buffer.Response, time.Second)
		if actual := paced.getSendInterval(0); actual != expected {
			t.Errorf("after a suggestion of %d µs the interval is %v, expected %v", suggested, actual, expected)
		}
	}
}
