package peer

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// fakeMonitor is the clock and the Monitor of a SlowPeers.
type fakeMonitor struct {
	elapsed, roundTrip time.Duration
	isDown             bool
}

func (m *fakeMonitor) GetElapsed() time.Duration                   { return m.elapsed }
func (*fakeMonitor) GetClusterTime() (int64, bool)                 { return 0, false }
func (m *fakeMonitor) IsLive(directory.NodeID) bool                { return !m.isDown }
func (m *fakeMonitor) GetRoundTrip(directory.NodeID) time.Duration { return m.roundTrip }

func TestSlowPeersIgnoresWaitsAndShortDeadlines(t *testing.T) {
	for name, test := range map[string]struct {
		maxWait, duration time.Duration
		err               error
		isDown, isSlow    bool
	}{
		"late response":          {duration: 2 * time.Second, isSlow: true},
		"response after a wait":  {maxWait: time.Second, duration: 2 * time.Second},
		"timeout":                {duration: 500 * time.Millisecond, err: ErrNoResponse, isSlow: true},
		"timeout during a wait":  {maxWait: time.Second, duration: time.Second, err: ErrNoResponse},
		"deadline of the caller": {duration: 250 * time.Millisecond, err: ErrNoResponse},
		"loss of the peer":       {duration: time.Second, err: ErrNoResponse, isDown: true},
	} {
		monitor := &fakeMonitor{roundTrip: 200 * time.Millisecond, isDown: test.isDown}
		peers := NewSlowPeers(monitor, monitor)
		finishCall := peers.TrackCall(1, test.maxWait)
		monitor.elapsed += test.duration
		finishCall(test.err)
		if actual := peers.IsSlow(1); actual != test.isSlow {
			t.Errorf("%s: IsSlow returned %t; expected %t", name, actual, test.isSlow)
		}
		monitor.elapsed += slowPeerDuration
		if peers.IsSlow(1) {
			t.Errorf("%s: the peer is still slow after %v", name, slowPeerDuration)
		}
	}
}
