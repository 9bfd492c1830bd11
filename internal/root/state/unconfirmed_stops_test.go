package state

import (
	"fmt"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// The entries of release 0.4 must replay without the flag.
func TestReplacementAtAnotherAddressNeedsConfirmedStop(t *testing.T) {
	for _, level := range []directory.FeatureLevel{directory.FeatureLevelCorrectedApply - 1, directory.FeatureLevelCorrectedApply} {
		root := newAuditedState()
		root.Directory.FeatureLevel = level
		listStopsAfterJoin := func(diskID, address string) []string {
			joined := &directory.Node{DiskID: diskID, Name: "spare", Region: "r", Zone: "z", PeerAddress: address, FeatureLevel: level}
			assertEqual(t, "the result of the join", applyNewChange(t, root, 1, Change{Join: joined}), codeOK)
			return policy.ListUnconfirmedStops(reloadState(t, root).Directory)
		}
		listStopsAfterJoin("second", "a:1")
		names := listStopsAfterJoin("third", "b:1")
		assertEqual(t, fmt.Sprint("a stop is unconfirmed at level ", level), len(names) == 1, level == directory.FeatureLevelCorrectedApply)

		assertEqual(t, "the result", applyNewChange(t, root, 1, Change{Placement: &PlacementChange{ConfirmStop: "spare"}}), codeOK)
		assertEqual(t, "the count of stops after the confirmation", len(policy.ListUnconfirmedStops(root.Directory)), 0)
		assertEqual(t, "the successor is active", root.Directory.FindNodeByName("spare").IsActive(), true)
	}
}

// A DNS name or an IP address can move to another machine while the first one runs.
func TestReplacementAtEqualAddressNeedsConfirmedStop(t *testing.T) {
	for _, address := range []string{"spare.cutline.svc:1", "192.0.2.1:1"} {
		for _, level := range []directory.FeatureLevel{directory.FeatureLevelCorrectedApply - 1, directory.FeatureLevelCorrectedApply} {
			root := newAuditedState()
			root.Directory.FeatureLevel = level
			for _, diskID := range []string{"old", "new"} {
				joined := &directory.Node{DiskID: diskID, Name: "spare", Region: "r", Zone: "z", PeerAddress: address, FeatureLevel: level}
				assertEqual(t, "the result of the join", applyNewChange(t, root, 1, Change{Join: joined}), codeOK)
			}
			assertFlag := func(diskID string, isExpected bool) {
				t.Helper()
				description := fmt.Sprintf("IsStopUnconfirmed of disk %s at %s and level %d", diskID, address, level)
				assertEqual(t, description, root.Directory.FindNodeByDisk(diskID).IsStopUnconfirmed, isExpected)
			}
			tracksStops := level == directory.FeatureLevelCorrectedApply
			assertFlag("old", tracksStops)
			assertFlag("new", false)
			assertEqual(t, "a stop is listed", len(policy.ListUnconfirmedStops(root.Directory)) == 1, tracksStops)

			reinstatement := &PlacementChange{ReinstateNode: root.Directory.FindNodeByDisk("old").ID}
			assertEqual(t, "the result of the reinstatement", applyNewChange(t, root, 1, Change{Placement: reinstatement}), codeOK)
			assertFlag("old", false)
			assertFlag("new", tracksStops)
		}
	}
}

// A node of release 0.4 serves its clients until it learns of its retirement, so its last report proves no stop.
func TestRetirementThatCompletesUpgradeNeedsConfirmedStop(t *testing.T) {
	root := newAuditedState()
	root.Directory.FeatureLevel = directory.FeatureLevelCorrectedApply - 1
	for index := range root.Directory.Nodes {
		root.Directory.Nodes[index].FeatureLevel = directory.FeatureLevelCorrectedApply
	}
	joined := &directory.Node{DiskID: "old", Name: "spare", Region: "r", Zone: "z", PeerAddress: "a:1", FeatureLevel: root.Directory.FeatureLevel}
	assertEqual(t, "the result of the join", applyNewChange(t, root, 1, Change{Join: joined}), codeOK)
	leaving := root.Directory.FindNodeByDisk("old")
	leaving.Decommissioning = true
	assertEqual(t, "the result", applyNewChange(t, root, 1, Change{Placement: &PlacementChange{RetireNode: leaving.ID}}), codeOK)
	assertEqual(t, "the feature level", root.Directory.FeatureLevel, directory.FeatureLevelCorrectedApply)
	assertEqual(t, "the unconfirmed stops", fmt.Sprint(policy.ListUnconfirmedStops(root.Directory)), "[spare]")
}

func TestDelayedConfirmationOmitsLaterReplacement(t *testing.T) {
	root := newAuditedState()
	root.Directory.FeatureLevel = directory.FeatureLevelCorrectedApply
	applyChange := func(change Change) { assertEqual(t, "the result", applyNewChange(t, root, 1, change), codeOK) }
	joinDisk := func(diskID string) {
		applyChange(Change{Join: &directory.Node{
			DiskID: diskID, Name: "spare", Region: "r", Zone: "z", PeerAddress: "a:1", FeatureLevel: root.Directory.FeatureLevel,
		}})
	}
	isUnconfirmedAfter := func(version uint64) bool {
		applyChange(Change{Placement: &PlacementChange{ConfirmStop: "spare", MaxRetiredVersion: &version}})
		return len(policy.ListUnconfirmedStops(reloadState(t, root).Directory)) > 0
	}
	joinDisk("old")
	joinDisk("new")
	version := root.Directory.Version
	assertEqual(t, "a stop is unconfirmed after version 0", isUnconfirmedAfter(0), true)
	assertEqual(t, "a stop is unconfirmed after the current version", isUnconfirmedAfter(version), false)
	joinDisk("newest")
	assertEqual(t, "a stop is unconfirmed after the delayed attempt", isUnconfirmedAfter(version), true)
	assertEqual(t, "a stop is unconfirmed after a new confirmation", isUnconfirmedAfter(root.Directory.Version), false)
}
