package simulation

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// This file checks that no change of membership removes a replica before its successor is complete.

// checkSuccessors requires that each replica that has joined between previous and next has installed a checkpoint.
func (c *Cluster) checkSuccessors(group directory.GroupID, previous, next directory.Membership) {
	if !previous.IsChanging() || previous.IsJoint() {
		return
	}
	for _, joined := range previous.ListJoining() {
		holder := c.findNode(joined.GetNode())
		replica := holder.GetGroup(group)
		// A replica that has restarted since it caught up may be on an outdated disk.
		if !next.Contains(joined) || holder.GetID() != joined.GetNode() || replica == nil || !replica.IsRecovered() {
			continue
		}
		if !replica.GetMembership().Contains(joined) {
			c.Failf("group %d advances to %v, although replica %v has no checkpoint", group, next, joined)
		}
	}
}

type membershipID struct {
	log        *referenceLog
	term       uint64
	generation uint32
}

func getMembershipID(log *referenceLog, membership directory.Membership) membershipID {
	return membershipID{log, membership.Term, membership.Generation}
}

// recordMembershipProposal reads the rules at the start of a change. By the time its first step commits, all nodes
// may have a later rule.
func (c *Cluster) recordMembershipProposal(leader *Node, group directory.GroupID, proposed directory.Membership) {
	if log := c.invariants.findLineage(leader, group); log != nil && log.cell != nil {
		c.invariants.proposalRegionCounts[getMembershipID(log, proposed)] = c.countRuleRegions(log)
	}
}

// countRuleRegions returns the lowest number of regions in any node's version of the rule for the cell of log.
func (c *Cluster) countRuleRegions(log *referenceLog) int {
	start := log.cell.GetRange().Start
	minCount := len(policy.ListRuleRegions(c.GetDirectory().Rules, start))
	for _, holder := range c.Nodes {
		if holder.running != nil {
			minCount = min(minCount, len(policy.ListRuleRegions(holder.running.GetDirectory().Rules, start)))
		}
	}
	return minCount
}

// checkRegionCount requires that the change that ends with the last membership of log has not reduced the number of
// regions with a replica of cell below that of its rule. Any node's version of the rule may have caused the change.
func (c *Cluster) checkRegionCount(cell directory.GroupID, log *referenceLog) {
	memberships := log.memberships
	next := memberships[len(memberships)-1]
	settled := slices.DeleteFunc(slices.Clone(memberships), directory.Membership.IsChanging)
	minCount := c.countRuleRegions(log)
	if !memberships[len(memberships)-2].IsChanging() {
		log.ruleRegionCount = cmp.Or(c.invariants.proposalRegionCounts[getMembershipID(log, next)], minCount)
	}
	if next.IsChanging() || len(settled) < 2 {
		return
	}
	previous := settled[len(settled)-2]
	minCount = min(minCount, log.ruleRegionCount, c.countRegions(previous))
	if regionCount := c.countRegions(next); regionCount < minCount {
		c.Failf("cell %d changes from %v to %v, with replicas in %d regions; expected at least %d",
			cell, previous, next, regionCount, minCount)
	}
}

// checkMergedRegionCount requires that merge, which left has just committed, does not reduce the number of regions with
// a replica of the keys of right below that of their rule.
func (c *Cluster) checkMergedRegionCount(merge *directory.Merge, left, right *referenceLog) {
	kept, absorbed := left.getMembership(), right.getMembership()
	if minCount := min(c.countRuleRegions(right), c.countRegions(absorbed)); c.countRegions(kept) < minCount {
		c.Failf("cell %d with %v absorbs cell %d with %v, whose keys need replicas in %d regions",
			merge.Left, kept, merge.Right, absorbed, minCount)
	}
}

func (c *Cluster) countRegions(membership directory.Membership) int {
	regions := make(map[int]bool)
	for _, holder := range c.findNodes(membership.ListReplicas()) {
		regions[holder.RegionIndex] = true
	}
	return len(regions)
}
