package directory

import "slices"

// A recovery of the root can start on a single surviving root replica. The earlier epoch then replaces that replica
// like any silent one, so its membership alone does not name all nodes that can know of a later epoch.

// SetRootMembership replaces d.Root, and sets IsFormerRootNode in each node that loses its replica.
func (d *Directory) SetRootMembership(membership Membership) {
	for _, id := range ListNodes(d.Root.ListReplicas()) {
		if node := d.GetNode(id); node != nil && d.FeatureLevel >= FeatureLevelCorrectedApply && !membership.HasNode(id) {
			node.IsFormerRootNode = true
		}
	}
	d.Root = membership
}

// ListMissingRootWitnesses returns the active nodes without hasAnswered that may know of a later epoch of the root: those
// that have or have had a root replica, and the result of ListMissingRegionWitnesses.
func (d *Directory) ListMissingRootWitnesses(hasAnswered func(NodeID) bool) []NodeID {
	missing := d.ListMissingRegionWitnesses(hasAnswered)
	for index := range d.Nodes {
		if node := &d.Nodes[index]; node.IsActive() && (node.IsFormerRootNode || d.Root.HasNode(node.ID)) && !hasAnswered(node.ID) {
			missing = append(missing, node.ID)
		}
	}
	slices.Sort(missing)
	return slices.Compact(missing)
}

// ListMissingRegionWitnesses returns the first active node of each region in which no node has hasAnswered.
func (d *Directory) ListMissingRegionWitnesses(hasAnswered func(NodeID) bool) (missing []NodeID) {
	isCovered := make(map[string]bool)
	for index := range d.Nodes {
		if node := &d.Nodes[index]; !isCovered[node.Region] && !node.Retired {
			isCovered[node.Region] = hasAnswered(node.ID)
		}
	}
	for index := range d.Nodes {
		if node := &d.Nodes[index]; node.IsActive() && !isCovered[node.Region] {
			isCovered[node.Region] = true
			missing = append(missing, node.ID)
		}
	}
	return missing
}
