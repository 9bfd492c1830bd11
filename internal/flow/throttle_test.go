package flow_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const (
	floorRate = 8 << 20
	pageBytes = 1 << 20
	// linkRate is the speed of the resource that a throttleModel shares between pages and requests.
	linkRate = 1 << 30
)

// throttleModel runs greedy streams through a Throttle, and foreground requests beside them.
type throttleModel struct {
	*flow.Throttle
	scheduler *environment.Scheduler
	// getLatency returns the latency of a request at a background rate. No request runs while it is nil.
	getLatency  func(bytesPerSecond float64) time.Duration
	linkFreeAt  time.Duration
	recentBytes float64
	longestWait time.Duration
}

func newThrottleModel() *throttleModel {
	m := &throttleModel{scheduler: environment.NewScheduler(1)}
	m.Throttle = flow.NewThrottle(flow.ThrottleConfig{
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
			m.RecordRequest(time.Duration(float64(latency)*(0.7+0.3*random.Float64())), 1)
		}
		m.scheduler.Schedule(2*time.Millisecond, sendRequest)
	}
	sendRequest()
	return m
}

func (m *throttleModel) startStream() {
	requestedAt := m.scheduler.GetTime()
	size := m.GetPageBytes(pageBytes, 0)
	m.AdmitWork(size, func() {
		now := m.scheduler.GetTime()
		m.longestWait = max(m.longestWait, now-requestedAt)
		m.recentBytes += float64(size)
		m.linkFreeAt = max(m.linkFreeAt, now) + time.Duration(size)*time.Second/linkRate
		m.scheduler.Schedule(m.linkFreeAt-now, m.startStream)
	})
}

// checkRate runs the model for duration, and requires a background rate between low and high.
func (m *throttleModel) checkRate(t *testing.T, duration time.Duration, low, high float64) {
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

func TestThrottleLeavesAnIdleProcessUnlimited(t *testing.T) {
	m := newThrottleModel()
	m.startStream()
	m.checkRate(t, time.Second, 0.99*linkRate, 1.01*linkRate)
}

func TestThrottleFindsTheRateThatKeepsLatencyNormal(t *testing.T) {
	const doublingRate = 400 << 20
	for _, base := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond} {
		m := newThrottleModel()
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

func TestThrottleKeepsItsFloorAndServesEveryStream(t *testing.T) {
	m := newThrottleModel()
	var overflow func()
	overflow = func() {
		m.RecordOverflow()
		m.scheduler.Schedule(10*time.Millisecond, overflow)
	}
	overflow()
	m.scheduler.RunFor(time.Second)
	for range 100 {
		m.startStream()
	}
	m.checkRate(t, 10*time.Second, 0.95*floorRate, 1.05*floorRate)
	if status := m.GetStatus(); m.longestWait > time.Second || !status.IsThrottling || status.ThrottledTime < 9*time.Second {
		t.Errorf("a stream waited for %v, and the status is %+v", m.longestWait, status)
	}
}

func TestThrottleRisesQuicklyBesideFastRequests(t *testing.T) {
	m := newThrottleModel()
	// The latency reaches 5 ms, which is always normal, at 800 MiB/s.
	m.getLatency = newLinearLatency(time.Millisecond, 200<<20)
	m.scheduler.RunFor(5 * time.Second)
	m.startStream()
	m.checkRate(t, time.Second, 200<<20, 800<<20)
	m.checkRate(t, 10*time.Second, 400<<20, 800<<20)
}
