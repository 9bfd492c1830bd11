package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/directory"
)

// Rule holds the settings that a placement rule sets by itself. The others are zero.
type Rule struct {
	Prefix []byte `json:"prefix"`
	Region string `json:"region,omitempty"`
	// VoterRegions is empty, or starts with Region.
	VoterRegions []string `json:"voter_regions,omitempty"`
	// ReplicaCount is 0 if it equals both that of the enclosing rule and that of the empty prefix, which a cluster
	// selects for itself.
	ReplicaCount uint32   `json:"replica_count,omitempty"`
	RetentionMs  int64    `json:"retention_ms,omitempty"`
	GroupDepth   uint32   `json:"group_depth,omitempty"`
	Mirrors      []string `json:"mirrors,omitempty"`
	CrossCell    bool     `json:"cross_cell,omitempty"`
	QuotaBytes   int64    `json:"quota_bytes,omitempty"`

	// clearsVoters makes the rule of the cluster inherit its region, and its replica count unless ReplicaCount is set.
	clearsVoters bool
}

// selectRules returns the rules of listed that apply to a part of keys, shorter prefixes first.
func selectRules(listed []client.Rule, keys client.Range) (rules []Rule) {
	var defaultReplicaCount int
	if index := slices.IndexFunc(listed, func(rule client.Rule) bool { return rule.Prefix == "" }); index >= 0 {
		defaultReplicaCount = listed[index].ReplicaCount
	}
	for _, rule := range listed {
		if client.Prefix(rule.Prefix).Intersect(keys).IsEmpty() {
			continue
		}
		own := Rule{Prefix: []byte(rule.Prefix), QuotaBytes: rule.QuotaBytes}
		if !slices.Contains(rule.Inherited, "region") {
			own.Region = rule.Region
			own.VoterRegions = rule.VoterRegions
		}
		hasOtherCount := defaultReplicaCount != 0 && rule.ReplicaCount != defaultReplicaCount
		hasOtherCount = hasOtherCount && !slices.Contains(rule.Inherited, "replica_count")
		if hasOtherCount || rule.Prefix != "" && hasOtherCountThanParent(listed, rule) {
			own.ReplicaCount = uint32(rule.ReplicaCount)
		}
		if !slices.Contains(rule.Inherited, "retention_ms") {
			own.RetentionMs = rule.Retention.Milliseconds()
		}
		if !slices.Contains(rule.Inherited, "group_depth") {
			own.GroupDepth = uint32(rule.GroupDepth)
		}
		if !slices.Contains(rule.Inherited, "mirrors") {
			own.Mirrors = rule.Mirrors
		}
		own.CrossCell = rule.CrossCell && !slices.Contains(rule.Inherited, "cross_cell")
		rules = append(rules, own)
	}
	slices.SortFunc(rules, func(left, right Rule) int { return slices.Compare(left.Prefix, right.Prefix) })
	return rules
}

// findEffectiveRule returns the element of listed with the longest prefix of key, or a rule without settings.
func findEffectiveRule(listed []client.Rule, key string) (effective client.Rule) {
	for _, rule := range listed {
		if len(rule.Prefix) >= len(effective.Prefix) && strings.HasPrefix(key, rule.Prefix) {
			effective = rule
		}
	}
	return effective
}

func hasOtherCountThanParent(listed []client.Rule, rule client.Rule) bool {
	parent := findEffectiveRule(listed, rule.Prefix[:len(rule.Prefix)-1])
	return parent.ReplicaCount != 0 && parent.ReplicaCount != rule.ReplicaCount
}

// findDefaultRetention returns the window, in milliseconds, of the keys for which listed sets none, or 0 if there is no such key.
func findDefaultRetention(listed []client.Rule) int64 {
	for _, rule := range listed {
		if rule.Prefix == "" && slices.Contains(rule.Inherited, "retention_ms") {
			return rule.Retention.Milliseconds()
		}
	}
	return 0
}

