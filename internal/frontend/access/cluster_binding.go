package access

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// This file keeps a client from another cluster that has the authority of its own. The code UNAVAILABLE lets the client
// try its other endpoints.

// checkCertificateCluster refuses a certificate that names another cluster than current. A restored cluster has the
// principals of its source, and often its authority and addresses, so it also refuses one that names none.
func (c *Caller) checkCertificateCluster(current *directory.Directory) *cutlinev1.Error {
	switch {
	case c.clusterID != "" && c.clusterID != current.ClusterID:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the node belongs to cluster %q; the certificate names %.64q", current.ClusterID, c.clusterID)
	case current.Restore != nil && !current.IsRestoring() && c.isUnboundClient():
		return c.newUnboundError(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "is restored from a backup", current)
	default:
		return nil
	}
}

// CheckRestoringCertificate returns an error unless the certificate of c is valid once the restore is complete.
func (c *Caller) CheckRestoringCertificate() *cutlinev1.Error {
	if current := c.guard.getDirectory(); current != nil && current.Restore != nil && c.isUnboundClient() {
		return c.newUnboundError(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "is restored from a backup", current)
	}
	return nil
}

// CheckUnboundCall decides a call from remoteAddress that lacks cutlinev1.ClusterIDHeader. c may be nil.
func (c *Caller) CheckUnboundCall(remoteAddress string) *cutlinev1.Error {
	if c == nil || !c.isUnboundClient() {
		return nil
	}
	current := c.guard.getDirectory()
	if current == nil || !certificates.NeedsClusterID(remoteAddress) {
		return nil
	}
	return c.newUnboundError(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"got a call from outside loopback without the header "+cutlinev1.ClusterIDHeader, current)
}

// IsMember reports whether the certificate of c names a node of this cluster.
func (c *Caller) IsMember() bool {
	current := c.guard.getDirectory()
	return current != nil && c.identity.Role == certificates.RoleNode && current.FindNodeByName(c.identity.Name) != nil &&
		c.checkCertificateCluster(current) == nil
}

// MayBeMember is IsMember, but holds for any node's certificate until the guard has a directory. The peer port accepts
// those too.
func (c *Caller) MayBeMember() bool {
	return c.guard.getDirectory() == nil && c.identity.Role == certificates.RoleNode || c.IsMember()
}

func (c *Caller) isUnboundClient() bool {
	return c.clusterID == "" && c.identity.Role == certificates.RoleClient
}

func (c *Caller) newUnboundError(code cutlinev1.ErrorCode, reason string, current *directory.Directory) *cutlinev1.Error {
	return cutlinev1.Errorf(code, "the certificate names no cluster, and cluster %s %s; "+
		"if it is the intended one, run `cutline certs client %s --cluster-id %[1]s`", current.ClusterID, reason, c.identity.Name)
}
