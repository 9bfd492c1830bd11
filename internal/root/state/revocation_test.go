package state

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

func TestJoinNeedsCertificateFromAfterDecommission(t *testing.T) {
	const level, codeDenied = directory.FeatureLevelRevocations, cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	// At the initial level, the revocation follows the upgrade.
	for _, initialLevel := range []directory.FeatureLevel{directory.FeatureLevelInitial, level} {
		root := New(newDirectory(1))
		for _, change := range []Change{
			newLevelUpdate(1, initialLevel),
			newJoin("n2", "second", level),
			{Placement: &PlacementChange{UpdateNode: &policy.NodeUpdate{Name: "n2"}}},
			{Placement: &PlacementChange{RetireNode: 2}},
		} {
			assertEqual(t, "change", applyNewChange(t, root, 100, change), codeOK)
		}
		assertEqual(t, "whether RevokedAt is set", root.Directory.GetNode(2).RevokedAt != 0, initialLevel == level)
		applyNewChange(t, root, 100, newLevelUpdate(1, level))
		root = reloadState(t, root)
		joinNode := func(diskID string, issuedAt int64) cutlinev1.ErrorCode {
			change := newJoin("n2", diskID, level)
			change.CertificateIssuedAt = issuedAt
			return applyNewChange(t, root, 200, change)
		}
		assertEqual(t, "join with the old certificate", joinNode("third", 100), codeDenied)
		assertEqual(t, "join with the old certificate and disk", joinNode("second", 100), codeDenied)
		assertEqual(t, "join with a new certificate", joinNode("third", 101), codeOK)
		assertEqual(t, "join after a disk loss", joinNode("fourth", 101), codeOK)
	}
}

func TestDecommissionRevokesCertificateFromClockAhead(t *testing.T) {
	const level, issuedAt = directory.FeatureLevelCheckedState, 5000
	for _, isRenewal := range []bool{false, true} {
		root := New(newDirectory(1))
		join, update := newJoin("n2", "second", level), newLevelUpdate(2, level)
		if isRenewal {
			update.FeatureLevel.CertificateIssuedAt = issuedAt
		} else {
			join.CertificateIssuedAt = issuedAt
		}
		for _, change := range []Change{
			newLevelUpdate(1, level), join, update,
			{Placement: &PlacementChange{UpdateNode: &policy.NodeUpdate{Name: "n2"}}},
			{Placement: &PlacementChange{RetireNode: 2}},
		} {
			assertEqual(t, "change", applyNewChange(t, root, 100, change), codeOK)
			root = reloadState(t, root)
		}
		join = newJoin("n2", "third", level)
		join.CertificateIssuedAt = issuedAt
		assertEqual(t, "join with the old certificate", applyNewChange(t, root, 200, join), codeDenied)
		join.CertificateIssuedAt++
		assertEqual(t, "join with a new certificate", applyNewChange(t, root, 200, join), codeOK)
	}
}

func TestDecommissionRevokesUnusedCertificateFromClockAhead(t *testing.T) {
	const level = directory.FeatureLevelBoundIdentities
	// At the earlier level, the revocation is completed after the upgrade.
	for _, initialLevel := range []directory.FeatureLevel{directory.FeatureLevelExtendedState, level} {
		root := New(newDirectory(1))
		applyChanges := func(changes ...Change) {
			for _, change := range changes {
				assertEqual(t, "change", applyNewChange(t, root, 100, change), codeOK)
				root = reloadState(t, root)
			}
		}
		decommissionNode := func(id directory.NodeID) {
			applyChanges(Change{Placement: &PlacementChange{UpdateNode: &policy.NodeUpdate{Name: "n2"}}},
				Change{Placement: &PlacementChange{RetireNode: id}})
		}
		joinNode := func(diskID string, incarnation int64) cutlinev1.ErrorCode {
			change := newJoin("n2", diskID, level)
			change.CertificateIssuedAt = incarnation
			return applyNewChange(t, root, 100, change)
		}
		applyChanges(newLevelUpdate(1, initialLevel), newJoin("n2", "second", level))
		decommissionNode(2)
		applyChanges(newLevelUpdate(1, level))
		for _, incarnation := range []int64{100, 102, 5000} {
			assertEqual(t, "join with another incarnation", joinNode("third", incarnation), codeDenied)
		}
		assertEqual(t, "join with the next incarnation", joinNode("third", 101), codeOK)
		decommissionNode(3)
		assertEqual(t, "join after the second decommission", joinNode("fourth", 101), codeDenied)
		assertEqual(t, "join with the third incarnation", joinNode("fourth", 102), codeOK)
	}
}

func TestUpgradeKeepsCertificateOfReusedName(t *testing.T) {
	const earlierLevel, level = directory.FeatureLevelExtendedState, directory.FeatureLevelBoundIdentities
	root, join := New(newDirectory(1)), newJoin("n2", "third", level)
	join.CertificateIssuedAt = 5000
	for _, change := range []Change{
		newLevelUpdate(1, earlierLevel), newJoin("n2", "second", level),
		{Placement: &PlacementChange{UpdateNode: &policy.NodeUpdate{Name: "n2"}}},
		{Placement: &PlacementChange{RetireNode: 2}}, join, newLevelUpdate(1, level), join,
	} {
		assertEqual(t, "change", applyNewChange(t, root, 100, change), codeOK)
	}
	assertEqual(t, "feature level", root.Directory.FeatureLevel, level)
}
