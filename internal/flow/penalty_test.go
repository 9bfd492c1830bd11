package flow

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const testTickInterval = 50 * time.Millisecond

// testRegion runs one PenaltyController for each of its reports. Each node hears the reports of the previous tick.
type testRegion struct {
	reports     []NodeReport
	controllers []PenaltyController
	now         time.Duration
	// If getWait is set, each node judges the others by it, which replaces the Lateness of reports.
	getWait func(observer, target int) (wait time.Duration, isAnswered bool)
	judges  []ProgressJudge
	// progress has the peers of each node, in the order of their distance from it.
	progress [][]*PeerProgress
}

func newTestRegion(nodeCount int) *testRegion {
	region := &testRegion{controllers: make([]PenaltyController, nodeCount), judges: make([]ProgressJudge, nodeCount)}
	for index := range nodeCount {
		region.reports = append(region.reports, NodeReport{ID: uint64(index + 1), CPUShortage: 1})
		peers := make([]*PeerProgress, nodeCount-1)
		for peerIndex := range peers {
			peers[peerIndex] = new(PeerProgress)
		}
		region.progress = append(region.progress, peers)
	}
	return region
}

func (r *testRegion) judgeNodes() {
	observed := make([][]Lateness, len(r.reports))
	regionWait := Comparison{Peers: r.reports}.GetRegionWait()
	for observer, peers := range r.progress {
		for index, peer := range peers {
			target := (observer + 1 + index) % len(r.reports)
			observed[target] = append(observed[target], peer.GetLateness(r.now))
			if wait, isAnswered := r.getWait(observer, target); isAnswered {
				peer.RecordAnswer(wait)
			} else {
				peer.RecordUnanswered(wait)
			}
		}
		r.judges[observer].JudgePeers(peers, regionWait, regionWait, r.now)
		r.reports[observer].UsualWait = r.judges[observer].GetUsualWait()
	}
	for index := range r.reports {
		r.reports[index].Lateness = CombineLateness(observed[index])
	}
}

func (r *testRegion) runFor(duration time.Duration) {
	for range duration / testTickInterval {
		r.now += testTickInterval
		if r.getWait != nil {
			r.judgeNodes()
		}
		heard := slices.Clone(r.reports)
		for index, own := range heard {
			comparison := Comparison{Own: own, Peers: slices.Concat(heard[:index], heard[index+1:])}
			r.reports[index].Penalty = r.controllers[index].UpdatePenalty(comparison, r.now)
		}
	}
}

// delayNodes gives the first slowCount nodes a wait of 50 ms, and the others one of 1 ms.
func (r *testRegion) delayNodes(slowCount int) {
	r.getWait = func(_, target int) (time.Duration, bool) {
		if target < slowCount {
			return 50 * time.Millisecond, true
		}
		return time.Millisecond, true
	}
}

