package simulation

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// checkMembership records a membership that applier has applied. All replicas must agree on
// each generation, voters must change by joint consensus, and those of a cell must pass checkVoterLayout.
func (i *invariants) checkMembership(applier *Node, group directory.GroupID, membership directory.Membership) {
	c, applied := i.cluster, i.lastApplied
	i.lastApplied = appliedEntry{}
	if applied.replicaKey != (replicaKey{applier, group}) {
		// The replica is fenced, so checkEntry has not seen the entry.
		return
	}
	if applied.isFork {
		i.forkLineage(applied, membership)
		return
	}
	log := applied.log
	if log == nil || membership.Generation > log.getMembership().Generation+1 {
		c.Failf("%s applies membership %v of group %d without a recovery", applier.Identity.Name, membership, group)
	}
	if index := int(membership.Generation - log.memberships[0].Generation); index < len(log.memberships) {
		if !reflect.DeepEqual(log.memberships[index], membership) {
			c.Failf("%s applies membership %v of group %d, where %v was applied", applier.Identity.Name, membership, group, log.memberships[index])
		}
		return
	}
	previous := log.getMembership()
	if !slices.Equal(slices.Sorted(slices.Values(previous.Voters)), slices.Sorted(slices.Values(membership.Voters))) && !slices.Equal(previous.Voters, membership.Outgoing) {
		c.Failf("group %d changes its voters without joint consensus, from %v to %v", group, previous, membership)
	}
	log.memberships = append(log.memberships, membership)
	i.lineagesByMembership[newMembershipKey(group, membership)] = log
	c.checkSuccessors(group, previous, membership)
	if group != directory.RootGroupID {
		c.checkRegionCount(group, log)
		c.checkVoterLayout(group, log, previous, membership)
	}
	if i.onMembership != nil && !log.isSuperseded {
		i.onMembership(applier, group, membership)
	}
}

// ObserveMemberships calls observe as the first replica applies a membership. It replaces the previous observer.
func (c *Cluster) ObserveMemberships(observe func(applier *Node, group directory.GroupID, membership directory.Membership)) {
	c.invariants.onMembership = observe
}

// GetMembership returns the last membership of group that any replica has applied.
func (c *Cluster) GetMembership(group directory.GroupID) directory.Membership {
	return c.invariants.groups[group].getMembership()
}

// GetDirectory returns the newest directory that a node has had.
func (c *Cluster) GetDirectory() *directory.Directory {
	for _, holder := range c.Nodes {
		if holder.running != nil && holder.running.GetDirectory().Version > c.newestDirectory.Version {
			c.newestDirectory = holder.running.GetDirectory()
		}
	}
	return c.newestDirectory
}

// findNode returns the machine on which the node with id runs, or ran.
func (c *Cluster) findNode(id directory.NodeID) *Node {
	described := c.newestDirectory.GetNode(id)
	if described == nil {
		described = c.GetDirectory().GetNode(id)
	}
	// After recoveries of the root that have missed each other, the highest version need not have the node.
	for _, log := range slices.Backward(c.invariants.lineages[directory.RootGroupID]) {
		described = cmp.Or(described, log.root.Directory.GetNode(id))
	}
	return c.nodesByName[described.Name]
}

// findNodes returns the distinct machines of replicas.
func (c *Cluster) findNodes(replicas []directory.ReplicaID) (nodes []*Node) {
	for _, replica := range replicas {
		if found := c.findNode(replica.GetNode()); !slices.Contains(nodes, found) {
			nodes = append(nodes, found)
		}
	}
	return nodes
}

// checkPlacement returns an error while a move is running or due, or a removed replica remains.
func (c *Cluster) checkPlacement() error {
	current := c.GetDirectory()
	for _, described := range current.Nodes {
		if described.Decommissioning && (!described.Retired || c.nodesByName[described.Name].GetID() == described.ID && !c.nodesByName[described.Name].isRemoved) {
			return fmt.Errorf("node %s is being decommissioned", described.Name)
		}
	}
	boundaries := policy.ListRuleBoundaries(current.Rules)
	for _, cell := range c.ListCells() {
		regions := current.ListRegions(c.GetMembership(cell.ID).Voters)
		isPlaced := slices.Equal(regions, policy.ListVoterRegions(current.Rules, cell.Range.Start))
		if !isPlaced || policy.FindBoundary(boundaries, cell.Range) != nil {
			return fmt.Errorf("cell %d with range %v has voters in %v, against its rules", cell.ID, cell.Range, regions)
		}
	}
	for _, holder := range c.Nodes {
		for _, replica := range holder.GetRunning().Host.ListGroups() {
			log := c.invariants.groups[replica.GetID()]
			if log == nil || log.isLost || log.isMerged || !c.GetMembership(replica.GetID()).HasNode(holder.GetID()) {
				return fmt.Errorf("node %s has not deleted its replica of group %d", holder.Identity.Name, replica.GetID())
			}
		}
	}
	return nil
}

// AddNode starts a new node, which joins the cluster.
func (c *Cluster) AddNode(regionIndex int, zone string) *Node {
	name := fmt.Sprintf("%s-a%d", formatRegion(regionIndex), len(c.nodesByName))
	added := newNode(c, regionIndex, &cutlinev1.NodeIdentity{
		Name: name, Region: formatRegion(regionIndex), Zone: zone, PeerAddress: name + ":peer", ClientAddress: name + ":client",
	})
	c.Nodes = append(slices.Clip(c.Nodes), added)
	for _, other := range c.Nodes {
		c.resetLink(added, other)
		c.resetLink(other, added)
	}
	added.Start()
	return added
}

// Destroy cuts the power of the machine for good, and removes it from Cluster.Nodes.
func (n *Node) Destroy() {
	n.PowerLoss()
	n.isRemoved = true
	n.cluster.Nodes = slices.DeleteFunc(slices.Clone(n.cluster.Nodes), func(other *Node) bool { return other == n })
}
