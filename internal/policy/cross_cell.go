package policy

import (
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
		return nil
	}
	if len(update.Prefix) > maxCrossCellPrefixBytes {
		return newInvalid("prefix has %d bytes; the limit for cross_cell is %d", len(update.Prefix), maxCrossCellPrefixBytes)
	}
	if rule := &rules[next.FindRuleIndex(update.Prefix)]; rule.CrossCell == nil {
		rule.CrossCell = &directory.CrossCellDeclaration{RevisionFloor: horizon}
	}
	return nil
}