// waitForPenalty returns the time until the first node has the expected penalty.
func (r *testRegion) waitForPenalty(t *testing.T, expected Penalty) time.Duration {
	t.Helper()
	start := r.now
	for r.reports[0].Penalty != expected {
		if r.now-start > 10*time.Minute {
			t.Fatalf("the penalty is %d after 10 minutes; expected %d", r.reports[0].Penalty, expected)
		}
		r.runFor(testTickInterval)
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

func TestSlowNodeLosesAllWorkWithinHalfSecond(t *testing.T) {
	region := newTestRegion(3)
	region.delayNodes(0)
	region.runFor(time.Second)
	region.delayNodes(1)
	if duration := region.waitForPenalty(t, MaxPenalty); duration > 500*time.Millisecond {
		t.Errorf("the node has lost its work after %v; expected at most 500ms", duration)
	}
	region.runFor(persistenceDelay - testTickInterval)
	if region.controllers[0].IsPersistent() {
		t.Errorf("the penalty is persistent before %v", persistenceDelay)
	}
	if region.runFor(testTickInterval); !region.controllers[0].IsPersistent() {
		t.Errorf("the penalty is not persistent after %v", persistenceDelay)
	}
}

// getStallWait returns the wait for a node at sinceStart after the start of a stall. Its catch-up lasts as long as the stall.
func getStallWait(sinceStart, stallDuration, normalWait time.Duration) (wait time.Duration, isAnswered bool) {
	if sinceStart < stallDuration {
		return max(sinceStart, normalWait), false
	}
	return max(2*stallDuration-sinceStart, normalWait), true
}

func TestOnlyRepeatedStallsMoveWork(t *testing.T) {
	for _, test := range []struct {
		stallDuration, period time.Duration
		expected              Penalty
	}{
		{50 * time.Millisecond, 200 * time.Millisecond, MaxPenalty},
		{50 * time.Millisecond, time.Second, 0},
		{200 * time.Millisecond, 2 * time.Second, 0},
		{400 * time.Millisecond, 4 * time.Second, 0},
		{3 * time.Second, 6 * time.Second, MaxPenalty},
	} {
		region := newTestRegion(6)
		region.getWait = func(_, target int) (time.Duration, bool) {
			if target != 0 {
				return 5 * time.Millisecond, true
			}
			return getStallWait(region.now%test.period, test.stallDuration, 5*time.Millisecond)
		}
		for _, duration := range []time.Duration{2 * time.Second, time.Minute} {
			if region.runFor(duration); region.reports[0].Penalty != test.expected {
				t.Errorf("the penalty is %d at %v in the case %+v", region.reports[0].Penalty, region.now, test)
			}
		}
	}
}

func TestOnlyMinorityIsDemoted(t *testing.T) {
	for _, test := range []struct{ nodeCount, slowCount, expectedCount int }{
		{2, 1, 0}, {3, 1, 1}, {3, 2, 0}, {3, 3, 0}, {6, 2, 2}, {6, 3, 0}, {12, 1, 1}, {12, 5, 4}, {12, 12, 0},
	} {
		region := newTestRegion(test.nodeCount)
		region.delayNodes(test.slowCount)
		region.runFor(time.Minute)
		if count := region.countPenalized(); count != test.expectedCount {
			t.Errorf("%d nodes are demoted in the case %+v", count, test)
		}
	}
}

func TestDifferentFaultsDemoteOneNodeOfThree(t *testing.T) {
	region := newTestRegion(3)
	region.reports[0].Lateness = 1
	region.reports[1].Lateness = 1
	region.runFor(time.Second)
	settled := slices.Clone(region.reports)
	region.runFor(time.Minute)
	if sum := settled[0].Penalty + settled[1].Penalty; sum != MaxPenalty || !slices.Equal(settled, region.reports) {
		t.Errorf("the reports are %+v, and then %+v; expected constant penalties with the sum %d", settled, region.reports, MaxPenalty)
	}
}

// Each of two nodes is late whenever the other one has the penalty.
func TestPenaltyYieldsToSlowerNodeOnlyOnce(t *testing.T) {
	region := newTestRegion(3)
	region.reports[0].Lateness = 1
	region.waitForPenalty(t, MaxPenalty)
	for index, expected := range []Penalty{0, MaxPenalty, MaxPenalty} {
		region.reports[index%2].Lateness, region.reports[1-index%2].Lateness = 0, 1
		if region.runFor(2 * time.Second); region.reports[0].Penalty != expected {
			t.Fatalf("the penalty is %d in step %d; expected %d", region.reports[0].Penalty, index, expected)
		}
	}
}

func TestDemotedNodeRecoversOnceAllAreSlow(t *testing.T) {
	region := newTestRegion(6)
	region.delayNodes(1)
	region.waitForPenalty(t, MaxPenalty)
	region.delayNodes(6)
	region.waitForPenalty(t, 0)
}

func TestNodeRegainsNoWorkWhileItLacksCPUTime(t *testing.T) {
	region := newTestRegion(6)
	region.reports[0].Lateness, region.reports[0].CPUShortage = 1, time.Second/2
	region.waitForPenalty(t, MaxPenalty)
	region.reports[0].Lateness = 0
	if region.runFor(2 * time.Minute); region.reports[0].Penalty != MaxPenalty {
		t.Errorf("the penalty has fallen to %d", region.reports[0].Penalty)
	}
	region.reports[0].CPUShortage = 1
	region.waitForPenalty(t, 0)
}

func TestDemotionBackoffDoublesAndResets(t *testing.T) {
	region := newTestRegion(6)
	checkBackoff := func(expected time.Duration) {
		t.Helper()
		region.reports[0].Lateness = 1
		region.waitForPenalty(t, MaxPenalty)
		region.reports[0].Lateness = 0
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
	region.runFor(backoffResetTime + time.Second)
	checkBackoff(10 * time.Second)
}

// The round trips resemble those of 12 machines at their peak: a median of 10 to 30 ms by processor,
// a p99 above 100 ms, one pair at seconds, and a pause of one node for 1 s in every 10.
func TestNoisyRegionDemotesNobody(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	region := newTestRegion(12)
	region.getWait = func(observer, target int) (time.Duration, bool) {
		if observer+target == 1 {
			return 2 * time.Second, true
		}
		if sincePause := region.now % (10 * time.Second); target == 2 && sincePause <= time.Second {
			return sincePause, sincePause == time.Second
		}
		median := 10 * time.Millisecond
		if target < 3 {
			median *= 3
		}
		return time.Duration(float64(median) * math.Exp(random.NormFloat64())), true
	}
	for region.now < 5*time.Minute {
		if region.runFor(testTickInterval); region.countPenalized() > 0 {
			t.Fatalf("the reports at %v are %+v; expected no penalty", region.now, region.reports)
		}
	}
}

// Each of 12 nodes stalls for 20 to 200 ms at random, once in 3 s on average.
func TestRandomStallsOfAllNodesMoveNoWork(t *testing.T) {
	const nodeCount = 12
	random := rand.New(rand.NewPCG(1, 2))
	var starts, durations [nodeCount]time.Duration
	region := newTestRegion(nodeCount)
	region.getWait = func(_, target int) (time.Duration, bool) {
		normalWait := time.Duration(float64(8*time.Millisecond) * math.Exp(random.NormFloat64()/2))
		return getStallWait(region.now-starts[target], durations[target], normalWait)
	}
	for region.now < 5*time.Minute {
		for index := range nodeCount {
			if time.Duration(random.Int64N(int64(3*time.Second))) < testTickInterval {
				starts[index], durations[index] = region.now, time.Duration(float64(20*time.Millisecond)*math.Pow(10, random.Float64()))
			}
		}
		if region.runFor(testTickInterval); region.countPenalized() > 0 {
			t.Fatalf("the reports at %v are %+v; expected no penalty", region.now, region.reports)
		}
	}
}

func TestSlowCauseIsResourceThatExceedsRegion(t *testing.T) {
	const normal, slow = time.Millisecond, 80 * time.Millisecond
	for _, test := range []struct {
		own      NodeReport
		expected SlowCause
	}{
		{NodeReport{SyncLatency: slow}, SlowDisk},
		{NodeReport{SyncLatency: slow, LoopDelay: slow / 2}, SlowCPU},
		{NodeReport{SyncLatency: slow, CPUShortage: time.Second / 2}, SlowCPU},
		{NodeReport{RoundTrip: slow}, SlowLink},
	} {
		own, healthy := test.own, NodeReport{SyncLatency: normal, LoopDelay: normal, CPUShortage: normal}
		own.SyncLatency, own.LoopDelay = cmp.Or(own.SyncLatency, normal), cmp.Or(own.LoopDelay, normal)
		if cause := (Comparison{Own: own, Peers: []NodeReport{healthy, healthy}}).FindSlowCause(); cause != test.expected {
			t.Errorf("the cause is %q in the case %+v", cause, test)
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

func TestHedgeBudgetAdmitsSmallShare(t *testing.T) {
	const readCount = 100_000
	var budget HedgeBudget
	admittedCount := 0
	for range readCount {
		budget.RecordRequest()
		if budget.AdmitHedge(time.Second) {
			admittedCount++
		}
	}
	if admittedCount < 5000 || admittedCount > 5000+hedgeBurst+1 {
		t.Errorf("%d of %d reads were admitted; expected 5%% and one burst", admittedCount, readCount)
	}
}

// Two of six nodes are slow, and a third has most of its followers on them.
func TestSlowZoneDoesNotRaiseRegionWait(t *testing.T) {
	healthy, delayed := NodeReport{UsualWait: time.Millisecond}, NodeReport{UsualWait: time.Second}
	comparison := Comparison{Own: healthy, Peers: []NodeReport{healthy, healthy, delayed, delayed, delayed}}
	if wait := comparison.GetRegionWait(); wait != healthy.UsualWait {
		t.Errorf("the wait of the region is %v; expected %v", wait, healthy.UsualWait)
	}
}
