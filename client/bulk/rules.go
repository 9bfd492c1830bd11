package bulk

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// Rule holds the settings that a placement rule sets by itself. The others are zero.
type Rule struct {
	Prefix      []byte   `json:"prefix"`
	Region      string   `json:"region,omitempty"`
	RetentionMs int64    `json:"retention_ms,omitempty"`
	GroupDepth  uint32   `json:"group_depth,omitempty"`
	Mirrors     []string `json:"mirrors,omitempty"`
}

// selectRules returns the rules of listed that apply to a part of keys, shorter prefixes first.
func selectRules(listed []client.Rule, keys client.Range) (rules []Rule) {
	for _, rule := range listed {
		if client.Prefix(rule.Prefix).Intersect(keys).IsEmpty() {
			continue
		}
		own := Rule{Prefix: []byte(rule.Prefix)}
		if !slices.Contains(rule.Inherited, "region") {
			own.Region = rule.Region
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
		rules = append(rules, own)
	}
	return rules
}

// restoreRules sets each setting of rules that the cluster's rule of the same prefix does
// not set. It omits, and returns, the regions in which the cluster has no node.
func restoreRules(ctx context.Context, store *client.Client, rules []Rule) (missingRegions []string, err error) {
	listed, err := store.ListRules(ctx)
	if err != nil {
		return nil, err
	}
	existingRules := selectRules(listed, client.Range{})
	// The status needs a grant for all keys, so it is fetched only for a rule that changes.
	getStatus := sync.OnceValues(func() (*cutlinev1.Status, error) { return store.GetStatus(ctx) })
	var statusErr error
	isMissing := func(region string) bool {
		var status *cutlinev1.Status
		status, statusErr = getStatus()
		isInRegion := func(node *cutlinev1.NodeStatus) bool { return node.Region == region }
		hasNode := slices.ContainsFunc(status.GetNodes(), isInRegion)
		if !hasNode && statusErr == nil && !slices.Contains(missingRegions, region) {
			missingRegions = append(missingRegions, region)
		}
		return !hasNode
	}
	for _, rule := range rules {
		var existing Rule
		if index := slices.IndexFunc(existingRules, func(other Rule) bool { return string(other.Prefix) == string(rule.Prefix) }); index >= 0 {
			existing = existingRules[index]
		}
		var settings client.RuleSettings
		if rule.Region != "" && existing.Region == "" && !isMissing(rule.Region) {
			settings.Region = &rule.Region
		}
		if len(existing.Mirrors) == 0 {
			if mirrors := slices.DeleteFunc(slices.Clone(rule.Mirrors), isMissing); len(mirrors) > 0 {
				settings.Mirrors = &mirrors
			}
		}
		if statusErr != nil {
			return missingRegions, statusErr
		}
		if rule.RetentionMs != 0 && existing.RetentionMs == 0 {
			settings.Retention = new(time.Duration(rule.RetentionMs) * time.Millisecond)
		}
		if rule.GroupDepth != 0 && existing.GroupDepth == 0 {
			settings.GroupDepth = &rule.GroupDepth
		}
		if settings == (client.RuleSettings{}) {
			continue
		}
		if _, err := store.SetRule(ctx, string(rule.Prefix), settings); err != nil {
			return missingRegions, fmt.Errorf("set the rule of prefix %q: %w", rule.Prefix, err)
		}
	}
	return missingRegions, nil
}
