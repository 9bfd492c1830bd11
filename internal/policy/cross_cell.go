package policy

import (
	"bytes"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// maxCrossCellPrefixBytes bounds the declared keys, of which each pinned cut stores a copy.
const maxCrossCellPrefixBytes = 128

// UpdateCrossCell adds the declaration of update to rules, the result of UpdateRules. horizon is that of the latest cut.
// It returns an INVALID error if update would withdraw a declaration: a node with an older directory could still commit
// a transaction, of which the following cuts would hold a part.
func UpdateCrossCell(cluster *directory.Directory, rules []directory.Rule, update RuleUpdate, horizon int64) error {
	next := directory.Directory{Rules: rules}
	if update.IsDelete {
		keys := keyspace.NewPrefixRange(update.Prefix)
		_, wasDeclared := cluster.FindCrossCellFloor(keys)
		if _, isDeclared := next.FindCrossCellFloor(keys); wasDeclared && !isDeclared {
			return newInvalid("the rule of prefix %q declares it for transactions across cells, which cannot be withdrawn; "+
				"reset its other settings with `cutline rule set` instead", update.Prefix)
		}
		return nil
	}
	if !update.DeclaresCrossCell {
		return checkWholeGroups(&next, update.Prefix)
	}
	if len(update.Prefix) > maxCrossCellPrefixBytes {
		return newInvalid("prefix has %d bytes; the limit for cross_cell is %d", len(update.Prefix), maxCrossCellPrefixBytes)
	}
	if awaited := update.AwaitedGroupsVersion; awaited != nil && *awaited != cluster.KeyGroupsVersion {
		return newInvalid("the key groups have changed during the declaration of prefix %q; repeat it", update.Prefix)
	}
	if rule := &rules[next.FindRuleIndex(update.Prefix)]; rule.CrossCell == nil {
		rule.CrossCell = &directory.CrossCellDeclaration{RevisionFloor: horizon}
	}
	return checkWholeGroups(&next, update.Prefix)
}

// checkWholeGroups returns an INVALID error if the rule of changedPrefix leaves a key group declared only in part. A cut
// reads declared keys at its horizon and others at their reported position, so it would divide the transactions of that
// group. The error names no key outside changedPrefix, which the caller may not be allowed to read.
func checkWholeGroups(cluster *directory.Directory, changedPrefix []byte) error {
	groups := directory.CollectKeyGroups(cluster.Rules)
	for _, rule := range cluster.Rules {
		if rule.CrossCell == nil || !bytes.HasPrefix(rule.Prefix, changedPrefix) || !groups.IsInsideGroup(rule.Prefix) {
			continue
		}
		group := groups.FindGroup(rule.Prefix)
		if _, isDeclared := cluster.FindCrossCellFloor(group); !isDeclared {
			return newInvalid("the cross-cell prefix %q would hold only a part of the key group %q; "+
				"run `cutline rule set %[2]q --cross-cell` first", rule.Prefix, group.Start)
		}
	}
	return nil
}
