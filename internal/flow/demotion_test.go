package flow

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// testRegion runs one Demotion for each of its reports. Each node hears the penalties of the previous interval.
type testRegion struct {
	reports   []NodeReport
	demotions []Demotion
	now       time.Duration
}

func newTestRegion(nodeCount int) *testRegion {
	region := &testRegion{demotions: make([]Demotion, nodeCount)}
	for index := range nodeCount {
		report := NodeReport{ID: uint64(index + 1), RoundTrip: time.Millisecond, SyncLatency: time.Millisecond}
		region.reports = append(region.reports, report)
	}
	return region
}

func (r *testRegion) runFor(duration time.Duration) {
	for range duration / ComparisonInterval {
		r.now += ComparisonInterval
		heard := slices.Clone(r.reports)
		for index, own := range heard {
			comparison := Comparison{Own: own, Peers: slices.Concat(heard[:index], heard[index+1:])}
			r.reports[index].Penalty = r.demotions[index].UpdatePenalty(comparison, r.now)
		}
	}
}

// waitForPenalty returns the time until the first node has the expected penalty.
func (r *testRegion) waitForPenalty(t *testing.T, expected Penalty) time.Duration {
	t.Helper()
	start := r.now
	for r.reports[0].Penalty != expected {
		if r.now-start > time.Hour {
			t.Fatalf("the penalty is %d after an hour; expected %d", r.reports[0].Penalty, expected)
		}
		r.runFor(ComparisonInterval)
	}
	return r.now - start
}

func (r *testRegion) countPenalized() (nodeCount int) {
	for _, report := range r.reports {
		if report.Penalty > 0 {
			nodeCount++
		}
	}
	return nodeCount
}

func TestOnlyMinorityIsDemoted(t *testing.T) {
	for _, test := range []struct{ nodeCount, slowCount, expectedCount int }{
		{2, 1, 0}, {3, 1, 1}, {3, 2, 0}, {3, 3, 0}, {6, 2, 2}, {6, 3, 0}, {12, 1, 1}, {12, 5, 4}, {12, 12, 0},
	} {
		region := newTestRegion(test.nodeCount)
		for index := range test.slowCount {
			region.reports[index].RoundTrip = 50 * time.Millisecond
		}
		region.runFor(time.Minute)
		if count := region.countPenalized(); count != test.expectedCount {
			t.Errorf("%d nodes are demoted in the case %+v", count, test)
		}
	}
}

func TestDifferentFaultsDemoteOneNodeOfThree(t *testing.T) {
	region := newTestRegion(3)
	region.reports[0].SyncLatency = 50 * time.Millisecond
	region.reports[1].RoundTrip = 50 * time.Millisecond
	region.runFor(time.Minute)
	if region.countPenalized() != 1 || region.reports[0].Penalty != MaxPenalty {
		t.Errorf("the reports are %+v; expected a penalty only in the first", region.reports)
	}
}

func TestDemotedNodeRecoversOnceAllAreSlow(t *testing.T) {
	region := newTestRegion(6)
	region.reports[0].RoundTrip = 50 * time.Millisecond
	region.waitForPenalty(t, MaxPenalty)
	for index := range region.reports {
		region.reports[index].RoundTrip = 50 * time.Millisecond
	}
	region.waitForPenalty(t, 0)
}

func TestDemotionBackoffDoublesAndResets(t *testing.T) {
	region := newTestRegion(6)
	checkBackoff := func(expected time.Duration) {
		t.Helper()
		region.reports[0].RoundTrip = 50 * time.Millisecond
		region.waitForPenalty(t, MaxPenalty)
		region.reports[0].RoundTrip = time.Millisecond
		if backoff := region.waitForPenalty(t, MaxPenalty-1); backoff != expected {
			t.Fatalf("the backoff is %v; expected %v", backoff, expected)
		}
	}
	for _, seconds := range []int{10, 20, 40, 80, 160, 320, 320} {
		checkBackoff(time.Duration(seconds) * time.Second)
	}
	if duration := region.waitForPenalty(t, 0); duration != 14*time.Second {
		t.Errorf("the remaining steps took %v; expected 14s", duration)
	}
	region.runFor(backoffResetTime)
	checkBackoff(10 * time.Second)
}

// The round trips resemble those of 12 machines at their peak: a median of 10 to 30 ms by processor,
// a p99 above 100 ms, one pair at seconds, and a pause of one node for 1 s in every 10.
func TestNoisyRegionDemotesNobody(t *testing.T) {
	const nodeCount, pingInterval = 12, 50 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 2))
	region := newTestRegion(nodeCount)
	drawRoundTrip := func(observer, target int) time.Duration {
		isPaused := target == 2 && region.now%(10*time.Second) < time.Second
		if observer+target == 1 || isPaused {
			return 2 * time.Second
		}
		median := 10 * time.Millisecond
		if target < 3 {
			median *= 3
		}
		return time.Duration(float64(median) * math.Exp(random.NormFloat64()))
	}
	var windows [nodeCount][nodeCount]RoundTripWindow
	for region.now < 5*time.Minute {
		for target := range nodeCount {
			var observed []time.Duration
			for distance := 1; distance < nodeCount; distance++ {
				observer := (target + distance) % nodeCount
				window := &windows[observer][target]
				for range ComparisonInterval / pingInterval {
					window.AddSample(drawRoundTrip(observer, target), region.now+pingInterval)
				}
				observed = append(observed, window.GetUpperQuartile(region.now+ComparisonInterval))
			}
			region.reports[target].RoundTrip = CombineRoundTrips(observed)
		}
		region.runFor(ComparisonInterval)
		if region.countPenalized() > 0 || region.reports[0].RoundTrip == 0 {
			t.Fatalf("the reports at %v are %+v; expected round trips and no penalty", region.now, region.reports)
		}
	}
}

func TestPenaltyCoversItsShareOfKeys(t *testing.T) {
	const keyCount, stride = 80, 12
	for penalty := range MaxPenalty + 1 {
		coveredCount := 0
		for index := range uint64(keyCount) {
			if penalty.CoversKey(index * stride) {
				coveredCount++
			}
		}
		expected := keyCount * int(penalty) / int(MaxPenalty)
		if coveredCount < expected-3 || coveredCount > expected+3 {
			t.Errorf("penalty %d covers %d keys; expected about %d", penalty, coveredCount, expected)
		}
	}
}

func TestRerouteBudgetAdmitsSmallShare(t *testing.T) {
	const readCount = 100_000
	var budget RerouteBudget
	admittedCount := 0
	for range readCount {
		budget.RecordReads(1)
		if budget.AdmitReads(1, time.Second) {
			admittedCount++
		}
	}
	if admittedCount < 5000 || admittedCount > 5000+maxRerouteBurst+1 {
		t.Errorf("%d of %d reads were admitted; expected 5%% and one burst", admittedCount, readCount)
	}
}
