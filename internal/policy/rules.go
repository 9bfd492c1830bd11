// Package policy states what the rules of a directory require of its cells, and validates the changes
// that operators make to rules, nodes and grants. It performs no I/O.
package policy

import (
	"bytes"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// ListVoterRegions returns the region of each voter that rules require of the cell of key, the preferred leader first.
func ListVoterRegions(rules []directory.Rule, key []byte) []string {
	return directory.ResolveRule(rules, key).ListVoterRegions()
}

// ListMirrorRegions returns the regions that need a mirror of the cell of key, whose voters are in voterRegions.
func ListMirrorRegions(rules []directory.Rule, key []byte, voterRegions ...string) []string {
	regions := directory.ResolveMirrors(rules, key)
	return slices.DeleteFunc(regions, func(region string) bool { return slices.Contains(voterRegions, region) })
}

// ListRuleRegions returns the distinct regions that need a replica of the cell of key. Those of the voters are first.
func ListRuleRegions(rules []directory.Rule, key []byte) []string {
	voterRegions := slices.Compact(ListVoterRegions(rules, key))
	return slices.Concat(voterRegions, ListMirrorRegions(rules, key, voterRegions...))
}

// RuleSummary is what the rules of one node require of the replicas of a cell. Nodes exchange it to detect that one of
// them has outdated rules. A nil field is unknown, as in a message of an earlier release.
type RuleSummary struct {
	RuleRegions      []string `json:"rule_regions,omitempty"`
	RuleVoterRegions []string `json:"rule_voter_regions,omitempty"`
}

// SummarizeRule returns the results of ListRuleRegions and ListVoterRegions.
func SummarizeRule(rules []directory.Rule, key []byte) RuleSummary {
	return RuleSummary{RuleRegions: ListRuleRegions(rules, key), RuleVoterRegions: ListVoterRegions(rules, key)}
}

// MatchesRules reports whether rules give the cell of key each known field of s.
func (s RuleSummary) MatchesRules(rules []directory.Rule, key []byte) bool {
	own := SummarizeRule(rules, key)
	return (s.RuleRegions == nil || slices.Equal(s.RuleRegions, own.RuleRegions)) &&
		(s.RuleVoterRegions == nil || slices.Equal(s.RuleVoterRegions, own.RuleVoterRegions))
}

// haveSameVoters reports whether two resolved rules require the same of the voters of a cell.
func haveSameVoters(left, right directory.Rule) bool {
	if left.ReplicaCount == right.ReplicaCount && slices.Equal(left.VoterRegions, right.VoterRegions) {
		// Each change compares all rules, so the usual case does not allocate.
		return left.Region == right.Region
	}
	return slices.Equal(left.ListVoterRegions(), right.ListVoterRegions())
}

// ListRuleBoundaries returns the start keys, in order, of the fewest cells that
// satisfy rules. The first is the empty key.
func ListRuleBoundaries(rules []directory.Rule) [][]byte {
	candidates := [][]byte{nil}
	// A quota counts whole cells.
	var quotaBounds [][]byte
	for _, rule := range rules {
		keys := keyspace.NewPrefixRange(bytes.Clone(rule.Prefix))
		candidates = append(candidates, keys.Start, keys.End)
		if rule.QuotaBytes > 0 {
			quotaBounds = append(quotaBounds, keys.Start, keys.End)
		}
	}
	index := directory.NewRuleIndex(rules)
	boundaries := slices.CompactFunc(SortKeys(candidates), func(left, right []byte) bool {
		leftRule, rightRule := index.ResolveRule(left), index.ResolveRule(right)
		return haveSameVoters(leftRule, rightRule) && slices.Equal(leftRule.Mirrors, rightRule.Mirrors)
	})
	return SortKeys(append(boundaries, quotaBounds...))
}

// FindBoundary returns the first of boundaries, from ListRuleBoundaries, that lies within keys
// after their start, or nil.
func FindBoundary(boundaries [][]byte, keys keyspace.Range) []byte {
	index, isFound := slices.BinarySearchFunc(boundaries, keys.Start, bytes.Compare)
	if isFound {
		index++
	}
	if index < len(boundaries) && keys.Contains(boundaries[index]) {
		return boundaries[index]
	}
	return nil
}

// SortKeys sorts keys in place and removes duplicates.
func SortKeys(keys [][]byte) [][]byte {
	slices.SortStableFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// validatePrefix requires that a cell can split at prefix.
func validatePrefix(prefix []byte) error {
	if len(prefix) > cutlinev1.MaxKeyBytes {
		return newInvalid("prefix has %d bytes; the limit is %d", len(prefix), cutlinev1.MaxKeyBytes)
	}
	return nil
}

// ValidateRules returns an INVALID error unless rules cover every key, and nodes can satisfy each of them.
func ValidateRules(rules []directory.Rule, nodes []directory.Node) error {
	prefixes := make(map[string]bool, len(rules))
	for _, rule := range rules {
		if err := validatePrefix(rule.Prefix); err != nil {
			return err
		}
		if prefixes[string(rule.Prefix)] {
			return newInvalid("two placement rules have the prefix %q", rule.Prefix)
		}
		prefixes[string(rule.Prefix)] = true
		if err := validateVoters(directory.ResolveRule(rules, rule.Prefix), nodes); err != nil {
			return err
		}
	}
	if !prefixes[""] {
		return newInvalid("no placement rule has the empty prefix")
	}
	return nil
}

func newInvalid(format string, arguments ...any) error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}
