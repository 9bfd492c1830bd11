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
		listStopsAfterJoin("first", "a:1")
		assertEqual(t, "the count of stops after a new disk", len(listStopsAfterJoin("second", "a:1")), 0)
		names := listStopsAfterJoin("third", "b:1")
		assertEqual(t, fmt.Sprint("a stop is unconfirmed at level ", level), len(names) == 1, level == directory.FeatureLevelCorrectedApply)

		assertEqual(t, "the result", applyNewChange(t, root, 1, Change{Placement: &PlacementChange{ConfirmStop: "spare"}}), codeOK)
		assertEqual(t, "the count of stops after the confirmation", len(policy.ListUnconfirmedStops(root.Directory)), 0)
		assertEqual(t, "the successor is active", root.Directory.FindNodeByName("spare").IsActive(), true)
	}
}
