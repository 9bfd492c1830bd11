package directory

import "slices"

// ListMirrors returns the permanent learners in m, the membership of a cell. A learner that is
// still joining, or that is becoming a voter, is not a mirror.
func (m Membership) ListMirrors() []ReplicaID {
	if !m.IsChanging() || m.IsJoint() {
		return m.Learners
	}
	return excludeReplicas(m.Learners, m.ListJoining())
}

// HasReplicaInRegion reports whether a voter or a learner of membership is on a node of region.
func (d *Directory) HasReplicaInRegion(membership Membership, region string) bool {
	return slices.ContainsFunc(membership.ListReplicas(), func(replica ReplicaID) bool {
		return d.GetNode(replica.GetNode()).Region == region
	})
}
