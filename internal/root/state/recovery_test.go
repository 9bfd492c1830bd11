package state

import (
	"fmt"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

func newStrictState(cellCount int) *State {
	cluster := newDirectory(cellCount)
	cluster.FeatureLevel = directory.FeatureLevelStrictApply
	return New(cluster)
}

func encodeGrantEntry(id uint64, principal string, level cutlinev1.AccessLevel) []byte {
	request := &cutlinev1.UpdateAccessRequest{Grants: []*cutlinev1.Grant{{Principal: principal, Level: level}}}
	change := &AccessChange{AuthorID: directory.AdminPrincipalID, Request: request}
	return EncodeChangeEntry(1, &Change{ID: RequestID{id}, Access: change})
}

// startNextEpoch returns source after a recovery.
func startNextEpoch(t *testing.T, source State, surveyed *directory.Directory, uncommitted ...[]byte) *State {
	t.Helper()
	first := (source.Directory.Root.GetEpoch() + 1).NewMembership(source.Directory.Root.Voters[0])
	for _, entry := range source.BuildEpochEntries(first, surveyed, nil, uncommitted, 0, 0) {
		applyEntry(t, &source, entry)
	}
	return reloadState(t, &source)
}

func TestRecoveryKeepsRevocationsOfEverySurvivor(t *testing.T) {
	const write, none = cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE, cutlinev1.AccessLevel_ACCESS_LEVEL_NONE
	source := newStrictState(1)
	applyEntry(t, source, encodeGrantEntry(1, "alice", write))
	revocation, revoked := encodeGrantEntry(2, "alice", none), []directory.Principal{{Name: "alice"}}

	recovered := startNextEpoch(t, *source, source.Directory, revocation)
	assertEqual(t, "the result of an uncommitted revocation", recovered.Directory.Access.Principals, revoked)

	// The source has two entries that a later leader has replaced by the revocation.
	majority := *source
	applyEntry(t, &majority, revocation)
	recovered = startNextEpoch(t, *source, majority.Directory,
		encodeGrantEntry(3, "bob", write), encodeGrantEntry(4, "carol", write))
	assertEqual(t, "the result of replaced entries", recovered.Directory.Access.Principals, revoked)
}

func TestUncommittedEntriesAllocateNoID(t *testing.T) {
	source, join := newStrictState(1), newJoin("n2", "second", directory.FeatureLevelStrictApply)
	recovered := startNextEpoch(t, *source, source.Directory,
		EncodeChangeEntry(1, &join), encodeGrantEntry(1, "alice", cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE))
	assertEqual(t, "the node count", len(recovered.Directory.Nodes), 1)
	assertEqual(t, "the principal count", len(recovered.Directory.Access.Principals), 0)
}

func TestRecoveredRootPinsNothingThatLostRootMayHaveCollected(t *testing.T) {
	const recoveredAt = 10 * retentionMicroseconds
	root := newStrictState(2)
	createPin := func(now int64, name string, asOf int64) cutlinev1.ErrorCode {
		root = reloadState(t, root)
		return applyNewChange(t, root, now, Change{CreatePin: &PinRequest{Name: name, AsOf: asOf}})
	}
	assertEqual(t, "a pin before the recovery", createPin(100, "first", 50), codeOK)
	root = startNextEpoch(t, *root, root.Directory)
	const windowStart = recoveredAt - retentionMicroseconds
	assertEqual(t, "a pin before the window", createPin(recoveredAt, "old", windowStart-1), codeExpired)
	assertEqual(t, "a second pin of a kept time", createPin(recoveredAt, "second", 50), codeOK)
	assertEqual(t, "a later pin in that window", createPin(2*recoveredAt, "recent", windowStart), codeOK)
}

func TestRecoveryDuringUpgradeReusesNoNodeID(t *testing.T) {
	source := New(newDirectory(1))
	surveyed := source.Directory.Clone()
	surveyed.FeatureLevel = directory.FeatureLevelStrictApply
	lost, recovered := *source, startNextEpoch(t, *source, surveyed)
	applyNewChange(t, &lost, 1, newJoin("n2", "lost", directory.FeatureLevelStrictApply))
	applyNewChange(t, recovered, 1, newJoin("n3", "new", directory.FeatureLevelStrictApply))
	if id := recovered.Directory.FindNodeByDisk("new").ID; id == lost.Directory.FindNodeByDisk("lost").ID {
		t.Fatalf("node ID %d is used again", id)
	}
}

func TestRecoveryOfCellWhoseTimeIsAhead(t *testing.T) {
	const second, startTime = 1_000_000, 1_000_000_000
	// The cell is cut off for silence, and may write until the end of that.
	for _, times := range []struct{ lead, silence int64 }{{20 * second, 25 * second}, {3600 * second, 3 * second}} {
		t.Run(fmt.Sprint(times), func(t *testing.T) {
			root := newStrictState(2)
			reportPosition := func(now, position int64) {
				reports := []cut.Report{{Cell: directory.FirstCellID, Position: position}}
				applyEntry(t, root, new(ReportEncoder).EncodeEntry(root, now, reports))
			}
			reportPosition(startTime-5*second, startTime-5*second+times.lead)
			// The last report is delayed.
			reportPosition(startTime, startTime-4*second+times.lead)
			root = reloadState(t, root)
			var change Change
			for _, cell := range root.Directory.Cells {
				change.RecoverCells = append(change.RecoverCells, CellRecovery{
					Cell: cell.ID, Membership: directory.Epoch(1).NewMembership(cell.Membership.Voters[0]),
					Recovery: directory.Recovery{SourceNode: 1, SourceCell: cell.ID},
				})
			}
			assertEqual(t, "a recovery of a reporting cell", applyNewChange(t, root, startTime+second, change),
				cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED)
			now := startTime + times.silence
			assertEqual(t, "a recovery of a silent cell", applyNewChange(t, root, now, change), codeOK)
			if through := root.Directory.Cells[0].Recovery.LostThrough; through < now+times.lead-second {
				t.Fatalf("LostThrough is %d, and the time of the cell is %d", through, now+times.lead)
			}
			assertEqual(t, "LostThrough of the other cell", root.Directory.Cells[1].Recovery.LostThrough, now)
		})
	}
}

func TestLostIntervalCoversDriftDuringSilence(t *testing.T) {
	const startTime, silence, maxDrift = 1_000_000_000, 20_000_000_000, 10_000_000
	for level, expected := range map[directory.FeatureLevel]int64{
		directory.FeatureLevelExtendedState:  startTime + silence,
		directory.FeatureLevelRecoveryDonors: startTime + silence + maxDrift,
	} {
		cluster := newDirectory(1)
		cluster.FeatureLevel = level
		root, cell := New(cluster), cluster.Cells[0]
		applyEntry(t, root, new(ReportEncoder).EncodeEntry(root, startTime, []cut.Report{{Cell: cell.ID, Position: startTime}}))
		change := Change{RecoverCells: []CellRecovery{
			{Cell: cell.ID, Membership: directory.Epoch(1).NewMembership(cell.Membership.Voters[0])},
		}}
		assertEqual(t, "the recovery", applyNewChange(t, root, startTime+silence, change), codeOK)
		assertEqual(t, "LostThrough", root.Directory.Cells[0].Recovery.LostThrough, expected)
	}
}

func TestRootRefusesSourceThatLacksKeysOfItsCell(t *testing.T) {
	const startTime = 1_000_000_000
	for level, expected := range map[directory.FeatureLevel]cutlinev1.ErrorCode{
		directory.FeatureLevelCorrectedApply - 1: codeOK,
		directory.FeatureLevelCorrectedApply:     cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
	} {
		cluster := newDirectory(1)
		cluster.FeatureLevel = level
		root, cell := New(cluster), cluster.Cells[0]
		change := Change{RecoverCells: []CellRecovery{{
			Cell: cell.ID, Membership: directory.Epoch(1).NewMembership(cell.Membership.Voters[0]),
			Recovery: directory.Recovery{SourceNode: 1, SourceCell: cell.ID, SourceEnd: []byte("m")},
		}}}
		assertEqual(t, fmt.Sprint("the recovery at level ", level), applyNewChange(t, root, startTime, change), expected)
	}
}

func TestRecoveredRootStartsPartsOfLostSplitAtItsRevision(t *testing.T) {
	cluster := newDirectory(1)
	cluster.FeatureLevel = directory.FeatureLevelLineages
	source := New(cluster)
	majority, parent := *source, cluster.Cells[0]
	split := directory.Split{
		Parent: parent.ID, Generation: 1, Key: []byte("m"), Child: directory.FirstChildID, Revision: 500, Membership: parent.Membership,
	}
	assertEqual(t, "the result of the split", applyNewChange(t, &majority, 600, Change{Splits: &[]directory.Split{split}}), codeOK)
	recovered := startNextEpoch(t, *source, majority.Directory)
	assertEqual(t, "the first positions", recovered.Latest.Positions.Values, []int64{500, 500})
}
