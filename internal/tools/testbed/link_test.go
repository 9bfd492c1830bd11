//go:build linux

package testbed

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const testMedianDelay = time.Millisecond

// sendPackets returns the sorted delays of the packets that arrive, and fails if one overtakes another.
func sendPackets(t *testing.T, packetCount int, interval time.Duration, impairment Impairment) (delays []time.Duration) {
	t.Helper()
	tested, random := link{medianDelay: testMedianDelay}, rand.New(rand.NewPCG(1, 2))
	var lastArrivalAt time.Duration
	for index := range packetCount {
		now := time.Duration(index) * interval
		arrivalAt, isLost := tested.schedulePacket(now, impairment, random)
		if isLost {
			continue
		}
		if arrivalAt <= lastArrivalAt {
			t.Fatalf("packet %d arrives at %v, but its predecessor at %v", index, arrivalAt, lastArrivalAt)
		}
		lastArrivalAt = arrivalAt
		delays = append(delays, arrivalAt-now)
	}
	slices.Sort(delays)
	return delays
}

func checkQuantile(t *testing.T, delays []time.Duration, share float64, expected time.Duration) {
	t.Helper()
	if actual := delays[int(share*float64(len(delays)))]; math.Abs(float64(actual)/float64(expected)-1) > 0.08 {
		t.Errorf("quantile %v of the delay is %v; expected %v within 8%%", share, actual, expected)
	}
}

func TestJitterHasLongTail(t *testing.T) {
	delays := sendPackets(t, 200_000, time.Second, Impairment{})
	checkQuantile(t, delays, 0.5, testMedianDelay)
	checkQuantile(t, delays, 0.99, testMedianDelay*28/10)
	checkQuantile(t, delays, 0.999, testMedianDelay*52/10)
}

func TestBusyLinkKeepsMedianDelay(t *testing.T) {
	checkQuantile(t, sendPackets(t, 500_000, 10*time.Microsecond, Impairment{}), 0.5, testMedianDelay)
}

func TestImpairmentDelaysAndDropsPackets(t *testing.T) {
	delays := sendPackets(t, 100_000, time.Second, Impairment{Delay: 50 * time.Millisecond, LossShare: 0.3})
	checkQuantile(t, delays, 0.5, 51*time.Millisecond)
	if len(delays) < 69_000 || len(delays) > 71_000 {
		t.Errorf("%d of 100000 packets arrived; expected about 70000", len(delays))
	}
}
