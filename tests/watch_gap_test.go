package tests

import (
	"errors"
	"slices"
	"testing"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// The watch from Cut.Ranges is that of a program of release 0.3.
func TestWatchThatLeavesGapAfterCrossCellScanIsRefused(t *testing.T) {
	t.Parallel()
	const key = "r00/policy/1"
	c := startCluster(t, devcluster.Config{RegionCount: 2})
	c.runCommand("rule", "set", "r0", "--cross-cell").requireExitCode(t, 0)
	ctx, store, keys := newContext(t, waitTimeout), c.newClient(c.listNames()[0]), client.Prefix("r00/policy/")
	var cut client.Cut
	var reportedPosition int64
	waitUntil(t, "the reported position of the key is above the horizon", func() error {
		_, err := store.Put(ctx, key, nil)
		if err == nil {
			cut, err = store.GetLatestCut(ctx, client.WithRanges(keys))
		}
		if err != nil {
			return err
		}
		reportedPosition = cut.Ranges[slices.IndexFunc(cut.Ranges, func(part client.RangePosition) bool { return part.Contains(key) })].Position
		if cut.Horizon == 0 || reportedPosition <= cut.Horizon {
			return errors.New("it is not")
		}
		return nil
	})
	scanKeys := func(snapshot client.Snapshot) {
		for _, err := range store.Scan(ctx, keys, snapshot) {
			requireNoError(t, err)
		}
	}
	startWatch := func(fromRevision int64) error {
		for _, err := range store.Watch(ctx, keys, client.WatchOptions{FromRevision: &fromRevision}) {
			return err
		}
		return errors.New("the watch has ended without an update")
	}
	requireNoError(t, startWatch(reportedPosition))
	scanKeys(client.AtCut(cut.Number))
	if err := startWatch(reportedPosition); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("the watch from position %d, above horizon %d, has error %v; expected ErrInvalid", reportedPosition, cut.Horizon, err)
	}
	requireNoError(t, startWatch(cut.Horizon))
	for _, snapshot := range []client.Snapshot{client.AsOf(reportedPosition), client.AtCut(cut.Number).AsReported()} {
		scanKeys(snapshot)
		requireNoError(t, startWatch(reportedPosition))
	}
}