// listRulesWithDefault returns s.Rules, with the default window as a rule if it exceeds targetDefaultMs, that of the
// cluster. A shorter one would delete the history of the keys that the cluster has.
func (s *Settings) listRulesWithDefault(targetDefaultMs int64) []Rule {
	if targetDefaultMs == 0 || s.DefaultRetentionMs <= targetDefaultMs {
		return s.Rules
	}
	outermost := findRule(s.Rules, "")
	outermost.RetentionMs = s.DefaultRetentionMs
	inner := slices.DeleteFunc(slices.Clone(s.Rules), func(rule Rule) bool { return len(rule.Prefix) == 0 })
	return append([]Rule{outermost}, inner...)
}

func (r *Rule) hasRegionsOf(other Rule) bool {
	return r.Region == other.Region && slices.Equal(r.VoterRegions, other.VoterRegions)
}

// removeSettings clears the settings of r that other has. It reports whether any of those differed.
func (r *Rule) removeSettings(other Rule) (hasConflict bool) {
	if other.Region != "" {
		hasConflict = r.Region != "" && !r.hasRegionsOf(other)
		r.Region = ""
		r.VoterRegions = nil
	}
	if other.ReplicaCount != 0 {
		hasConflict = hasConflict || r.ReplicaCount != 0 && r.ReplicaCount != other.ReplicaCount
		r.ReplicaCount = 0
	}
	if other.RetentionMs != 0 {
		hasConflict, r.RetentionMs = hasConflict || r.RetentionMs != 0 && r.RetentionMs != other.RetentionMs, 0
	}
	if other.GroupDepth != 0 {
		hasConflict, r.GroupDepth = hasConflict || r.GroupDepth != 0 && r.GroupDepth != other.GroupDepth, 0
	}
	if len(other.Mirrors) > 0 {
		hasConflict, r.Mirrors = hasConflict || len(r.Mirrors) > 0 && !slices.Equal(r.Mirrors, other.Mirrors), nil
	}
	if other.QuotaBytes != 0 && bytes.Equal(other.Prefix, r.Prefix) {
		hasConflict = hasConflict || r.QuotaBytes != 0 && r.QuotaBytes != other.QuotaBytes
		r.QuotaBytes = 0
	}
	r.CrossCell = r.CrossCell && !other.CrossCell
	return hasConflict
}

// addInnerRule adds the settings of inner, whose prefix is longer than that of each rule that was added before.
func (r *Rule) addInnerRule(inner Rule) {
	if inner.Region != "" {
		r.Region = inner.Region
		r.VoterRegions = inner.VoterRegions
	}
	r.ReplicaCount = cmp.Or(inner.ReplicaCount, r.ReplicaCount)
	r.RetentionMs = cmp.Or(inner.RetentionMs, r.RetentionMs)
	r.CrossCell = r.CrossCell || inner.CrossCell
	// The quota of an enclosing prefix is shared with other keys.
	if bytes.Equal(inner.Prefix, r.Prefix) {
		r.QuotaBytes = inner.QuotaBytes
	}
	// Of nested key groups the outermost one counts.
	if inner.GroupDepth != 0 && (r.GroupDepth == 0 || inner.GroupDepth < r.GroupDepth) {
		r.GroupDepth = inner.GroupDepth
	}
	if len(inner.Mirrors) > 0 {
		r.Mirrors = inner.Mirrors
	}
}

func (r *Rule) buildSettings() (settings client.RuleSettings) {
	if r.Region != "" || r.clearsVoters {
		settings.Region = &r.Region
	}
	if len(r.VoterRegions) > 0 {
		settings.VoterRegions = &r.VoterRegions
	}
	if r.ReplicaCount != 0 || r.clearsVoters {
		settings.ReplicaCount = &r.ReplicaCount
	}
	if r.RetentionMs != 0 {
		settings.Retention = new(time.Duration(r.RetentionMs) * time.Millisecond)
	}
	if r.GroupDepth != 0 {
		settings.GroupDepth = &r.GroupDepth
	}
	if len(r.Mirrors) > 0 {
		settings.Mirrors = &r.Mirrors
	}
	if r.QuotaBytes != 0 {
		settings.QuotaBytes = &r.QuotaBytes
	}
	settings.CrossCell = r.CrossCell
	return settings
}

