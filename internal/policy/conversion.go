package policy

import (
	"bytes"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// PlanConversionRule returns the rule that gives the keys of converted the regions, the replica count and the retention
// that they have under its source prefix. It returns nil if the namespace has those already.
func PlanConversionRule(cluster *directory.Directory, converted *directory.Namespace) *cutlinev1.SetRuleRequest {
	request := &cutlinev1.SetRuleRequest{Prefix: converted.GetPrefix()}
	sources := listSourceRules(cluster, converted.GetSourcePrefix())
	target := cluster.ResolveRule(request.Prefix)
	if source := sources[0]; source.SpansRegions() && source.Region == target.Region && !target.SpansRegions() {
		request.VoterRegions = &cutlinev1.RegionList{Regions: source.VoterRegions}
		target.VoterRegions = source.VoterRegions
	}
	voterRegions := target.ListVoterRegions()
	mirrors := slices.Clone(target.Mirrors)
	replicaCount, retention := 0, sources[0].Retention
	for _, source := range sources {
		replicaCount = max(replicaCount, len(source.ListVoterRegions()))
		retention = max(retention, source.Retention)
		regions := ListRuleRegions(cluster.Rules, source.Prefix)
		for _, region := range regions {
			isMissing := !slices.Contains(voterRegions, region) && !slices.Contains(mirrors, region)
			if len(regions) > 1 && isMissing && hasActiveNode(cluster.Nodes, region) {
				mirrors = append(mirrors, region)
			}
		}
	}
	if len(mirrors) > len(target.Mirrors) {
		request.Mirrors = &cutlinev1.RegionList{Regions: mirrors}
	}
	if replicaCount > len(voterRegions) {
		request.ReplicaCount = new(uint32(replicaCount))
	}
	// A retention that a rule has set for namespaces is never lowered.
	if retention > target.Retention || retention < target.Retention && target.Retention == cluster.ResolveRule(nil).Retention {
		request.RetentionMs = new(uint64(retention.Milliseconds()))
	}
	if request.VoterRegions == nil && request.Mirrors == nil && request.ReplicaCount == nil && request.RetentionMs == nil {
		return nil
	}
	return request
}

// listSourceRules returns the effective settings of prefix, and then those of each rule for converted keys within it.
func listSourceRules(cluster *directory.Directory, prefix []byte) []directory.Rule {
	sources := []directory.Rule{cluster.ResolveRule(prefix)}
	for _, rule := range cluster.Rules {
		isReserved := bytes.HasPrefix(rule.Prefix, []byte(keyspace.NamespaceRoot)) || lease.Keys.Contains(rule.Prefix)
		if bytes.HasPrefix(rule.Prefix, prefix) && !isReserved {
			sources = append(sources, cluster.ResolveRule(rule.Prefix))
		}
	}
	return sources
}
