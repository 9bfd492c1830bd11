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
