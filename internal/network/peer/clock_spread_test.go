package peer

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/clock"
)

func TestClockSpreadCountsOnlyProvenOffsets(t *testing.T) {
	const millisecond = time.Millisecond
	scheduler, _, observer, _ := startPair()
	measured := new(peerState)
	for _, step := range []struct {
		name                         string
		offset, pingDelay, pongDelay time.Duration
		expected                     ClockSpread
	}{
		{"equal clocks on an asymmetric path", 0, 80 * millisecond, 2 * millisecond, ClockSpread{}},
		{"a step forward", 90 * millisecond, millisecond, millisecond, ClockSpread{Lead: 89 * millisecond}},
		{"a delayed pong", 90 * millisecond, millisecond, 300 * millisecond, ClockSpread{Lead: 89 * millisecond}},
		{"a step backward", -40 * millisecond, millisecond, millisecond, ClockSpread{Lag: 39 * millisecond}},
		{"a faulty clock", time.Hour, millisecond, millisecond, ClockSpread{}},
		{"a corrected clock", 400 * millisecond, millisecond, millisecond, ClockSpread{Lead: 399 * millisecond}},
	} {
		clusterTime, _ := observer.config.Clock.GetClusterTime()
		peerTime := clusterTime + (step.offset - step.pongDelay).Microseconds()
		measured.clockBounds.addPong(&receivedPong{
			receivedAt: observer.config.Clock.GetElapsed(),
			roundTrip:  step.pingDelay + step.pongDelay,
			reading:    clock.Reading{Trust: clock.TrustValid, ClusterTime: peerTime},
		})
		observer.updateClockSpread([]*peerState{measured})
		if spread := observer.GetClockSpread(); spread != step.expected {
			t.Errorf("after %s, the spread is %+v; expected %+v", step.name, spread, step.expected)
		}
		if full, _ := observer.GetFullClockSpread(); (full.Lead - full.Lag - step.offset).Abs() > millisecond {
			t.Errorf("after %s, the full spread is %+v; expected the offset %v", step.name, full, step.offset)
		}
	}
	scheduler.RunFor(maxClockBoundsAge + time.Second)
	observer.updateClockSpread([]*peerState{measured})
	if spread := observer.GetClockSpread(); spread != (ClockSpread{}) {
		t.Errorf("the spread is %+v after the bounds of a silent peer have expired", spread)
	}
}

func TestPossibleClockSpreadCoversUnprovenOffsets(t *testing.T) {
	const millisecond = time.Millisecond
	scheduler, _, observer, _ := startPair()
	scheduler.RunFor(time.Second)
	measured := new(peerState)
	addPong := func(offset, pingDelay, pongDelay time.Duration) ClockSpread {
		scheduler.RunFor(100 * millisecond)
		clusterTime, _ := observer.config.Clock.GetClusterTime()
		measured.clockBounds.addPong(&receivedPong{
			receivedAt: observer.config.Clock.GetElapsed(),
			roundTrip:  pingDelay + pongDelay,
			reading:    clock.Reading{Trust: clock.TrustValid, ClusterTime: clusterTime + (offset - pongDelay).Microseconds()},
		})
		observer.updateClockSpread([]*peerState{measured})
		return observer.GetPossibleClockSpread()
	}
	// The clock slews, so that successive pongs never contradict each other.
	for offset := -30 * millisecond; offset <= 60*millisecond; offset += 5 * millisecond {
		if spread := addPong(offset, 35*millisecond, 35*millisecond); spread.Lead < offset || spread.Lag < -offset {
			t.Errorf("the possible spread %+v omits the offset %v", spread, offset)
		}
	}
	if spread := addPong(60*millisecond, 35*millisecond, 800*millisecond); spread.Lead+spread.Lag > 100*millisecond {
		t.Errorf("one delayed pong has widened the possible spread to %+v", spread)
	}
}