// findRule returns the element of rules with prefix, or a rule without settings.
func findRule(rules []Rule, prefix string) Rule {
	if index := slices.IndexFunc(rules, func(rule Rule) bool { return string(rule.Prefix) == prefix }); index >= 0 {
		return rules[index]
	}
	return Rule{Prefix: []byte(prefix)}
}

// mergeEnclosingRules returns the settings that rules give to prefix.
func mergeEnclosingRules(rules []Rule, prefix string) Rule {
	merged := Rule{Prefix: []byte(prefix)}
	for length := range len(prefix) + 1 {
		merged.addInnerRule(findRule(rules, prefix[:length]))
	}
	return merged
}

// planRules returns the settings of backedUp that the rules of existing with the same prefixes lack, and the
// prefixes at which the two conflict. If keys is the range of a prefix, the rules that enclose it become one rule
// of that prefix, so that no other key changes its region, retention, key group or mirrors.
func planRules(backedUp, existing []Rule, keys client.Range) (planned []Rule, conflictingPrefixes []string) {
	var prefixes []string
	for _, rule := range slices.Concat(backedUp, existing) {
		prefixes = append(prefixes, string(rule.Prefix))
	}
	slices.Sort(prefixes)
	planned = []Rule{{Prefix: []byte(keys.Start)}}
	for _, prefix := range slices.Compact(prefixes) {
		rule, existingRule := findRule(backedUp, prefix), findRule(existing, prefix)
		target := &planned[0]
		if client.Prefix(keys.Start) == keys && strings.HasPrefix(keys.Start, prefix) {
			target.addInnerRule(rule)
		} else {
			planned = append(planned, rule)
			target = &planned[len(planned)-1]
		}
		if target.removeSettings(existingRule) {
			conflictingPrefixes = append(conflictingPrefixes, prefix)
		}
	}
	if len(conflictingPrefixes) == 0 && client.Prefix(keys.Start) == keys {
		// An outer rule of existing may have a setting of backedUp that an inner one overrides.
		expected, kept := mergeEnclosingRules(backedUp, keys.Start), mergeEnclosingRules(existing, keys.Start)
		kept.removeSettings(planned[0])
		if expected.removeSettings(kept) {
			conflictingPrefixes = append(conflictingPrefixes, keys.Start)
		}
	}
	isEmpty := func(rule Rule) bool { return rule.buildSettings() == client.RuleSettings{} }
	return slices.DeleteFunc(planned, isEmpty), conflictingPrefixes
}

// restoreRules sets the rules of settings. It omits the default window if the caller may set no rule for it.
func (r *settingsRestorer) restoreRules(ctx context.Context, settings *Settings) error {
	listed, err := r.store.ListRules(ctx)
	if err != nil {
		return err
	}
	rules, omissionCount := settings.listRulesWithDefault(findDefaultRetention(listed)), len(r.result.Omissions)
	err = r.setMissingRules(ctx, rules, listed)
	if !errors.Is(err, client.ErrPermissionDenied) || findRule(rules, "").RetentionMs == findRule(settings.Rules, "").RetentionMs {
		return err
	}
	r.result.Omissions = r.result.Omissions[:omissionCount]
	r.addOmission("the default window of the source, %v, was omitted, because a rule needs the admin grant",
		time.Duration(settings.DefaultRetentionMs)*time.Millisecond)
	return r.setMissingRules(ctx, settings.Rules, listed)
}

// setMissingRules sets the rules that planRules selects. It omits, and reports, the regions in which the cluster has no node.
func (r *settingsRestorer) setMissingRules(ctx context.Context, rules []Rule, listed []client.Rule) error {
	// The status needs a grant for all keys, so it is fetched only for a rule with a region.
	listRegions := sync.OnceValues(func() (regions []string, _ error) {
		status, err := r.store.GetStatus(ctx)
		for _, node := range status.GetNodes() {
			regions = append(regions, node.Region)
		}
		return regions, err
	})
	rules, err := r.respellRegions(rules, listRegions)
	if err != nil {
		return err
	}
	existingRules := selectRules(listed, r.keys)
	rules, err = r.clearRegionalRules(existingRules, rules)
	if err != nil {
		return err
	}
	unsetRegionalRules(existingRules, rules)
	if err := unsetInitialRegion(existingRules, findRule(rules, ""), listRegions); err != nil {
		return err
	}
	planned, conflictingPrefixes := planRules(rules, existingRules, r.keys)
	for _, prefix := range conflictingPrefixes {
		r.addOmission("the cluster's rule of prefix %q has other settings than the backup, and keeps them", prefix)
	}
	if r.isLive {
		for index := range planned {
			r.keepLongerRetention(&planned[index], planned[:index], listed)
		}
	}
	for _, rule := range planned {
		if r.isLive {
			r.deferQuota(&rule)
		}
		if err := r.removeMissingRegions(&rule, listRegions); err != nil {
			return err
		}
		if err := r.setRuleWithFallback(ctx, rule, listRegions); err != nil {
			return fmt.Errorf("set the rule of prefix %q: %w", rule.Prefix, err)
		}
	}
	return r.confirmKeyGroups(ctx, rules, existingRules)
}

