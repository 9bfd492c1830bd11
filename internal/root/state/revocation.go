package state

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// revokeCertificates follows every change, so that it also covers the nodes that were
// decommissioned at an earlier feature level.
func (s *State) revokeCertificates() {
	if s.Directory.FeatureLevel < directory.FeatureLevelRevocations {
		return
	}
	for index := range s.Directory.Nodes {
		node := &s.Directory.Nodes[index]
		// If the name is in use again, a revocation would disconnect a member of the cluster.
		isRecorded := node.RevokedAt != 0 && (node.IsFullyRevoked || s.Directory.FeatureLevel < directory.FeatureLevelBoundIdentities)
		if !node.IsDecommissioned() || isRecorded || s.Directory.FindNodeByName(node.Name) != nil {
			continue
		}
		s.Directory = s.Directory.Clone()
		s.recordRevocation(s.Directory.GetNode(node.ID))
		s.Directory.Version++
	}
}

// recordRevocation revokes the certificates that node has had until now, if the feature level permits it.
func (s *State) recordRevocation(node *directory.Node) {
	if s.Directory.FeatureLevel < directory.FeatureLevelRevocations {
		return
	}
	node.RevokedAt = s.Time
	if s.Directory.FeatureLevel >= directory.FeatureLevelBoundIdentities {
		// The next incarnation must differ from that of an earlier decommission.
		node.IsFullyRevoked = true
		for index := range s.Directory.Nodes {
			if other := &s.Directory.Nodes[index]; other != node && other.Name == node.Name {
				node.RevokedAt = max(node.RevokedAt, other.RevokedAt+1)
			}
		}
	}
	// The clock of an issuer may have been ahead. Earlier disks of the node have entries of their own.
	for index := range s.Directory.Nodes {
		if other := &s.Directory.Nodes[index]; other.Name == node.Name {
			node.RevokedAt = max(node.RevokedAt, other.CertificateIssuedAt)
		}
	}
}

// checkJoinCertificate repeats the check of the node that received the join, whose directory may be
// outdated. A revoked certificate could otherwise retire the node that now has its name.
func (s *State) checkJoinCertificate(nodeName string, issuedAt int64) *cutlinev1.Error {
	revocations := certificates.Revocations(directory.CollectRevocations(s.Directory.Nodes))
	if err := revocations.CheckCertificate(nodeName, issuedAt); err != nil && issuedAt != 0 {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "%v", err)
	}
	return nil
}
