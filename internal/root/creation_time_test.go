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
		c.reportPosition(2 * 50)
		c.reportPosition(2 * 100)
		snapshot := &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: times.pinnedAt}}
		runCall(c, codeOK, func(done func(*cutlinev1.Pin, error)) {
			c.client.CreatePin(&cutlinev1.CreatePinRequest{Name: "audit", Snapshot: snapshot}, testTimeout, done)
		})
		c.scheduler.RunFor(time.Second)
		assertEqual(t, "CreatedAt before the upgrade", c.runSync(0).directory.CreatedAt, int64(0))
		c.enableFeatureLevel(directory.SupportedFeatureLevel)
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
	c.enableFeatureLevel(directory.FeatureLevelExtendedState)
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

// v0.3 has recorded a time 2 minutes before the first watermark.
func TestEstimatedCreationTimeIsRaisedToFirstWatermark(t *testing.T) {
	for margin, isEstimate := range map[time.Duration]bool{legacyCreationMargin: true, time.Second: false} {
		c := startCluster(t)
		watermark := c.getTime()
		c.reportPosition(2 * watermark)
		c.enableFeatureLevel(directory.FeatureLevelExtendedState)
		expected := watermark - margin.Microseconds()
		c.client.applyChange(nil, state.Change{CreationTime: expected}, testTimeout, func(err error) { assertEqual(t, "error", err, nil) })
		c.scheduler.RunFor(2 * time.Second)
		assertEqual(t, "CreatedAt before the upgrade", c.runSync(0).directory.CreatedAt, expected)
		c.enableFeatureLevel(directory.SupportedFeatureLevel)
		if isEstimate {
			expected = watermark
		}
		assertEqual(t, "CreatedAt", c.runSync(0).directory.CreatedAt, expected)
	}
}

func (c *testCluster) enableFeatureLevel(level directory.FeatureLevel) {
	for _, upgraded := range c.nodes[1:] {
		update := state.FeatureLevelUpdate{Node: upgraded.id, Level: level}
		c.client.UpdateFeatureLevel(update, testTimeout, func(err error) { assertEqual(c.t, "update error", err, nil) })
	}
	c.scheduler.RunFor(2 * time.Second)
}
