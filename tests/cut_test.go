package tests

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestScanAtCutIsExactOnEveryReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	writes := c.newWriteLog()
	stopWriters := writes.startWriters()
	var cuts []client.Cut
	for range 3 {
		writes.waitForWrites(100)
		key, revision := writes.putKeys(c.client, c.listPrefixes(""), 1)
		cut, err := c.client.WaitForCut(newContext(t, waitTimeout), key, revision, withAllRanges)
		requireNoError(t, err)
		cuts = append(cuts, cut)
	}
	writes.waitForWrites(100)
	stopWriters()
	for _, cut := range cuts {
		writes.requireCutOnReplicas(cut)
	}

	c.killNodes(c.listNames()...)
	c.restartNodes(c.listNames()...)
	c.waitUntilReplicated()
	for _, cut := range cuts {
		for _, name := range c.listNames() {
			reread, err := c.newClient(name).GetCut(t.Context(), cut.Number)
			if err != nil || !reflect.DeepEqual(reread, cut) {
				t.Fatalf("node %s returned cut %+v with error %v; expected %+v", name, reread, err, cut)
			}
		}
		writes.requireCutOnReplicas(cut)
	}
}

// The isolated region holds the root leader, so the others must elect a new one.
func TestPartitionedRegionKeepsWriting(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 3})
	writes := c.newWriteLog()
	isolatedRegion := c.getNode(c.getStatus().Root.Leader).Region
	otherRegions := slices.DeleteFunc([]string{"r00", "r01", "r02"}, func(region string) bool { return region == isolatedRegion })
	isolatedClient, otherClient := c.newClient(isolatedRegion), c.newClient(otherRegions...)
	isolatedPrefixes := c.listPrefixes(isolatedRegion)
	otherPrefixes := slices.Concat(c.listPrefixes(otherRegions[0]), c.listPrefixes(otherRegions[1]))
	writes.putKeys(c.client, c.listPrefixes(""), 1)

	requireNoError(t, c.Partition(isolatedRegion))
	isolatedKey, isolatedRevision := writes.putKeys(isolatedClient, isolatedPrefixes, 10)
	row, err := isolatedClient.Get(t.Context(), isolatedKey)
	requireNoError(t, err)
	requireEqual(t, "the revision in the isolated region", row.Revision, isolatedRevision)
	if _, _, err := writes.putKey(newContext(t, refusalTimeout), otherClient, isolatedPrefixes[0]); err == nil {
		t.Fatal("a write across the partition was acknowledged")
	}

	otherKey, otherRevision := writes.putKeys(otherClient, otherPrefixes, 2)
	var cut client.Cut
	waitUntil(t, "a cut has the other regions' writes, and names only the isolated region as lagging", func() error {
		if cut, err = otherClient.GetLatestCut(t.Context(), withAllRanges); err != nil {
			return err
		}
		isLagging := func(key string) bool {
			return slices.ContainsFunc(cut.Lagging, func(keys client.RangePosition) bool { return keys.Contains(key) })
		}
		if position, _ := cut.GetPosition(otherKey); position < otherRevision || slices.ContainsFunc(otherPrefixes, isLagging) ||
			slices.ContainsFunc(isolatedPrefixes, func(key string) bool { return !isLagging(key) }) {
			return fmt.Errorf("cut %+v", cut)
		}
		return nil
	})
	if position, _ := cut.GetPosition(isolatedKey); position >= isolatedRevision || cut.Watermark >= isolatedRevision {
		t.Fatalf("cut %+v covers the write at %d, which was not reported", cut, isolatedRevision)
	}
	// The isolated region still accepts writes after it has lost the root for seconds.
	isolatedKey, isolatedRevision = writes.putKeys(isolatedClient, isolatedPrefixes, 2)

	requireNoError(t, c.Heal())
	waitUntil(t, "a cut has the isolated region's writes", func() error {
		_, err := otherClient.WaitForCut(t.Context(), isolatedKey, isolatedRevision)
		return err
	})
	writes.requireAllWritesOnReplicas()
	writes.requireCutOnReplicas(cut)
}

func TestPinOutlivesRetention(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{Plan: provision.Plan{Retention: 6 * time.Second}})
	writes := c.newWriteLog()
	findCompleteCut := func() client.Cut {
		_, revision := writes.putKeys(c.client, c.listPrefixes(""), 10)
		cut, err := c.client.FindCut(newContext(t, waitTimeout), revision, withAllRanges)
		requireNoError(t, err)
		return cut
	}
	waitUntilExpired := func(cut client.Cut) {
		waitUntil(t, "the cut expires", func() error {
			err := writes.compareRows("a scan at an expiring cut", c.client.Scan(t.Context(), client.Range{}, client.AtCut(cut.Number)),
				func(key string) int64 { position, _ := cut.GetPosition(key); return position })
			if !errors.Is(err, client.ErrExpired) {
				return fmt.Errorf("the scan at cut %d ended with error %w", cut.Number, err)
			}
			return nil
		})
	}
	pinnedCut := findCompleteCut()
	_, err := c.client.CreatePin(t.Context(), "audit", client.AtCut(pinnedCut.Number), 0)
	requireNoError(t, err)
	unpinnedCut := findCompleteCut()
	// Only history can now answer for these keys. Their deletes are above both cuts.
	for key := range writes.revisions {
		_, err := c.client.Delete(t.Context(), key, client.AfterRevision(time.Now().UnixMicro()))
		requireNoError(t, err)
	}

	waitUntilExpired(unpinnedCut)
	number := strconv.FormatUint(unpinnedCut.Number, 10)
	c.runCommand("scan", "", "--cut", number).requireExitCode(t, 7)
	c.runCommand("pin", "create", "late", "--cut", number).requireExitCode(t, 7)
	waitUntil(t, "the watermark of the unpinned cut expires", func() error {
		if result := c.runCommand("scan", "", "--as-of", strconv.FormatInt(unpinnedCut.Watermark, 10)); result.exitCode != 7 {
			return errors.New(result.String())
		}
		return nil
	})
	writes.requireCutOnReplicas(pinnedCut)

	c.killNodes(c.listNames()...)
	c.restartNodes(c.listNames()...)
	c.waitUntilReplicated()
	writes.requireCutOnReplicas(pinnedCut)
	requireEqual(t, "the row count at the pin", len(c.runCommand("scan", "", "--pin", "audit").parseLines(t)), 10*len(c.listPrefixes("")))

	requireNoError(t, c.client.DeletePin(t.Context(), "audit"))
	waitUntilExpired(pinnedCut)
}
