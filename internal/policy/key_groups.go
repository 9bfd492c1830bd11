package policy

import (
	"bytes"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// validateKeyGroups checks rules, which differ from those of cluster in the rule of prefix.
func validateKeyGroups(cluster *directory.Directory, rules []directory.Rule, prefix []byte) error {
	groups := directory.CollectKeyGroups(rules)
	for _, boundary := range ListRuleBoundaries(rules) {
		if groups.IsInsideGroup(boundary) {
			return newBoundaryConflict(prefix, boundary, groups.FindGroupPrefix(boundary))
		}
	}
	for _, changed := range groups.Rules {
		if !bytes.Equal(changed.Prefix, prefix) {
			continue
		}
		for _, other := range groups.Rules {
			outer, inner := changed, other
			if len(outer.Prefix) > len(inner.Prefix) {
				outer, inner = inner, outer
			}
			if bytes.HasPrefix(inner.Prefix, outer.Prefix) && inner.Depth > outer.Depth {
				return newInvalid("group depth %d of prefix %q would have no effect within group depth %d of prefix %q", inner.Depth, inner.Prefix, outer.Depth, outer.Prefix)
			}
		}
		for _, cell := range cluster.Cells {
			if err := CheckCellBoundary(changed, cell.Range.Start); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckCellBoundary returns an INVALID error if boundary prevents the declaration of rule.
func CheckCellBoundary(rule keyspace.GroupRule, boundary []byte) error {
	if !rule.IsInsideGroup(boundary) {
		return nil
	}
	return newInvalid("group depth %d cannot be declared for prefix %q: the cell boundary %q lies inside the group %q; "+
		"remove it with `cutline cell merge`",
		rule.Depth, rule.Prefix, boundary, keyspace.KeyGroups{Rules: []keyspace.GroupRule{rule}}.FindGroupPrefix(boundary))
}

// newBoundaryConflict names boundary and groupPrefix only if boundary lies in changedPrefix or ends it.
// The caller may have no grant to read any other key.
func newBoundaryConflict(changedPrefix, boundary, groupPrefix []byte) error {
	changedKeys := keyspace.NewPrefixRange(changedPrefix)
	if !changedKeys.Contains(boundary) && !bytes.Equal(changedKeys.End, boundary) {
		return newInvalid("the placement rules outside prefix %q need a cell boundary inside a key group; "+
			"a change of the rule of the empty prefix names it", changedPrefix)
	}
	return newInvalid("the placement rules need a cell boundary at %q, inside the key group %q", boundary, groupPrefix)
}
