package flow_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const (
	floorRate = 8 << 20
	pageBytes = 1 << 20
	// linkRate is the speed of the resource that a schedulerModel shares between pages and requests.
	linkRate = 1 << 30
)

// schedulerModel runs greedy streams through a Scheduler, and foreground requests beside them.
type schedulerModel struct {
	*flow.Scheduler
	scheduler *environment.Scheduler
	// getLatency returns the latency of a request at a background rate. No request runs while it is nil.
	getLatency  func(bytesPerSecond float64) time.Duration
	linkFreeAt  time.Duration
	recentBytes float64
	longestWait time.Duration
}

func newSchedulerModel() *schedulerModel {
	m := &schedulerModel{scheduler: environment.NewScheduler(1)}
	m.Scheduler = flow.NewScheduler(flow.SchedulerConfig{
		FloorBytesPerSecond: floorRate,
		GetElapsed:          m.scheduler.GetTime,
		PostAfter:           func(delay time.Duration, task func()) { m.scheduler.Schedule(delay, task) },
	})
	random := rand.New(rand.NewPCG(1, 2))
	var sendRequest func()
	sendRequest = func() {
		// recentBytes covers about the last 100 ms.
		m.recentBytes *= 0.98
		if m.getLatency != nil {
			latency := m.getLatency(10 * m.recentBytes)
			m.RecordRequest(time.Duration(float64(latency)*(0.7+0.3*random.Float64())), flow.RequestOverheadBytes)
		}
		m.scheduler.Schedule(2*time.Millisecond, sendRequest)
	}
	sendRequest()
	return m
}

func (m *schedulerModel) startStream() {
	requestedAt := m.scheduler.GetTime()
	size := m.Scans.GetPageBytes(pageBytes, 0)
	m.Scans.AdmitWork(0, size, func() {
		now := m.scheduler.GetTime()
		m.longestWait = max(m.longestWait, now-requestedAt)
		m.recentBytes += float64(size)
		m.linkFreeAt = max(m.linkFreeAt, now) + time.Duration(size)*time.Second/linkRate
		m.scheduler.Schedule(m.linkFreeAt-now, m.startStream)
	})
}

func (m *schedulerModel) holdAtFloor() {
	var overflow func()
	overflow = func() {
		m.RecordOverflow()
		m.scheduler.Schedule(10*time.Millisecond, overflow)
	}
	overflow()
	m.scheduler.RunFor(time.Second)
}

// checkRate runs the model for duration, and requires a background rate between low and high.
func (m *schedulerModel) checkRate(t *testing.T, duration time.Duration, low, high float64) {
	t.Helper()
	before := m.GetStatus().TotalBytes
	m.scheduler.RunFor(duration)
	if rate := float64(m.GetStatus().TotalBytes-before) / duration.Seconds(); rate < low || rate > high {
		t.Fatalf("the rate is %.3g bytes/s, expected %.3g to %.3g", rate, low, high)
	}
}

// newLinearLatency returns a latency that is base without background work, and twice that at doublingRate.
func newLinearLatency(base time.Duration, doublingRate float64) func(float64) time.Duration {
	return func(rate float64) time.Duration { return time.Duration(float64(base) * (1 + rate/doublingRate)) }
}

func TestSchedulerLeavesAnIdleProcessUnlimited(t *testing.T) {
	m := newSchedulerModel()
	m.startStream()
	m.checkRate(t, time.Second, 0.99*linkRate, 1.01*linkRate)
}

func TestSchedulerFindsTheRateThatKeepsLatencyNormal(t *testing.T) {
	const doublingRate = 400 << 20
	for _, base := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond} {
		m := newSchedulerModel()
		m.getLatency = newLinearLatency(base, doublingRate)
		m.scheduler.RunFor(5 * time.Second)
		for range 4 {
			m.startStream()
		}
		// The baseline must not drift towards the delay that the streams cause.
		m.scheduler.RunFor(5 * time.Minute)
		m.checkRate(t, time.Minute, 0.1*doublingRate, 0.3*doublingRate)

		// A foreground that becomes slower by itself gets a new baseline.
		m.getLatency = newLinearLatency(3*base, doublingRate)
		m.scheduler.RunFor(20 * time.Second)
		m.checkRate(t, time.Minute, 0.1*doublingRate, 0.3*doublingRate)

		m.getLatency = nil
		m.scheduler.RunFor(2 * time.Second)
		m.checkRate(t, time.Second, 0.99*linkRate, 1.01*linkRate)
	}
}

