package leasing

import (
	"iter"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/codec"
)

// partialCell has a key of the lease with partialID.
type partialCell struct {
	Cell
	partialID int64
}

func (c partialCell) ScanLeaseKeys(id int64, _ keyspace.Range) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) { _ = id == c.partialID && yield([]byte("key")) }
}

// overflowReleases ends the lease with selectID(revision) at each revision from 1, until state has dropped ends.
func overflowReleases(state *State, partialID int64, selectID func(revision int64) int64) {
	for revision := int64(1); revision <= MaxReleasedLeaseCount+1; revision++ {
		evicted := state.RecordRelease(ReleasedLease{ID: selectID(revision), EndRevision: revision})
		state.SummarizeEvictions(partialCell{partialID: partialID}, evicted)
	}
}

func findDroppedRevisions(state *State, id int64) DroppedRevisions {
	return state.GetDroppedEnds().FindRevisions(keyspace.NewKeyRange(lease.BuildKey(id)), 0)
}

func TestDroppedEndsSurviveSplitMergeAndCheckpoint(t *testing.T) {
	var state, restored, merged State
	selectID := func(revision int64) int64 { return lease.RegionNumber(1).NewID(uint64(revision)) }
	overflowReleases(&state, selectID(7), selectID)
	child := state.Clone()
	restored.ReadSection(codec.NewReader(child.AppendSection(nil, child.GetFormatVersion())), child.GetFormatVersion())
	expected := DroppedRevisions{LastEnd: MaxReleasedLeaseCount / 2, LastPartialEnd: 7}
	if actual := findDroppedRevisions(&restored, selectID(1)); actual != expected || !slices.Equal(restored.released, state.released) {
		t.Fatalf("the restored state has %d ends and the bounds %+v; expected %+v", len(restored.released), actual, expected)
	}
	if actual := findDroppedRevisions(&restored, lease.RegionNumber(2).NewID(1)); actual != (DroppedRevisions{}) {
		t.Fatalf("another region has the bounds %+v", actual)
	}
	merged.AbsorbState(&restored, nil, MaxReleasedLeaseCount+2)
	if actual := findDroppedRevisions(&merged, selectID(1)); actual.LastPartialEnd != expected.LastEnd {
		t.Fatalf("the merged state has the bounds %+v; expected only partial ends", actual)
	}
}

func TestDroppedEndsCoverEachChosenID(t *testing.T) {
	var state State
	selectID := func(revision int64) int64 { return lease.RegionNumber(revision % 1000).NewID(uint64(revision)) }
	overflowReleases(&state, 0, selectID)
	if len(state.dropped) > maxDroppedRegionCount {
		t.Fatalf("the state has the bounds of %d regions", len(state.dropped))
	}
	for revision := state.released[0].EndRevision - 1; revision > 0; revision -= 7 {
		if actual := findDroppedRevisions(&state, selectID(revision)); actual.LastEnd < revision {
			t.Fatalf("the lease that has ended at revision %d has the bounds %+v", revision, actual)
		}
	}
}

func TestTurnoverOfShortLeasesAffectsNoLongerLease(t *testing.T) {
	const second, hour = 1_000_000, 3_600_000_000
	var state, restored State
	session := ReleasedLease{ID: lease.RegionNumber(1).NewID(0), EndRevision: 1, IsExpired: true, Lifetime: lease.ClassifyLifetime(hour)}
	state.RecordRelease(session)
	for revision := int64(2); revision < 2*MaxReleasedLeaseCount; revision++ {
		short := ReleasedLease{ID: session.ID + revision, EndRevision: revision, IsExpired: true, Lifetime: lease.ClassifyLifetime(second)}
		state.SummarizeEvictions(partialCell{}, state.RecordRelease(short))
	}
	restored.ReadSection(codec.NewReader(state.AppendSection(nil, state.GetFormatVersion())), state.GetFormatVersion())
	short, longer := restored.dropped.FindRevisions(lease.Keys, second), restored.dropped.FindRevisions(lease.Keys, 2*second)
	if restored.released[0] != session || short.LastEnd == 0 || longer.LastEnd != 0 {
		t.Fatalf("the first end is %+v; short leases have the bounds %+v, and longer ones %+v", restored.released[0], short, longer)
	}
}
