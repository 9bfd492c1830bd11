package policy

import (
	"bytes"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// Limits of rules.
const (
	maxRuleCount  = 1024
	maxGroupDepth = 64
	maxRetention  = 100 * 365 * 24 * time.Hour
)

// RuleUpdate creates, changes or deletes the rule of Prefix. A nil field keeps its
// value, and a zero value inherits.
type RuleUpdate struct {
	Prefix      []byte  `json:"prefix"`
	IsDelete    bool    `json:"is_delete,omitempty"`
	Region      *string `json:"region,omitempty"`
	RetentionMs *uint64 `json:"retention_ms,omitempty"`
	GroupDepth  *uint32 `json:"group_depth,omitempty"`
	// VoterRegions and ReplicaCount need directory.FeatureLevelVoterRules. Setting Region alone clears VoterRegions.
	VoterRegions *[]string `json:"voter_regions,omitempty"`
	ReplicaCount *uint32   `json:"replica_count,omitempty"`
	// Mirrors needs directory.FeatureLevelRecovery.
	Mirrors *[]string `json:"mirrors,omitempty"`
	// DeclaresCrossCell needs directory.FeatureLevelCrossCellTransactions.
	DeclaresCrossCell bool `json:"declares_cross_cell,omitempty"`
	// AwaitedGroupsVersion, unless nil, makes DeclaresCrossCell conditional on that Directory.KeyGroupsVersion.
	AwaitedGroupsVersion *uint64 `json:"awaited_groups_version,omitempty"`
	// QuotaBytes needs directory.FeatureLevelPrefixQuotas.
	QuotaBytes *int64 `json:"quota_bytes,omitempty"`
	// GroupsOmitLeases sets that field of every rule whose key groups could hold leases. It needs
	// directory.FeatureLevelStrictApply.
	GroupsOmitLeases bool `json:"groups_omit_leases,omitempty"`
	// ChangeID is that of the request, or nil. It is not sent to the root.
	ChangeID *cutlinev1.ChangeId `json:"-"`
}

// HasSettingsBesideKeyGroups reports whether u changes a setting other than the group depth.
func (u RuleUpdate) HasSettingsBesideKeyGroups() bool {
	changesVoters := u.Region != nil || u.VoterRegions != nil || u.ReplicaCount != nil
	changesStorage := u.RetentionMs != nil || u.Mirrors != nil || u.QuotaBytes != nil
	return changesVoters || changesStorage || u.DeclaresCrossCell
}

// UpdateRules returns the rules of cluster after update, sorted by prefix. Its errors
// are *cutlinev1.Error values with the code INVALID, NOT_FOUND or NO_SPACE.
func UpdateRules(cluster *directory.Directory, update RuleUpdate) ([]directory.Rule, error) {
	rules, index := slices.Clone(cluster.Rules), cluster.FindRuleIndex(update.Prefix)
	switch {
	case update.IsDelete && index < 0:
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "no rule has the prefix %q", update.Prefix)
	case update.IsDelete && len(update.Prefix) == 0:
		return nil, newInvalid("the rule of the empty prefix cannot be deleted")
	case update.IsDelete:
		rules = slices.Delete(rules, index, index+1)
	case index < 0 && len(rules) >= maxRuleCount:
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, "the cluster has the maximum of %d rules", maxRuleCount)
	default:
		if index < 0 {
			rules, index = append(rules, directory.Rule{Prefix: update.Prefix}), len(rules)
		}
		if err := update.applyTo(&rules[index], cluster.FeatureLevel); err != nil {
			return nil, err
		}
		if err := update.applyMirrorsTo(&rules[index], cluster); err != nil {
			return nil, err
		}
	}
	for index, rule := range rules {
		if update.GroupsOmitLeases && rule.GroupDepth > 0 && keyspace.NewPrefixRange(rule.Prefix).Overlaps(lease.Keys) {
			rules[index].GroupsOmitLeases = true
		}
	}
	slices.SortFunc(rules, func(left, right directory.Rule) int { return bytes.Compare(left.Prefix, right.Prefix) })
	previous, updated := directory.NewRuleIndex(cluster.Rules), directory.NewRuleIndex(rules)
	if err := update.checkReplicaCountApplies(updated.ResolveRule(update.Prefix)); err != nil {
		return nil, err
	}
	for _, rule := range rules {
		// A region that has lost a zone does not prevent changes that leave its keys where they are.
		if resolved := updated.ResolveRule(rule.Prefix); !haveSameVoters(resolved, previous.ResolveRule(rule.Prefix)) {
			if err := validateVoters(resolved, cluster.Nodes); err != nil {
				return nil, err
			}
		}
	}
	return rules, validateKeyGroups(cluster, rules, update.Prefix)
}

func (u RuleUpdate) applyTo(rule *directory.Rule, level directory.FeatureLevel) error {
	if err := validatePrefix(u.Prefix); err != nil {
		return err
	}
	if err := u.applyVotersTo(rule); err != nil {
		return err
	}
	if u.RetentionMs != nil {
		if *u.RetentionMs > uint64(maxRetention.Milliseconds()) {
			return newInvalid("retention_ms is %d; the maximum is %d", *u.RetentionMs, maxRetention.Milliseconds())
		}
		rule.Retention = time.Duration(*u.RetentionMs) * time.Millisecond
	}
	if u.QuotaBytes != nil {
		if *u.QuotaBytes < 0 {
			return newInvalid("quota_bytes is %d; it must be positive, or 0 for no quota", *u.QuotaBytes)
		}
		rule.QuotaBytes = *u.QuotaBytes
	}
	if u.GroupDepth != nil {
		if *u.GroupDepth > maxGroupDepth {
			return newInvalid("group_depth is %d; the maximum is %d", *u.GroupDepth, maxGroupDepth)
		}
		rule.SetGroupDepth(int(*u.GroupDepth), level)
	}
	return nil
}

func (u RuleUpdate) applyMirrorsTo(rule *directory.Rule, cluster *directory.Directory) error {
	if u.Mirrors == nil {
		return nil
	}
	for _, region := range *u.Mirrors {
		if !hasActiveNode(cluster.Nodes, region) {
			return newInvalid("the mirror region %q of prefix %q has no node", region, u.Prefix)
		}
	}
	rule.Mirrors = slices.Compact(slices.Sorted(slices.Values(*u.Mirrors)))
	return nil
}

// CheckQuotaAuthor lets only an administrator of all keys change the quota of a rule, or delete a rule that has one.
func CheckQuotaAuthor(cluster *directory.Directory, update RuleUpdate, authorID uint32) *cutlinev1.Error {
	var quotaBytes int64
	if index := cluster.FindRuleIndex(update.Prefix); index >= 0 {
		quotaBytes = cluster.Rules[index].QuotaBytes
	}
	isChanged := update.IsDelete && quotaBytes != 0 || update.QuotaBytes != nil && *update.QuotaBytes != quotaBytes
	if !isChanged || !HasQuota(&cluster.Access, authorID) {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		"only an administrator of all keys can change the quota of prefix %q", update.Prefix)
}
