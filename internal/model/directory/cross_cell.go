package directory

import (
	"bytes"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// CrossCellDeclaration lets the keys of a rule take part in transactions across cells. It cannot be withdrawn.
type CrossCellDeclaration struct {
	// RevisionFloor is the horizon of the last cut before the declaration. A transaction at or below it would be in that
	// cut for the keys that were declared earlier, but not for these.
	RevisionFloor int64 `json:"revision_floor"`
}

// FindCrossCellFloor reports whether one rule declares all of keys for transactions across cells. The revision of such a
// transaction must exceed floor.
func (d *Directory) FindCrossCellFloor(keys keyspace.Range) (floor int64, isDeclared bool) {
	for index := range d.Rules {
		rule := &d.Rules[index]
		if rule.CrossCell == nil || !bytes.HasPrefix(keys.Start, rule.Prefix) {
			continue
		}
		if bytes.HasPrefix(keys.End, rule.Prefix) || keyspace.NewPrefixRange(rule.Prefix).Includes(keys) {
			return rule.CrossCell.RevisionFloor, true
		}
	}
	return 0, false
}

// ListCrossCellKeys returns the keys that are declared for transactions across cells.
func (d *Directory) ListCrossCellKeys() (declared keyspace.Set) {
	var prefixes [][]byte
	for index := range d.Rules {
		if rule := &d.Rules[index]; rule.CrossCell != nil {
			prefixes = append(prefixes, rule.Prefix)
		}
	}
	slices.SortFunc(prefixes, bytes.Compare)
	for _, prefix := range prefixes {
		if len(declared) == 0 || !declared[len(declared)-1].EndsAfter(prefix) {
			declared = declared.Append(keyspace.NewPrefixRange(prefix))
		}
	}
	return declared
}
