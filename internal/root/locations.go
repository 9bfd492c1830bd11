package root

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/location"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/root/state"
)

// checkSpellings refuses a change that would count two spellings of one region or zone as two failure domains. The leader
// calls it before it proposes change. It is no part of Apply, because released logs hold such changes.
func (m *machine) checkSpellings(change *state.Change) *cutlinev1.Error {
	switch {
	case change.Join != nil:
		var proposed []directory.Node
		for _, waiting := range m.proposer.commits {
			if waiting.change.Join != nil {
				proposed = append(proposed, *waiting.change.Join)
			}
		}
		return checkJoinSpelling(slices.Concat(m.state.Directory.Nodes, proposed), change.Join)
	case change.Placement != nil && change.Placement.UpdateRule != nil:
		return checkRuleSpellings(m.state.Directory, *change.Placement.UpdateRule)
	default:
		return nil
	}
}

// checkJoinSpelling accepts each spelling that one of members has, so an existing cluster can replace any node.
func checkJoinSpelling(members []directory.Node, joining *directory.Node) *cutlinev1.Error {
	var locations location.Set
	for _, member := range members {
		if !member.Retired || member.DiskID == joining.DiskID {
			_ = locations.AddZone(member.Region, member.Zone) // The status warns of a conflict between members.
		}
	}
	if err := locations.AddZone(joining.Region, joining.Zone); err != nil {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
			"node %q cannot join: %v; use the spelling of the cluster, or a distinct name", joining.Name, err)
	}
	return nil
}

// checkRuleSpellings refuses an update of regions after which the voters and the mirrors of its prefix use two spellings.
// Only a cluster of release 0.5 or earlier can have nodes in both.
func checkRuleSpellings(cluster *directory.Directory, update policy.RuleUpdate) *cutlinev1.Error {
	if update.Region == nil && update.VoterRegions == nil && update.Mirrors == nil {
		return nil
	}
	rules, err := policy.UpdateRules(cluster, update)
	if err != nil {
		return nil // Apply reports it.
	}
	resolved := directory.ResolveRule(rules, update.Prefix)
	var locations location.Set
	for _, region := range slices.Concat(resolved.ListVoterRegions(), resolved.Mirrors) {
		if err := locations.AddRegion(region); err != nil {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the rule of prefix %q cannot use both: %v", update.Prefix, err)
		}
	}
	return nil
}
