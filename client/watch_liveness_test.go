package client

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

type manualTimer struct{}

func (manualTimer) Reset(time.Duration) {}
func (manualTimer) Stop()               {}

// watchScenario is a Client with one watch, whose node becomes silent at failureAt.
type watchScenario struct {
	updateInterval time.Duration
	hasChanges     bool
	// If answersPings is set, only the gRPC connection fails.
	answersPings bool
	failureAt    time.Duration
}

// measureLiveness returns the pings and the runs of the timer before the failure, and the time to detect that.
func (s watchScenario) measureLiveness() (pingCount, timerCount int, detectionDelay time.Duration) {
	var now time.Duration
	c := &Client{connectionsChanged: make(chan struct{}), random: processRandom, timer: manualTimer{}}
	c.getElapsed = func() time.Duration { return now }
	for range targetConnectionCount {
		// isSending keeps the pings from being sent.
		opened := &connection{endpoint: new(endpoint), cancel: func() {}, hasResponded: true, isSending: true}
		opened.endpoint.connection = opened
		opened.clock.isValid = true
		c.endpoints = append(c.endpoints, opened.endpoint)
		c.rankConnection(opened)
	}
	watched, standby := c.primary, c.standby
	watched.rpcCount++
	watched.watches.watchCount.Add(1)
	watch := &watcher{rpc: rpc{client: c, carrier: watched}}
	for ; !watched.isClosed && now < s.failureAt+time.Minute; now += 10 * time.Millisecond {
		isHealthy := now < s.failureAt
		if isHealthy && now%s.updateInterval == 0 {
			watched.channelLiveness.recordInput(now)
			if s.hasChanges {
				watch.recordChanges(now)
			}
		}
		if now < c.timerAt {
			continue
		}
		c.handleTimer()
		if isHealthy {
			timerCount++
		}
		for _, pinged := range []*connection{watched, standby} {
			// No health check is started.
			pinged.channelLiveness.isProbing.Store(true)
			if pinged.isPingDue && isHealthy {
				pingCount++
			}
			if pinged.isPingDue && (isHealthy || s.answersPings || pinged == standby) {
				pinged.recordResponse(&cutlinev1.BatchResponse{ClusterTime: fakeClusterTime}, now)
			}
			pinged.isPingDue = false
		}
	}
	return pingCount, timerCount, now - s.failureAt
}

func TestIdleWatchNeedsFewPingsAndTicks(t *testing.T) {
	idle := watchScenario{updateInterval: 1250 * time.Millisecond, failureAt: time.Minute}
	if pingCount, timerCount, _ := idle.measureLiveness(); pingCount > 10 || timerCount > 120 {
		t.Fatalf("a minute had %d pings and %d runs of the timer; expected at most 10 and 120", pingCount, timerCount)
	}
}

func TestWatchDetectsSilentNode(t *testing.T) {
	const millisecond = time.Millisecond
	for scenario, maxDelay := range map[watchScenario]time.Duration{
		{updateInterval: 200 * millisecond, hasChanges: true}:    360 * millisecond,
		{updateInterval: 1250 * millisecond}:                     1800 * millisecond,
		{updateInterval: 1250 * millisecond, answersPings: true}: 4100 * millisecond,
	} {
		for scenario.failureAt = 10 * time.Second; scenario.failureAt < 15*time.Second; scenario.failureAt += 70 * millisecond {
			if _, _, delay := scenario.measureLiveness(); delay <= 0 || delay > maxDelay {
				t.Fatalf("%+v: the client left after %v; expected at most %v", scenario, delay, maxDelay)
			}
		}
	}
}