// keepLongerRetention removes the retention of rule if that would expire history which the cluster, with listed, has.
// If an enclosing rule of preceding raises the retention, rule gets the current one instead.
func (r *settingsRestorer) keepLongerRetention(rule *Rule, preceding []Rule, listed []client.Rule) {
	current := findEffectiveRule(listed, string(rule.Prefix)).Retention
	if backedUp := time.Duration(rule.RetentionMs) * time.Millisecond; backedUp != 0 && backedUp < current {
		r.addOmission("prefix %q keeps its retention of %v, because the %v of the backup would expire its history",
			rule.Prefix, current, backedUp)
		rule.RetentionMs = 0
		if mergeEnclosingRules(preceding, string(rule.Prefix)).RetentionMs > current.Milliseconds() {
			rule.RetentionMs = current.Milliseconds()
		}
	}
}

// deferQuota moves the quota of rule behind the rows, because a backup can hold more than its quota.
func (r *settingsRestorer) deferQuota(rule *Rule) {
	if rule.QuotaBytes != 0 {
		r.deferredQuotas = append(r.deferredQuotas, Rule{Prefix: rule.Prefix, QuotaBytes: rule.QuotaBytes})
		rule.QuotaBytes = 0
	}
}

func (r *settingsRestorer) restoreQuotas(ctx context.Context) error {
	for _, rule := range r.deferredQuotas {
		if err := r.setRule(ctx, rule); err != nil {
			return fmt.Errorf("set the quota of prefix %q: %w", rule.Prefix, err)
		}
	}
	return nil
}

// confirmKeyGroups repeats the declarations of backedUp that existing already has, which waits until all cells have adopted
// them. An interrupted restore may have left one pending, and a split inside a group would then withdraw it.
func (r *settingsRestorer) confirmKeyGroups(ctx context.Context, backedUp, existing []Rule) error {
	for _, rule := range existing {
		isRestored := slices.ContainsFunc(backedUp, func(source Rule) bool {
			return source.GroupDepth == rule.GroupDepth && bytes.HasPrefix(rule.Prefix, source.Prefix)
		})
		if rule.GroupDepth == 0 || !isRestored || !containsPrefix(r.keys, rule.Prefix) {
			continue
		}
		// A caller without the grant has not made the declaration.
		err := r.setRule(ctx, Rule{Prefix: rule.Prefix, GroupDepth: rule.GroupDepth})
		if err != nil && !errors.Is(err, client.ErrPermissionDenied) {
			return fmt.Errorf("confirm the key groups of prefix %q: %w", rule.Prefix, err)
		}
	}
	return nil
}

// isRegionalRule reports whether r is like the rules that init creates, which place the prefix REGION/ in REGION.
func (r *Rule) isRegionalRule() bool {
	return string(r.Prefix) == r.Region+"/" && len(r.VoterRegions) == 0
}

