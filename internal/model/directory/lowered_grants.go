package directory

import (
	"bytes"
	"slices"
)

// MarkLoweredGrants sets Grant.IsLowered after an update of previous. The Grants of each principal that the update
// has changed must not be published.
func (a *Access) MarkLoweredGrants(previous *Access) {
	for index, principal := range previous.Principals {
		grants := a.Principals[index].Grants
		for _, former := range principal.Grants {
			grant := findGrant(grants, former.Prefix)
			if grant != nil && !grant.IsLowered && (grant.Level < former.Level || grant.Level == former.Level && former.IsLowered) {
				grant.IsLowered = true
			}
		}
	}
}

// NewLoweredGrantCheck returns a function that returns Grant.IsLowered, or false for an absent grant.
func (a *Access) NewLoweredGrantCheck() func(principal string, prefix []byte) bool {
	grants := a.indexGrants()
	return func(principal string, prefix []byte) bool {
		grant := findGrant(grants[principal], prefix)
		return grant != nil && grant.IsLowered
	}
}

// findGrant returns the grant with prefix in grants, which are sorted by prefix, or nil.
func findGrant(grants []Grant, prefix []byte) *Grant {
	comparePrefix := func(grant Grant, prefix []byte) int { return bytes.Compare(grant.Prefix, prefix) }
	if index, isFound := slices.BinarySearchFunc(grants, prefix, comparePrefix); isFound {
		return &grants[index]
	}
	return nil
}
