package state

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// revokeCertificates follows every change, so that it also covers the nodes that were
// decommissioned before the cluster enabled directory.FeatureLevelRevocations.
func (s *State) revokeCertificates() {
	if s.Directory.FeatureLevel < directory.FeatureLevelRevocations {
		return
	}
	for index := range s.Directory.Nodes {
		node := &s.Directory.Nodes[index]
		// If the name is in use again, a revocation would disconnect a member of the cluster.
		if !node.IsDecommissioned() || node.RevokedAt != 0 || s.Directory.FindNodeByName(node.Name) != nil {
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
	if issuedAt == 0 || !revocations.IsRevoked(nodeName, issuedAt) {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		"the certificate was issued before node %q was decommissioned; issue a new one", nodeName)
}