// clearRegionalRules returns backedUp with the changes that let a new cluster inherit the voters of each prefix REGION/
// as the source did, and unsets those in existing. A region that is unknown to the source keeps its rule.
func (r *settingsRestorer) clearRegionalRules(existing, backedUp []Rule) ([]Rule, error) {
	backedUp = slices.Clone(backedUp)
	for index, rule := range existing {
		source := findRule(backedUp, string(rule.Prefix))
		if r.isLive || len(backedUp) == 0 || !rule.isRegionalRule() || source.Region != "" {
			continue
		}
		hasPrefix := func(other Rule) bool { return bytes.Equal(other.Prefix, rule.Prefix) }
		isKnown := slices.ContainsFunc(backedUp, func(other Rule) bool {
			regions := slices.Concat([]string{other.Region}, other.VoterRegions, other.Mirrors)
			return bytes.HasPrefix(other.Prefix, rule.Prefix) || slices.Contains(regions, rule.Region)
		})
		hasRows, err := r.hasRows(client.Prefix(string(rule.Prefix)).Intersect(r.keys))
		if err != nil {
			return nil, err
		}
		if !isKnown && !hasRows {
			r.addOmission("the cluster keeps its rule of prefix %q, which the backup lacks", rule.Prefix)
			continue
		}
		existing[index].Region = ""
		existing[index].ReplicaCount = 0
		source.clearsVoters = true
		if strings.HasPrefix(r.keys.Start, string(rule.Prefix)) {
			// Other keys may need the rule, so those of the backup get the inherited voters as their own.
			inherited := mergeEnclosingRules(backedUp, string(rule.Prefix))
			source.Region = inherited.Region
			source.VoterRegions = inherited.VoterRegions
			source.ReplicaCount = inherited.ReplicaCount
		}
		backedUp = append(slices.DeleteFunc(backedUp, hasPrefix), source)
	}
	return backedUp, nil
}

// unsetRegionalRules lets the regions of backedUp replace those of the regional rules in existing.
func unsetRegionalRules(existing, backedUp []Rule) {
	for index, rule := range existing {
		source := findRule(backedUp, string(rule.Prefix))
		if rule.isRegionalRule() && source.Region != "" && !source.hasRegionsOf(rule) {
			existing[index].Region = ""
		}
	}
}

// unsetInitialRegion lets the regions of backedUp replace the default region in existing if that is the one which init
// selects: the first by name.
func unsetInitialRegion(existing []Rule, backedUp Rule, listRegions func() ([]string, error)) error {
	outermost := findRule(existing, "")
	isInOneRegion := outermost.Region != "" && len(outermost.VoterRegions) == 0
	if !isInOneRegion || backedUp.Region == "" || backedUp.hasRegionsOf(outermost) {
		return nil
	}
	regions, err := listRegions()
	if len(regions) > 0 && slices.Min(regions) == outermost.Region {
		existing[0].Region = ""
	}
	if errors.Is(err, client.ErrPermissionDenied) {
		return nil // planRules reports the conflict.
	}
	return err
}

func (r *settingsRestorer) removeMissingRegions(rule *Rule, listRegions func() ([]string, error)) error {
	if rule.Region == "" && len(rule.Mirrors) == 0 {
		return nil
	}
	regions, err := listRegions()
	if errors.Is(err, client.ErrPermissionDenied) {
		return nil // SetRule checks the regions.
	} else if err != nil {
		return err
	}
	isMissing := func(region string) bool {
		hasNode := slices.Contains(regions, region)
		if !hasNode && !slices.Contains(r.result.MissingRegions, region) {
			r.result.MissingRegions = append(r.result.MissingRegions, region)
		}
		return !hasNode
	}
	if rule.Region != "" && isMissing(rule.Region) {
		rule.Region = ""
	}
	if len(slices.DeleteFunc(slices.Clone(rule.VoterRegions), isMissing)) < len(rule.VoterRegions) {
		rule.VoterRegions = nil
	}
	rule.Mirrors = slices.DeleteFunc(slices.Clone(rule.Mirrors), isMissing)
	return nil
}

