package directory

// FeatureLevelRevocations adds Node.RevokedAt, the issue time in a join and the principal of a
// temporary pin. No release has FeatureLevelTimeGaps without them.
const FeatureLevelRevocations = FeatureLevelTimeGaps

// IsDecommissioned reports whether the decommissioning of n has ended.
func (n *Node) IsDecommissioned() bool { return n.Retired && n.Decommissioning }

// CollectRevocations returns the latest RevokedAt of each name in nodes.
func CollectRevocations(nodes []Node) map[string]int64 {
	revocations := map[string]int64{}
	for index := range nodes {
		if node := &nodes[index]; node.RevokedAt > revocations[node.Name] {
			revocations[node.Name] = node.RevokedAt
		}
	}
	return revocations
}
