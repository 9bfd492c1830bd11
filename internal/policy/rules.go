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

// Target is what a rule requires of the voters of a cell.
type Target struct {
	Region       string
	ReplicaCount int
}

// ListMirrorRegions returns the regions that need a mirror of the cell of key, whose voters are in voterRegion.
func ListMirrorRegions(rules []directory.Rule, key []byte, voterRegion string) []string {
	regions := directory.ResolveMirrors(rules, key)
	return slices.DeleteFunc(regions, func(region string) bool { return region == voterRegion })
}

// ListRuleRegions returns the distinct regions that need a replica of the cell of key. That of the voters is first.
func ListRuleRegions(rules []directory.Rule, key []byte) []string {
	voterRegion := FindTarget(rules, key).Region
	return append([]string{voterRegion}, ListMirrorRegions(rules, key, voterRegion)...)
}

// FindTarget returns what rules require of the cell that owns key.
func FindTarget(rules []directory.Rule, key []byte) Target {
	return getTarget(directory.ResolveRule(rules, key))
}

func getTarget(resolved directory.Rule) Target { return Target{resolved.Region, resolved.ReplicaCount} }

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
		return getTarget(leftRule) == getTarget(rightRule) && slices.Equal(leftRule.Mirrors, rightRule.Mirrors)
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
		if err := validateTarget(rule.Prefix, FindTarget(rules, rule.Prefix), nodes); err != nil {
			return err
		}
	}
	if !prefixes[""] {
		return newInvalid("no placement rule has the empty prefix")
	}
	return nil
}

func validateTarget(prefix []byte, target Target, nodes []directory.Node) error {
	if target.ReplicaCount != 3 && target.ReplicaCount != 5 {
		return newInvalid("the replica count of prefix %q is %d; it must be 3 or 5", prefix, target.ReplicaCount)
	}
	var zones []string
	for _, node := range nodes {
		if node.Region == target.Region && node.IsActive() && !slices.Contains(zones, node.Zone) {
			zones = append(zones, node.Zone)
		}
	}
	if len(zones) < target.ReplicaCount {
		return newInvalid("prefix %q needs %d replicas in distinct zones of region %q, which has nodes in %d zones: %q",
			prefix, target.ReplicaCount, target.Region, len(zones), zones)
	}
	return nil
}

func newInvalid(format string, arguments ...any) error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}