// setRuleWithFallback omits the voters for which the cluster has too few zones. It also omits a placement that the
// cluster rejects, if the caller may not list its regions beforehand.
func (r *settingsRestorer) setRuleWithFallback(ctx context.Context, rule Rule, listRegions func() ([]string, error)) error {
	err := r.setRule(ctx, rule)
	if errors.Is(err, client.ErrInvalid) && (len(rule.VoterRegions) > 0 || rule.ReplicaCount != 0) {
		const deviation = "rules lack their voter regions and replica count, which the cluster rejects"
		r.deviations.addDeviation(deviation, string(rule.Prefix))
		rule.VoterRegions = nil
		rule.ReplicaCount = 0
		err = r.setRule(ctx, rule)
	}
	if errors.Is(err, client.ErrInvalid) && rule.Region != "" {
		// The region may have too few zones for the inherited count. Backups of v0.4 omit a count of 3 below one of 5.
		smallest := rule
		smallest.ReplicaCount = directory.MinVoterCount
		if r.setRule(ctx, smallest) == nil {
			r.deviations.addDeviation("rules have 3 replicas, because the cluster rejects the inherited count", string(rule.Prefix))
			return nil
		}
	}
	if !errors.Is(err, client.ErrInvalid) || rule.Region == "" && len(rule.Mirrors) == 0 {
		return err
	}
	if _, listErr := listRegions(); !errors.Is(listErr, client.ErrPermissionDenied) {
		return err
	}
	r.deviations.addDeviation("rules lack their region and mirrors, which the cluster rejects", string(rule.Prefix))
	rule.Region, rule.Mirrors = "", nil
	return r.setRule(ctx, rule)
}

// setRule omits a rule that applies to a key outside r.keys, and a retention, quota or placement that the caller may not set.
func (r *settingsRestorer) setRule(ctx context.Context, rule Rule) error {
	prefix, settings := string(rule.Prefix), rule.buildSettings()
	switch {
	case settings == client.RuleSettings{}:
		return nil
	case !containsPrefix(r.keys, rule.Prefix):
		r.deviations.addDeviation("rules were omitted, because they also apply to keys outside the backup", prefix)
		return nil
	case rule.CrossCell && settings != client.RuleSettings{CrossCell: true}:
		// The declaration can have no change ID, and needs none, because it cannot be withdrawn.
		if err := r.setRule(ctx, Rule{Prefix: rule.Prefix, CrossCell: true}); err != nil {
			return err
		}
		rule.CrossCell = false
		return r.setRule(ctx, rule)
	}
	err := r.applyChange(ctx, func(id *cutlinev1.ChangeId) error {
		if !settings.CrossCell {
			settings.ChangeID = id
		}
		_, err := r.store.SetRule(ctx, prefix, settings)
		return err
	})
	if cutlinev1.FindError(err).GetReason() == cutlinev1.ErrorReason_ERROR_REASON_RETENTION_BOUND {
		r.deviations.addDeviation("rules lack their retention, which is below that of a wider administrator", prefix)
		rule.RetentionMs = 0
		return r.setRule(ctx, rule)
	}
	if rule.QuotaBytes != 0 && errors.Is(err, client.ErrPermissionDenied) && r.canAdminister(ctx, prefix) {
		r.deviations.addDeviation("rules lack their quota, which needs an administrator of all keys", prefix)
		rule.QuotaBytes = 0
		return r.setRule(ctx, rule)
	}
	hasPlacement := rule.Region != "" || len(rule.Mirrors) > 0 || rule.ReplicaCount != 0
	if !hasPlacement || !errors.Is(err, client.ErrPermissionDenied) || !r.canAdminister(ctx, prefix) {
		return err
	}
	r.deviations.addDeviation("rules lack their region and mirrors, which need a split by an administrator of all keys", prefix)
	rule.Region, rule.Mirrors = "", nil
	rule.VoterRegions = nil
	rule.ReplicaCount = 0
	return r.setRule(ctx, rule)
}

// canAdminister reports whether the caller is known to have admin on prefix. The cluster lists only the grants of
// the caller, and those within the prefixes that it administers.
func (r *settingsRestorer) canAdminister(ctx context.Context, prefix string) bool {
	listed, err := r.store.ListAccess(ctx, "")
	return err == nil && slices.ContainsFunc(listed.Grants, func(grant *cutlinev1.Grant) bool {
		return grant.Level == cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN && strings.HasPrefix(prefix, string(grant.Prefix))
	})
}

// containsPrefix reports whether keys holds every key with prefix.
func containsPrefix(keys client.Range, prefix []byte) bool {
	prefixKeys := client.Prefix(string(prefix))
	return prefixKeys.Intersect(keys) == prefixKeys
}
