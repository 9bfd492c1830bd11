package directory

import (
	"bytes"
	"slices"
	"sort"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// RuleIndex resolves many keys under one set of rules. Calling ResolveRule for the prefix of each rule instead
// takes quadratic time.
type RuleIndex struct {
	// resolved holds the effective settings of the prefix of each rule, sorted by prefix.
	resolved []Rule
	// parents[i] is the index of the longest other prefix of resolved[i].Prefix, or -1.
	parents []int
}

// NewRuleIndex does not require that rules are sorted.
func NewRuleIndex(rules []Rule) *RuleIndex {
	x := &RuleIndex{resolved: slices.Clone(rules), parents: make([]int, len(rules))}
	slices.SortFunc(x.resolved, func(left, right Rule) int { return bytes.Compare(left.Prefix, right.Prefix) })
	for index, rule := range x.resolved {
		x.parents[index] = x.findLongestPrefix(index-1, rule.Prefix)
		x.resolved[index] = x.getResolved(x.parents[index])
		x.resolved[index].overrideSettings(rule)
	}
	return x
}

// ResolveRule is the function ResolveRule for the rules of x.
func (x *RuleIndex) ResolveRule(key []byte) Rule {
	next := sort.Search(len(x.resolved), func(index int) bool { return bytes.Compare(x.resolved[index].Prefix, key) > 0 })
	return x.getResolved(x.findLongestPrefix(next-1, key))
}

// findLongestPrefix returns the index of the longest prefix of key, or -1. index is that of the last rule at or
// before key, so each prefix of key is also a prefix of that rule.
func (x *RuleIndex) findLongestPrefix(index int, key []byte) int {
	if index < 0 {
		return index
	}
	commonLength := keyspace.GetCommonPrefixLength(x.resolved[index].Prefix, key)
	for index >= 0 && len(x.resolved[index].Prefix) > commonLength {
		index = x.parents[index]
	}
	return index
}

func (x *RuleIndex) getResolved(index int) Rule {
	if index < 0 {
		return Rule{}
	}
	return x.resolved[index]
}
