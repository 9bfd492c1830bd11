package apimodel

import (
	"cmp"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/lease"
)

// DescribeRule returns the effective settings of the rule of prefix, which need not exist, and the version of cluster.
func DescribeRule(cluster *directory.Directory, prefix []byte) *cutlinev1.Rule {
	rule := directory.Rule{Prefix: prefix}
	if index := cluster.FindRuleIndex(prefix); index >= 0 {
		rule = cluster.Rules[index]
	}
	message := describeRule(cluster, rule, cluster.ResolveRule(prefix))
	message.DirectoryVersion = cluster.Version
	return message
}

func describeRule(cluster *directory.Directory, rule, resolved directory.Rule) *cutlinev1.Rule {
	if lease.Keys.Contains(rule.Prefix) {
		resolved.Mirrors = directory.ResolveMirrors(cluster.Rules, rule.Prefix)
	}
	voterRegions := resolved.ListVoterRegions()
	message := &cutlinev1.Rule{
		Prefix: rule.Prefix, Region: resolved.Region, ReplicaCount: uint32(len(voterRegions)),
		RetentionMs: uint64(resolved.Retention.Milliseconds()), GroupDepth: uint32(resolved.GroupDepth),
		Mirrors: resolved.Mirrors, CrossCell: resolved.CrossCell != nil, QuotaBytes: rule.QuotaBytes,
	}
	if resolved.SpansRegions() {
		message.VoterRegions = voterRegions
	}
	addInherited := func(name string, isInherited bool) {
		if isInherited {
			message.Inherited = append(message.Inherited, name)
		}
	}
	addInherited("region", !rule.SetsRegion())
	addInherited("replica_count", rule.ReplicaCount == 0 && len(rule.VoterRegions) < directory.MaxVoterCount)
	addInherited("retention_ms", rule.Retention == 0)
	addInherited("group_depth", rule.GroupDepth == 0)
	addInherited("mirrors", len(rule.Mirrors) == 0 && len(resolved.Mirrors) > 0)
	addInherited("cross_cell", rule.CrossCell == nil && resolved.CrossCell != nil)
	return message
}

// ListRules describes all rules of cluster.
func ListRules(cluster *directory.Directory) *cutlinev1.ListRulesResponse {
	message := new(cutlinev1.ListRulesResponse)
	index := directory.NewRuleIndex(cluster.Rules)
	for _, rule := range cluster.Rules {
		resolved := index.ResolveRule(rule.Prefix)
		resolved.Retention = cmp.Or(resolved.Retention, cluster.Retention)
		message.Rules = append(message.Rules, describeRule(cluster, rule, resolved))
	}
	return message
}
