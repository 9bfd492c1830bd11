package directory

// FeatureLevelRevocations adds Node.RevokedAt, the issue time in a join and the principal of a
// temporary pin. No release has FeatureLevelTimeGaps without them.
const FeatureLevelRevocations = FeatureLevelTimeGaps

// Revocations maps the name of a node to the time, in Unix microseconds, through which its
// certificates are revoked.
type Revocations map[string]int64

// IsDecommissioned reports whether the decommissioning of n has ended.
func (n *Node) IsDecommissioned() bool { return n.Retired && n.Decommissioning }

// CollectRevocations returns the latest RevokedAt of each name in nodes.
func CollectRevocations(nodes []Node) Revocations {
	revocations := Revocations{}
	for index := range nodes {
		if node := &nodes[index]; node.RevokedAt > revocations[node.Name] {
			revocations[node.Name] = node.RevokedAt
		}
	}
	return revocations
}

// IsRevoked reports whether a certificate that was issued to nodeName at issuedAt is revoked.
func (r Revocations) IsRevoked(nodeName string, issuedAt int64) bool {
	revokedAt, isFound := r[nodeName]
	return isFound && issuedAt <= revokedAt
}
