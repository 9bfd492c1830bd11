package peer

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// measureRegions updates the spread of observer from one remote region for each element of offsets, measured age ago.
func measureRegions(observer *testNode, age time.Duration, offsets ...[]time.Duration) (spread ClockSpread, isComplete bool) {
	original := observer.remoteRegions
	defer func() { observer.remoteRegions = original }()
	observer.remoteRegions = remoteRegions{nodes: make([][]directory.NodeID, len(offsets)), indexesByNode: map[directory.NodeID]int{}}
	now := observer.config.Clock.GetElapsed()
	clusterTime, _ := observer.config.Clock.GetClusterTime()
	var peers []*peerState
	for index, regionOffsets := range offsets {
		for _, offset := range regionOffsets {
			id, bound := directory.NodeID(10+len(peers)), clusterTime-now.Microseconds()+offset.Microseconds()
			observer.remoteRegions.indexesByNode[id] = index
			bounds := clockBounds{lower: bound, upper: bound, measuredAt: now - age}
			peers = append(peers, &peerState{id: id, clockBounds: peerClock{clockBounds: bounds}})
		}
	}
	observer.clockSpread.isComplete.Store(true)
	observer.updateClockSpread(peers)
	return observer.GetFullClockSpread()
}

func TestFullClockSpreadOmitsOnlyOutliers(t *testing.T) {
	const large = 10 * time.Second
	scheduler, _, observer, _ := startPair()
	scheduler.RunFor(5 * time.Second)
	for name, test := range map[string]struct {
		offsets             [][]time.Duration
		age, expectedOffset time.Duration
	}{
		"one of three regions is ahead":  {offsets: [][]time.Duration{{0}, {large, large, large}}, expectedOffset: large},
		"one node is ahead":              {offsets: [][]time.Duration{{0, 0, large}}, expectedOffset: large},
		"a silent node was ahead":        {offsets: [][]time.Duration{{0, 0, large}}, age: 2 * time.Second, expectedOffset: large},
		"a region is slightly ahead":     {offsets: [][]time.Duration{{0}, {time.Second}}, expectedOffset: time.Second},
		"one of two regions is ahead":    {offsets: [][]time.Duration{{large}}, expectedOffset: large},
		"the third region is unmeasured": {offsets: [][]time.Duration{{}, {large}}, expectedOffset: large},
		"the observer is behind":         {offsets: [][]time.Duration{{large}, {large}}, expectedOffset: large},
		"the observer is ahead":          {offsets: [][]time.Duration{{-large}, {-large}}, age: 2 * time.Second, expectedOffset: -large},
		"an answering node is behind":    {offsets: [][]time.Duration{{0, 0, -large}}, expectedOffset: -large},
		"a silent node was behind":       {offsets: [][]time.Duration{{0, 0, -large}}, age: 2 * time.Second},
	} {
		if spread, _ := measureRegions(observer, test.age, test.offsets...); (spread.Lead - spread.Lag - test.expectedOffset).Abs() > time.Millisecond {
			t.Errorf("%s: the spread is %+v; expected the offset %v", name, spread, test.expectedOffset)
		}
	}
}

func TestNewClockOffsetAwaitsCorrection(t *testing.T) {
	_, _, observer, _ := startPair()
	lagging := []time.Duration{0, 0, -5 * time.Second}
	if _, isComplete := measureRegions(observer, 0, lagging); isComplete {
		t.Error("the spread is complete with a new offset")
	}
	if _, isComplete := measureRegions(observer, 0, []time.Duration{0, 0, 0}); !isComplete {
		t.Error("the spread is incomplete after the correction")
	}
	observer.clockSpread.lastAgreedAt -= clockCorrectionTimeout
	if _, isComplete := measureRegions(observer, 0, lagging); !isComplete {
		t.Error("the spread is incomplete after clockCorrectionTimeout")
	}
}
