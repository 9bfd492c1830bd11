package directory

// FeatureLevelRevocations adds Node.RevokedAt, the issue time in a join and the principal of a
// temporary pin. No release has FeatureLevelTimeGaps without them.
const FeatureLevelRevocations = FeatureLevelTimeGaps

// IsDecommissioned reports whether the decommissioning of n has ended.
func (n *Node) IsDecommissioned() bool { return n.Retired && n.Decommissioning }

// Revocation is an element of certificates.Revocations, whose package clients link without this one.
type Revocation = struct {
	NextIncarnation   int64
	PermitsLaterTimes bool
}

// CollectRevocations returns the last decommission of each name in nodes.
func CollectRevocations(nodes []Node) map[string]Revocation {
	revocations := map[string]Revocation{}
	for index := range nodes {
		if node := &nodes[index]; node.RevokedAt != 0 && node.RevokedAt >= revocations[node.Name].NextIncarnation {
			revocations[node.Name] = Revocation{NextIncarnation: node.RevokedAt + 1, PermitsLaterTimes: !node.IsFullyRevoked}
		}
	}
	return revocations
}
