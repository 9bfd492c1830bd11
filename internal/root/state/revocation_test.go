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

// The root cannot tell a certificate that it has never seen from one that was issued after the decommission.
func TestKnownBugUnusedCertificateFromClockAheadOutlivesDecommission(t *testing.T) {
	const level = directory.FeatureLevelCheckedState
	root, join := New(newDirectory(1)), newJoin("n2", "third", level)
	join.CertificateIssuedAt = 5000
	for _, change := range []Change{
		newLevelUpdate(1, level), newJoin("n2", "second", level),
		{Placement: &PlacementChange{UpdateNode: &policy.NodeUpdate{Name: "n2"}}},
		{Placement: &PlacementChange{RetireNode: 2}}, join,
	} {
		assertEqual(t, "change", applyNewChange(t, root, 100, change), codeOK)
	}
}
