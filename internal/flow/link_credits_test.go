package flow

import (
	"testing"
	"time"
)

func TestLinkIsLateUntilItAnswers(t *testing.T) {
	var credits LinkCredits
	checkLateness := func(description string, now time.Duration, expected bool) {
		t.Helper()
		if isLate := credits.IsLate(now, MinLateWriteAge); isLate != expected {
			t.Errorf("%s: IsLate is %t; expected %t", description, isLate, expected)
		}
	}
	checkLateness("idle", time.Second, false)
	credits.RecordRequest(100, time.Second)
	checkLateness("recent request", 1050*time.Millisecond, false)
	checkLateness("probe due", 1150*time.Millisecond, false)
	probe := credits.RecordRequest(100, 1150*time.Millisecond)
	checkLateness("unanswered", 1160*time.Millisecond, true)
	credits.RecordAnswer(probe)
	checkLateness("answered", 1170*time.Millisecond, false)
}
