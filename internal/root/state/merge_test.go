package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/policy"
)

// changeLayout removes the boundary at key if there is one, and otherwise adds it.
func changeLayout(t *testing.T, root *State, key []byte, now int64) {
	t.Helper()
	owner := root.Directory.Cells[root.Directory.FindCellIndex(key)]
	split := directory.Split{
		Parent: owner.ID, Generation: owner.Generation + 1, Key: key, Membership: owner.Membership, Revision: now,
		Child: directory.FirstChildID + directory.GroupID(now),
	}
	if planned, err := policy.PlanMerge(root.Directory, key); err == nil {
		begin := Change{ID: RequestID{uint64(now)}, Placement: &PlacementChange{BeginMerge: planned}}
		code := applyChange(t, root, now, begin)
		assertEqual(t, "code of BeginMerge", code, cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED)
		split = root.Directory.FindOpenMerge(owner.ID).NewSplit(now)
	}
	code := applyChange(t, root, now, Change{Splits: &[]directory.Split{split, split}})
	assertEqual(t, "code of Splits", code, cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED)
	assertEqual(t, "open merges", len(root.Directory.OpenMerges), 0)
}

// Many layouts have the same number of ranges, and entries are encoded before the changes that precede them in the log.
func TestCutsKeepTheirLayoutsAcrossMerges(t *testing.T) {
	random, cluster := rand.New(rand.NewPCG(1, 0)), newDirectory(3)
	cluster.FeatureLevel = directory.FeatureLevelCellMerges
	for index := range cluster.Cells {
		cluster.SetMembership(index, cluster.Root)
	}
	root := New(cluster)
	var cuts []*cut.Cut
	var encodedCuts [][]byte
	var updates directory.UpdateIndex
	for now := int64(10); now < 1000; now += 10 {
		previous := root.Directory
		updates.Encode(previous, 0)
		cuts, encodedCuts = append(cuts, root.Latest), append(encodedCuts, root.appendCut(nil, root.Latest))
		reported := previous.Cells[random.IntN(len(previous.Cells))]
		report := cut.Report{Cell: reported.ID, Generation: reported.Generation, Position: now - 1}
		reports := encodeReports(root, now, []cut.Report{report})
		key := fmt.Appendf(nil, "key%04d", random.IntN(6))
		changeLayout(t, root, key, now)
		expected := root.Latest.Positions.Clone()
		index := root.Directory.FindCellIndex(reported.Range.Start)
		expected.Values[index] = max(expected.Values[index], now-1)
		applyEntry(t, root, reports)
		root = reloadState(t, root)
		assertEqual(t, "latest positions", root.Latest.Positions, expected)
		assertEqual(t, "position of the changed cell", expected.GetPosition(key), now)
		for index, encoded := range encodedCuts {
			decoded := root.readCut(codec.NewReader(encoded))
			assertEqual(t, "positions of an earlier cut", decoded.Positions, cuts[index].Positions)
		}
		updated, err := directory.DecodeUpdate(updates.Encode(root.Directory, previous.Version), previous)
		assertEqual(t, "error of the update", err, nil)
		assertEqual(t, "updated directory", updated.Encode(), root.Directory.Encode())
	}
}

// The directory has the same cells after each split and merge, and a further tombstone.
func TestKnownBugEachMergeEnlargesDirectory(t *testing.T) {
	const mergeCount, minTombstoneBytes = 500, 8
	cluster := newDirectory(3)
	cluster.FeatureLevel = directory.FeatureLevelCellMerges
	for index := range cluster.Cells {
		cluster.SetMembership(index, cluster.Root)
	}
	root := New(cluster)
	initialBytes := len(root.Directory.Encode())
	for index := range int64(2 * mergeCount) {
		changeLayout(t, root, []byte("key0001/split"), (index+1)*(24*time.Hour).Microseconds())
	}
	assertEqual(t, "cell count", len(root.Directory.Cells), 3)
	if addedBytes := len(root.Directory.Encode()) - initialBytes; addedBytes < mergeCount*minTombstoneBytes {
		t.Fatalf("%d merges have added %d bytes, so the bug is fixed", mergeCount, addedBytes)
	}
}
