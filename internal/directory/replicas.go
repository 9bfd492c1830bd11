package directory

import "slices"

// SetMembership gives the cell at index membership, and the region of its preferred leader.
func (d *Directory) SetMembership(index int, membership Membership) {
	cell := &d.Cells[index]
	cell.Membership = membership
	if node := d.GetNode(membership.Voters[0].GetNode()); node != nil {
		cell.Region = node.Region
	}
}

// HasReplicaOn reports whether the root or any cell has a replica on node.
func (d *Directory) HasReplicaOn(node NodeID) bool {
	return d.Root.HasNode(node) || slices.ContainsFunc(d.Cells, func(cell Cell) bool { return cell.Membership.HasNode(node) })
}
