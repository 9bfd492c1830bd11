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
	Prefix      []byte `json:"prefix"`
	Region      string `json:"region,omitempty"`
	RetentionMs int64  `json:"retention_ms,omitempty"`
	GroupDepth  uint32 `json:"group_depth,omitempty"`
}

// fetchRules returns the rules that apply to a part of keys, shorter prefixes first.
func fetchRules(ctx context.Context, store *client.Client, keys client.Range) ([]Rule, error) {
	listed, err := store.ListRules(ctx)
	var rules []Rule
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
		rules = append(rules, own)
	}
	return rules, err
}

// restoreRules sets each setting of rules that the cluster's rule of the same prefix does
// not set. It omits, and returns, the regions in which the cluster has no node.
func restoreRules(ctx context.Context, store *client.Client, rules []Rule) (missingRegions []string, err error) {
	existingRules, err := fetchRules(ctx, store, client.Range{})
	if err != nil {
		return nil, err
	}
	// The status needs a grant for all keys, so it is fetched only for a rule that changes.
	getStatus := sync.OnceValues(func() (*cutlinev1.Status, error) { return store.GetStatus(ctx) })
	for _, rule := range rules {
		var existing Rule
		if index := slices.IndexFunc(existingRules, func(other Rule) bool { return string(other.Prefix) == string(rule.Prefix) }); index >= 0 {
			existing = existingRules[index]
		}
		var settings client.RuleSettings
		if rule.Region != "" && existing.Region == "" {
			status, err := getStatus()
			if err != nil {
				return missingRegions, err
			}
			if slices.ContainsFunc(status.Nodes, func(node *cutlinev1.NodeStatus) bool { return node.Region == rule.Region }) {
				settings.Region = &rule.Region
			} else if !slices.Contains(missingRegions, rule.Region) {
				missingRegions = append(missingRegions, rule.Region)
			}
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