func TestSchedulerKeepsItsFloorAndServesEveryStream(t *testing.T) {
	m := newSchedulerModel()
	m.holdAtFloor()
	for range 100 {
		m.startStream()
	}
	m.checkRate(t, 10*time.Second, 0.95*floorRate, 1.05*floorRate)
	if status := m.GetStatus(); m.longestWait > time.Second || !status.IsThrottling || status.ThrottledTime < 9*time.Second {
		t.Errorf("a stream waited for %v, and the status is %+v", m.longestWait, status)
	}
}

func TestSchedulerRisesQuicklyBesideFastRequests(t *testing.T) {
	m := newSchedulerModel()
	// The latency reaches 5 ms, which is always normal, at 800 MiB/s.
	m.getLatency = newLinearLatency(time.Millisecond, 200<<20)
	m.scheduler.RunFor(5 * time.Second)
	m.startStream()
	m.checkRate(t, time.Second, 200<<20, 800<<20)
	m.checkRate(t, 10*time.Second, 400<<20, 800<<20)
}

// The latency of each interval varies by a factor of two and more, whatever the streams do.
func TestSchedulerIgnoresUnrelatedVariationOfLatency(t *testing.T) {
	m := newSchedulerModel()
	m.getLatency = func(float64) time.Duration {
		random := rand.New(rand.NewPCG(uint64(m.scheduler.GetTime()/(100*time.Millisecond)), 3))
		return time.Duration(float64(20*time.Millisecond) * math.Exp(0.5*random.NormFloat64()))
	}
	m.scheduler.RunFor(10 * time.Second)
	m.startStream()
	m.checkRate(t, time.Minute, linkRate/8, linkRate)
}

func TestSchedulerKeepsShareOfRequestCostAtAnyLatency(t *testing.T) {
	const requestBytesPerSecond = 400 << 20
	m := newSchedulerModel()
	var sendRequest func()
	sendRequest = func() {
		m.RecordOverflow()
		m.RecordRequest(time.Second, requestBytesPerSecond/100)
		m.scheduler.Schedule(10*time.Millisecond, sendRequest)
	}
	sendRequest()
	m.scheduler.RunFor(3 * time.Second)
	m.startStream()
	m.checkRate(t, 5*time.Second, 0.24*requestBytesPerSecond, 0.26*requestBytesPerSecond)
}

func TestCopiesTakeSpareCapacityBeforeScans(t *testing.T) {
	const doublingRate = 400 << 20
	m := newSchedulerModel()
	m.getLatency = newLinearLatency(10*time.Millisecond, doublingRate)
	m.scheduler.RunFor(5 * time.Second)
	var copyBatch func()
	copyBatch = func() {
		m.Copies.AdmitWork(0, pageBytes, func() {
			m.recentBytes += pageBytes
			m.scheduler.Schedule(time.Millisecond, copyBatch)
		})
	}
	copyBatch()
	m.startStream()
	m.scheduler.RunFor(10 * time.Second)
	m.checkRate(t, 10*time.Second, 0.4*doublingRate, 0.6*doublingRate)
	if scanRate := m.GetStatus().BytesPerSecond; scanRate > 2*floorRate {
		t.Errorf("the rate of scans is %.3g bytes/s; expected about their floor of %d", scanRate, floorRate)
	}
}

func TestQueueGivesEachFlowAnEqualShare(t *testing.T) {
	const greedyFlow, lightFlow, greedyStreamCount, workBytes = 0, 1, 100, 64 << 10
	m := newSchedulerModel()
	m.holdAtFloor()
	var startedCounts [2]int
	var admitWork func(id flow.FlowID)
	admitWork = func(id flow.FlowID) {
		m.Scans.AdmitWork(id, workBytes, func() {
			startedCounts[id]++
			m.scheduler.Schedule(time.Microsecond, func() { admitWork(id) })
		})
	}
	for range greedyStreamCount {
		admitWork(greedyFlow)
	}
	m.scheduler.RunFor(time.Second)
	if greedyDelay, lightDelay := m.Scans.GetDelay(greedyFlow), m.Scans.GetDelay(lightFlow); lightDelay > greedyDelay/10 {
		t.Errorf("the light flow would wait for %v, and the greedy one for %v", lightDelay, greedyDelay)
	}
	startedCounts[greedyFlow] = 0
	admitWork(lightFlow)
	m.scheduler.RunFor(10 * time.Second)
	if 3*startedCounts[lightFlow] < startedCounts[greedyFlow] || startedCounts[greedyFlow] == 0 {
		t.Errorf("the greedy and the light flow have started %v pages", startedCounts)
	}
}
