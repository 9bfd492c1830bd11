package flow

import (
	"testing"
	"time"
)

func TestOutagePostponesSheddingByBoundedTime(t *testing.T) {
	for outageDuration, expected := range map[time.Duration]time.Duration{
		0:               2 * time.Second,
		2 * time.Second: 6*time.Second + sendPeriod,
		time.Minute:     10*time.Second + sendPeriod,
	} {
		var window SendWindow
		var now time.Duration
		for !window.IsShedding() && now < time.Hour {
			now += sendPeriod
			for range 100 {
				window.RecordSubmission()
			}
			if now <= outageDuration {
				window.RecordOutage()
			} else {
				window.RecordService(RequestOverheadBytes)
				window.RecordOverload(RequestOverheadBytes, 0, now)
			}
			window.AdvancePeriod(now)
		}
		if delay := now - outageDuration; delay != expected {
			t.Errorf("shedding starts %v after an outage of %v; expected %v", delay, outageDuration, expected)
		}
	}
}

func TestSheddingNeedsRefusalsAndWaitsAfterFailover(t *testing.T) {
	// countPeriods returns the periods until a window sheds, if it serves a quarter of the requests.
	const maxPeriodCount = 12
	countPeriods := func(recordEvents func(window *SendWindow, period int)) (period int) {
		var window SendWindow
		window.AddUsedBytes(1 << 30)
		window.RecordOutage()
		for ; period < maxPeriodCount && !window.IsShedding(); period++ {
			for range 100 {
				window.RecordService(0)
				for range 4 {
					window.RecordSubmission()
				}
			}
			window.CheckSpace(0)
			recordEvents(&window, period)
			window.AdvancePeriod(time.Duration(period) * sendPeriod)
		}
		return period
	}
	if count := countPeriods(func(*SendWindow, int) {}); count != maxPeriodCount {
		t.Errorf("a window without refusals sheds after %d periods", count)
	}
	for failoverPeriod, expected := range map[int]int{-1: sustainedPeriodCount, 2: 10} {
		count := countPeriods(func(window *SendWindow, period int) {
			window.RecordOverload(1, 0, 0)
			if period == failoverPeriod {
				window.RecordFailover()
			}
		})
		if count != expected {
			t.Errorf("with failoverPeriod %d, it sheds after %d periods; expected %d", failoverPeriod, count, expected)
		}
	}
}
