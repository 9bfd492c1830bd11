package multiraft

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/consensus/transfer"
)

// The running copy has 50 of 100 MiB, and receives 1 MiB in each window, so its rest takes 500 s.
func TestRestartNeedsBottleneckAtSource(t *testing.T) {
	for _, testCase := range []struct {
		name            string
		bytesPerSecond  int64
		localDuration   time.Duration
		slowWindowCount int
		expected        bool
	}{
		{"fast_voter", 10 << 20, 0, 2, true},
		{"failed_probe", 0, 0, 100, false},
		{"slow_own_disk", 10 << 20, 9 * time.Second, 100, false},
		{"gain_below_minimum", 300 << 10, 0, 100, false},
		{"slow_for_less_than_restart", 1 << 20, 0, 9, false},
		{"slow_for_longer_than_restart", 1 << 20, 0, 11, true},
	} {
		rates := sourceRates{windowStartCounts: transfer.ByteCounts{Copied: 50 << 20, Remaining: 50 << 20}, slowWindowCount: testCase.slowWindowCount}
		if actual := rates.isRestartFaster(testCase.bytesPerSecond, 1<<20, testCase.localDuration); actual != testCase.expected {
			t.Errorf("%s: isRestartFaster is %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}

// A probe may overestimate every source, as on links that permit a burst.
func TestEachRestartDoublesRequiredSlowWindows(t *testing.T) {
	rates := sourceRates{windowStartCounts: transfer.ByteCounts{Copied: 50 << 20, Remaining: 50 << 20}}
	for rates.probedChangeCount = range 10 {
		rates.slowWindowCount = 1
		for !rates.isRestartFaster(100<<20, 1<<20, 0) && rates.slowWindowCount < 1<<10 {
			rates.slowWindowCount++
		}
		if expected := 1 << rates.probedChangeCount; rates.slowWindowCount != expected {
			t.Errorf("the restart after %d changes needs %d slow windows, expected %d", rates.probedChangeCount, rates.slowWindowCount, expected)
		}
	}
}
