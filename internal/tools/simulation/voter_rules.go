package simulation

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const maxVoterRuleDelay = 5 * time.Second

// SetVoters asks one node to set the voter regions of prefix, and its replica count unless that is 0. Without regions,
// all voters return to the region of the prefix.
func (c *Client) SetVoters(prefix string, replicaCount int, regions []string, done func(error)) {
	c.cluster.voterRuleRanges = append(c.cluster.voterRuleRanges, keyspace.NewPrefixRange([]byte(prefix)))
	request := &cutlinev1.SetRuleRequest{Prefix: []byte(prefix), VoterRegions: &cutlinev1.RegionList{Regions: regions}}
	if replicaCount != 0 {
		request.ReplicaCount = new(uint32(replicaCount))
	}
	c.changeRule(request, done)
}

// startVoterRules gives the keys of the load in two initial cells voters in three regions at once. It then keeps
// changing their regions and their replica count, also back to one region.
func (i *injector) startVoterRules() (stop func()) {
	operator, isStopped := i.NewClient("operator", i.Nodes...), false
	var scheduleChange func(prefix string, delay time.Duration, spansRegions bool)
	scheduleChange = func(prefix string, delay time.Duration, spansRegions bool) {
		i.Scheduler.Schedule(delay, func() {
			if !isStopped {
				i.changeVoters(operator, prefix, spansRegions)
				scheduleChange(prefix, chooseDuration(i.random, 0, 2*maxVoterRuleDelay), i.random.IntN(3) != 0)
			}
		})
	}
	for _, index := range i.random.Perm(len(i.Initial.Cells))[:2] {
		scheduleChange(GetKeyPrefix(i.Initial.Cells[index]), 0, true)
	}
	return func() { isStopped = true }
}

func (i *injector) changeVoters(operator *Client, prefix string, spansRegions bool) {
	var regions []string
	if spansRegions {
		for _, regionIndex := range i.random.Perm(i.config.RegionCount)[:directory.MinVoterCount] {
			regions = append(regions, formatRegion(regionIndex))
		}
	}
	replicaCount := directory.MinVoterCount
	if (spansRegions || i.config.ZoneCount >= directory.MaxVoterCount) && i.random.IntN(2) == 0 {
		replicaCount = directory.MaxVoterCount
	}
	i.Logf("giving prefix %s %d voters in regions %v", prefix, replicaCount, regions)
	operator.SetVoters(prefix, replicaCount, regions, func(err error) {
		if err == nil {
			i.counts["voter_rule"]++
		}
	})
}

// listNodesInNextRegions returns, for each of voters, a node in the same zone of the next region.
func (c *Cluster) listNodesInNextRegions(voters []directory.ReplicaID) (nodes []directory.NodeID) {
	for _, voter := range c.findNodes(voters) {
		others := c.ListRegionNodes((voter.RegionIndex + 1) % c.config.RegionCount)
		index := slices.IndexFunc(others, func(other *Node) bool { return other.Identity.Zone == voter.Identity.Zone })
		nodes = append(nodes, others[index].GetID())
	}
	return nodes
}

// mayHaveVoterRule reports whether a requested rule overlaps the cell with id. The keys of a cell that the directory
// does not list are unknown.
func (c *Cluster) mayHaveVoterRule(id directory.GroupID) bool {
	cell := c.newestDirectory.FindCellByID(id)
	if cell == nil {
		return len(c.voterRuleRanges) > 0
	}
	return slices.ContainsFunc(c.voterRuleRanges, cell.Range.Overlaps)
}

// checkVoterLayout requires that the voters of next, which follows previous in cell, are in distinct zones. They
// must be as many as a rule can require, and either share one region or keep a majority without any one region.
func (c *Cluster) checkVoterLayout(cell directory.GroupID, log *referenceLog, previous, next directory.Membership) {
	zones := make(map[[2]string]bool)
	countsByRegion := make(map[string]int)
	largestCount := 0
	for _, voter := range c.findNodes(next.Voters) {
		region := voter.Identity.Region
		zones[[2]string{region, voter.Identity.Zone}] = true
		countsByRegion[region]++
		largestCount = max(largestCount, countsByRegion[region])
	}
	validCounts := []int{c.config.ReplicaCount}
	// A child that a split has cut off at the end of a rule keeps the voters of that rule until it has moved.
	isInherited := len(c.voterRuleRanges) > 0 && slices.Equal(next.Voters, log.inheritedVoters)
	mayHaveRule := c.mayHaveVoterRule(cell) || isInherited
	if mayHaveRule {
		validCounts = []int{directory.MinVoterCount, directory.MaxVoterCount}
	}
	voterCount := len(next.Voters)
	isComplete := slices.Contains(validCounts, voterCount)
	// A recovered cell grows from one voter.
	isGrowing := log.decidedBy != nil && voterCount < slices.Max(validCounts) && voterCount >= len(previous.Voters)
	isSpread := mayHaveRule && (largestCount <= voterCount/2 || !isComplete)
	hasValidRegions := len(countsByRegion) == 1 || isSpread
	if len(zones) != voterCount || !isComplete && !isGrowing || !hasValidRegions {
		c.Failf("the voters of membership %v of cell %d are in %d zones of regions %v",
			next, cell, len(zones), countsByRegion)
	}
}
