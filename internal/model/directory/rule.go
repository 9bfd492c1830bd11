package directory

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/lease"
)

// Rule holds the settings of the keys with Prefix. A zero field inherits from the
// rule with the next shorter prefix; see ResolveRule.
type Rule struct {
	Prefix       []byte `json:"prefix"`
	Region       string `json:"region,omitempty"`
	ReplicaCount int    `json:"replica_count,omitempty"`
	// VoterRegions spreads the voters over regions; see ListVoterRegions. Its first element takes the place of Region,
	// and a longer prefix that sets only Region does not inherit it. It needs FeatureLevelVoterRules.
	VoterRegions []string `json:"voter_regions,omitempty"`
	// Mirrors holds sorted regions. Each one, other than the regions of a cell's voters, gets a learner of the cell.
	Mirrors []string `json:"mirrors,omitempty"`
	// Retention is how long the history of the keys stays readable.
	Retention time.Duration `json:"retention,omitempty"`
	// RetentionSettings holds what each administrator has set, from the widest to the narrowest, which is Retention. It is
	// nil if only an administrator of all keys has set one. It needs FeatureLevelRetentionBounds.
	RetentionSettings []RetentionSetting `json:"retention_settings,omitempty"`
	// GroupDepth is the number of `/`-terminated segments that the keys of a key group share.
	GroupDepth int `json:"group_depth,omitempty"`
	// PreviousGroupDepth returns if a concurrent split prevents the declaration of GroupDepth.
	PreviousGroupDepth int `json:"previous_group_depth,omitempty"`
	// EarlierGroupDepths holds the distinct depths before PreviousGroupDepth, newest first, because that may be
	// unconfirmed too. It needs FeatureLevelCheckedState.
	EarlierGroupDepths []int `json:"earlier_group_depths,omitempty"`
	// GroupsOmitLeases is keyspace.GroupRule.OmitsLeases. It needs FeatureLevelStrictApply.
	GroupsOmitLeases bool `json:"groups_omit_leases,omitempty"`
	// CrossCell needs FeatureLevelCrossCellTransactions.
	CrossCell *CrossCellDeclaration `json:"cross_cell,omitempty"`
	// QuotaBytes, unless 0, limits the live data of the keys. Each enclosing quota applies too, so it is not inherited.
	// It needs FeatureLevelPrefixQuotas.
	QuotaBytes int64 `json:"quota_bytes,omitempty"`
	// AuthorID is the principal against whose quota this counts, or 0.
	AuthorID uint32 `json:"author_id,omitempty"`
}

// ResolveRule returns the effective settings of key. Each comes from the rule with
// the longest prefix of key that sets it. Prefix is the longest matching prefix.
func ResolveRule(rules []Rule, key []byte) (resolved Rule) {
	// The capacity keeps the usual matches on the stack.
	matches := make([]*Rule, 0, 8)
	for index := range rules {
		if bytes.HasPrefix(key, rules[index].Prefix) {
			matches = append(matches, &rules[index])
		}
	}
	slices.SortFunc(matches, func(left, right *Rule) int { return cmp.Compare(len(left.Prefix), len(right.Prefix)) })
	for _, rule := range matches {
		resolved.overrideSettings(*rule)
	}
	return resolved
}

// ResolveMirrors returns the mirror regions of key, as a new slice. The cluster places the leases of a region in that
// region. If that is one of their inherited mirror regions, the region that they would have inherited gets a mirror,
// so that they keep their number of regions.
func ResolveMirrors(rules []Rule, key []byte) []string {
	resolved := ResolveRule(rules, key)
	mirrors := slices.Clone(resolved.Mirrors)
	if !lease.Keys.Contains(key) || !slices.Contains(mirrors, resolved.Region) {
		return mirrors
	}
	if parent := ResolveRule(rules, lease.Keys.Start); slices.Equal(parent.Mirrors, mirrors) {
		mirrors = append(mirrors, parent.Region)
		slices.Sort(mirrors)
	}
	return slices.Compact(mirrors)
}

// overrideSettings applies rule, whose prefix is longer, to the effective settings r.
func (r *Rule) overrideSettings(rule Rule) {
	r.Prefix = rule.Prefix
	switch {
	case rule.SpansRegions():
		r.Region = rule.VoterRegions[0]
		r.VoterRegions = rule.VoterRegions
	case rule.Region != "":
		r.Region = rule.Region
		r.VoterRegions = nil
	}
	r.ReplicaCount = cmp.Or(rule.ReplicaCount, r.ReplicaCount)
	r.Retention = cmp.Or(rule.Retention, r.Retention)
	r.GroupDepth = cmp.Or(rule.GroupDepth, r.GroupDepth)
	r.CrossCell = cmp.Or(rule.CrossCell, r.CrossCell)
	if len(rule.Mirrors) > 0 {
		r.Mirrors = rule.Mirrors
	}
}

// ResolveRule returns the effective settings of key. The retention of the cluster
// applies unless a rule sets one.
func (d *Directory) ResolveRule(key []byte) Rule {
	resolved := ResolveRule(d.Rules, key)
	resolved.Retention = cmp.Or(resolved.Retention, d.Retention)
	return resolved
}

// FindRuleIndex returns the index in Rules of the rule with exactly prefix, or -1.
func (d *Directory) FindRuleIndex(prefix []byte) int {
	return slices.IndexFunc(d.Rules, func(rule Rule) bool { return bytes.Equal(rule.Prefix, prefix) })
}
