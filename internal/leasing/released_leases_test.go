package leasing

import (
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/codec"
)

func recordReleases(state *State, region lease.RegionNumber, count int, isExpired bool) {
	for index := range count {
		state.RecordRelease(ReleasedLease{ID: region.NewID(uint64(index)), EndRevision: int64(1 + index), IsExpired: isExpired})
	}
}

func countReleases(state *State, region lease.RegionNumber) int {
	return len(state.ListReleases(keyspace.NewPrefixRange(region.BuildPrefix()), 0))
}

func TestTurnoverOfOtherRegionEvictsNoRelease(t *testing.T) {
	const expiredCount = MaxReleasedLeaseCount / 4
	var state State
	recordReleases(&state, 1, expiredCount, true)
	recordReleases(&state, 2, 3*MaxReleasedLeaseCount, false)
	if actual := countReleases(&state, 1); actual != expiredCount || len(state.released) > MaxReleasedLeaseCount {
		t.Fatalf("%d of %d ends are those of region 1; expected %d", actual, len(state.released), expiredCount)
	}
}

func TestReleasesSurviveSplitMergeAndCheckpoint(t *testing.T) {
	var left, restored State
	recordReleases(&left, 1, 3, true)
	right := left.Clone()
	left.RecordRelease(ReleasedLease{ID: 7, EndRevision: 20})
	right.RecordRelease(ReleasedLease{ID: 8, EndRevision: 10})
	left.absorbReleases(right.released)
	version := left.GetFormatVersion()
	restored.ReadSection(codec.NewReader(left.AppendSection(nil, version)), version)
	expected := ReleasedLeases{{ID: 8, EndRevision: 10}, {ID: 7, EndRevision: 20}}
	if actual := restored.ListReleases(lease.Keys, 3); !slices.Equal(actual, expected) || countReleases(&restored, 1) != 3 {
		t.Fatalf("the ends are %v; expected those of region 1 and %v", restored.released, expected)
	}
}
