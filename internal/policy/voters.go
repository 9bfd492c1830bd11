package policy

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// applyVotersTo sets the region, the voter regions and the replica count of rule.
func (u RuleUpdate) applyVotersTo(rule *directory.Rule) error {
	if u.Region != nil {
		if *u.Region == "" && len(u.Prefix) == 0 {
			return newInvalid("the rule of the empty prefix needs a region")
		}
		rule.Region = *u.Region
		rule.VoterRegions = nil
	}
	if u.VoterRegions != nil {
		if err := u.validateVoterRegions(*u.VoterRegions); err != nil {
			return err
		}
		rule.VoterRegions = append([]string(nil), *u.VoterRegions...)
	}
	if u.ReplicaCount == nil {
		return nil
	}
	rule.ReplicaCount = int(*u.ReplicaCount)
	if rule.ReplicaCount == 0 && len(u.Prefix) > 0 {
		return nil
	}
	return validateReplicaCount(*rule)
}

// validateVoterRegions requires that regions are empty, or keep a majority without any one region.
func (u RuleUpdate) validateVoterRegions(regions []string) error {
	switch {
	case len(regions) == 0:
		return nil
	case len(regions) != directory.MinVoterCount && len(regions) != directory.MaxVoterCount:
		return newInvalid("prefix %q has %d voter regions; name the regions of 3 or 5 voters", u.Prefix, len(regions))
	case u.Region != nil && *u.Region != "" && *u.Region != regions[0]:
		return newInvalid("region %q of prefix %q is not its first voter region, %q", *u.Region, u.Prefix, regions[0])
	}
	for _, region := range regions {
		if voterCount := countVoters(regions, region); voterCount > len(regions)/2 {
			return newInvalid("region %q would have %d of the %d voters of prefix %q; no region may have a majority",
				region, voterCount, len(regions), u.Prefix)
		}
	}
	return nil
}

// checkReplicaCountApplies refuses a replica count that the voter regions of resolved, the updated rule, override.
func (u RuleUpdate) checkReplicaCountApplies(resolved directory.Rule) error {
	if u.ReplicaCount == nil || *u.ReplicaCount == 0 || int(*u.ReplicaCount) >= len(resolved.VoterRegions) {
		return nil
	}
	return newInvalid("the replica count of prefix %q is %d, but its voter regions are %q; change those too",
		u.Prefix, *u.ReplicaCount, resolved.VoterRegions)
}

func validateReplicaCount(rule directory.Rule) error {
	if rule.ReplicaCount != directory.MinVoterCount && rule.ReplicaCount != directory.MaxVoterCount {
		return newInvalid("the replica count of prefix %q is %d; it must be 3 or 5", rule.Prefix, rule.ReplicaCount)
	}
	return nil
}

// validateVoters requires that nodes can hold the voters of the resolved rule.
func validateVoters(resolved directory.Rule, nodes []directory.Node) error {
	if err := validateReplicaCount(resolved); err != nil {
		return err
	}
	for _, region := range slices.Compact(resolved.ListVoterRegions()) {
		if err := validateZones(resolved, region, nodes); err != nil {
			return err
		}
	}
	return nil
}

// validateZones requires an active node in a distinct zone for each voter that the resolved rule puts in region.
// A single voter also needs a second node there, without which it gets no cluster time and never counts as caught up.
func validateZones(resolved directory.Rule, region string, nodes []directory.Node) error {
	var zones []string
	nodeCount := 0
	for _, node := range nodes {
		if node.Region != region || !node.IsActive() {
			continue
		}
		nodeCount++
		if !slices.Contains(zones, node.Zone) {
			zones = append(zones, node.Zone)
		}
	}
	switch voterCount := countVoters(resolved.ListVoterRegions(), region); {
	case len(zones) < voterCount:
		return newInvalid("prefix %q needs %d replicas in distinct zones of region %q, which has nodes in %d zones: %q",
			resolved.Prefix, voterCount, region, len(zones), zones)
	case voterCount == 1 && nodeCount == 1:
		return newInvalid("the voter of prefix %q in region %q needs a second node there, which validates its clock",
			resolved.Prefix, region)
	}
	return nil
}

func countVoters(voterRegions []string, region string) (voterCount int) {
	for _, voterRegion := range voterRegions {
		if voterRegion == region {
			voterCount++
		}
	}
	return voterCount
}

// FindColocatedVoter returns the node of the first of voters that is in the zone of an earlier one, or nil.
func FindColocatedVoter(cluster *directory.Directory, voters []directory.ReplicaID) *directory.Node {
	for index, voter := range voters {
		node := cluster.GetNode(voter.GetNode())
		if node != nil && slices.ContainsFunc(voters[:index], func(earlier directory.ReplicaID) bool {
			other := cluster.GetNode(earlier.GetNode())
			return other != nil && other.Region == node.Region && other.Zone == node.Zone
		}) {
			return node
		}
	}
	return nil
}
