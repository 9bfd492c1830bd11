package placement

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// ListTargetRegions returns region, and the other regions in which a cell with a voter there has voters or needs
// replicas. A cell belongs to the balancer of the region that leads it, which may be that of any voter.
func ListTargetRegions(cluster *directory.Directory, region string) []string {
	regions := []string{region}
	for index := range cluster.Cells {
		cell := &cluster.Cells[index]
		voterRegions := cluster.ListRegions(cell.Membership.Voters)
		if !slices.Contains(voterRegions, region) {
			continue
		}
		for _, named := range slices.Concat(policy.ListRuleRegions(cluster.Rules, cell.Range.Start), voterRegions) {
			if !slices.Contains(regions, named) {
				regions = append(regions, named)
			}
		}
	}
	return regions
}

// listRegions returns the region of each of voters.
func listRegions(voters []*modelNode) []string {
	regions := make([]string, len(voters))
	for index, voter := range voters {
		regions[index] = voter.Region
	}
	return regions
}

// followRules splits cell where its rules differ, and then gives it the voters that they require, in one move.
func (r *round) followRules(cell *modelCell) {
	if !cell.isSettled {
		return
	}
	if key := policy.FindBoundary(r.boundaries, cell.Range); key != nil {
		r.plan.SplitKeys = append(r.plan.SplitKeys, key)
		cell.isSettled = false
		return
	}
	regions := policy.ListVoterRegions(r.view.Directory.Rules, cell.Range.Start)
	if slices.Equal(regions, listRegions(cell.voters)) {
		return
	}
	cell.isSettled = false
	voters := cell.listKeptVoters(regions)
	// The removed voters may be the ones with which the cell commits.
	if slices.ContainsFunc(voters, cell.isLagging) {
		return
	}
	for index, region := range regions {
		if voters[index] == nil {
			voters[index] = r.selectNode(cell, voters, index, region)
		}
		if voters[index] == nil {
			return
		}
	}
	if r.keepsRegionCount(cell, voters) {
		r.addMove(cell, voters, ReasonRule)
	}
}

// keepsRegionCount reports whether a move to voters leaves cell in as many regions as it has, or as its rule names. It
// does not while a voter that should become a mirror is down.
func (r *round) keepsRegionCount(cell *modelCell, voters []*modelNode) bool {
	countRegions := func(voters []*modelNode) int {
		return len(slices.Compact(listRegions(voters))) + len(r.listKeptMirrors(cell, voters))
	}
	ruleRegions := policy.ListRuleRegions(r.view.Directory.Rules, cell.Range.Start)
	return countRegions(voters) >= min(countRegions(cell.voters), len(ruleRegions))
}

// listKeptVoters returns, for each of regions, another available voter of c in that region, or nil if none remains.
// It takes the voters that are caught up first.
func (c *modelCell) listKeptVoters(regions []string) []*modelNode {
	kept := make([]*modelNode, len(regions))
	for _, takesLagging := range []bool{false, true} {
		for _, voter := range c.voters {
			if !voter.isAvailable() || c.isLagging(voter) != takesLagging {
				continue
			}
			for index, region := range regions {
				if kept[index] == nil && region == voter.Region {
					kept[index] = voter
					break
				}
			}
		}
	}
	return kept
}

// isLagging reports whether voter, which may be nil, has a replica of c that is not caught up.
func (c *modelCell) isLagging(voter *modelNode) bool {
	return voter != nil && slices.Contains(c.LaggingVoters, voter.ID)
}
