package root

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/state"
)

func TestClusterOfFirstReleaseGetsCreationTime(t *testing.T) {
	for _, times := range []struct{ pinnedAt, expected int64 }{{pinnedAt: 70, expected: 50}, {pinnedAt: 30, expected: 30}} {
		c := startCluster(t)
		// The watermark is half of the reported position.
		c.reportPosition(2 * (50 + maxInitDuration.Microseconds()))
		c.reportPosition(2 * (100 + maxInitDuration.Microseconds()))
		snapshot := &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: times.pinnedAt}}
		runCall(c, codeOK, func(done func(*cutlinev1.Pin, error)) {
			c.client.CreatePin(&cutlinev1.CreatePinRequest{Name: "audit", Snapshot: snapshot}, testTimeout, done)
		})
		c.scheduler.RunFor(time.Second)
		assertEqual(t, "CreatedAt before the upgrade", c.runSync(0).directory.CreatedAt, int64(0))
		c.enableCheckedState()
		assertEqual(t, "CreatedAt", c.runSync(0).directory.CreatedAt, times.expected)
		// The client still has the directory without CreatedAt.
		snapshot.Selector = &cutlinev1.Snapshot_AsOf{AsOf: times.expected - 1}
		runCall(c, codeExpired, func(done func(*cutlinev1.Pin, error)) {
			c.client.CreatePin(&cutlinev1.CreatePinRequest{Name: "early", Snapshot: snapshot}, testTimeout, done)
		})
	}
}

func TestLegacyRestoreTimeStaysBelowPinsAndNeverFalls(t *testing.T) {
	c := startCluster(t)
	c.reportPosition(200)
	c.enableCheckedState()
	snapshot := &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: 70}}
	runCall(c, codeOK, func(done func(*cutlinev1.Pin, error)) {
		c.client.CreatePin(&cutlinev1.CreatePinRequest{Name: "audit", Snapshot: snapshot}, testTimeout, done)
	})
	for _, times := range []struct{ requested, expected int64 }{{60, 60}, {50, 60}, {90, 70}} {
		runCall(c, codeOK, func(done func(uint64, error)) {
			c.client.changeDirectory(state.Change{LegacyRestoreTime: times.requested}, testTimeout, done)
		})
		assertEqual(t, "GetRestoreTime", c.runSync(0).directory.GetRestoreTime(), times.expected)
	}
}

// The root does not know by how much the first write precedes the first watermark.
func TestKnownBugCreationTimeOfFirstReleaseIsTooEarly(t *testing.T) {
	c := startCluster(t)
	startTime := c.getTime()
	c.reportPosition(2 * startTime)
	c.enableCheckedState()
	assertEqual(t, "CreatedAt", c.runSync(0).directory.CreatedAt, startTime-maxInitDuration.Microseconds())
}

func (c *testCluster) enableCheckedState() {
	for _, upgraded := range c.nodes[1:] {
		update := state.FeatureLevelUpdate{Node: upgraded.id, Level: directory.FeatureLevelCheckedState}
		c.client.UpdateFeatureLevel(update, testTimeout, func(err error) { assertEqual(c.t, "update error", err, nil) })
	}
	c.scheduler.RunFor(2 * time.Second)
}
