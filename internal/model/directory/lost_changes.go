package directory

import (
	"maps"
	"slices"
)

// LostChanges holds the parts of a node's directory that a recovery of the root has lost, and that must not stay
// lost. Cells still refer to those nodes and principals, and a revoked grant must not return.
type LostChanges struct {
	Nodes []Node `json:"nodes,omitempty"`
	// PrincipalNames is indexed by ID.
	PrincipalNames map[uint32]string `json:"principal_names,omitempty"`
	// Revocations holds, by the name of their principal, the lower levels that grants had at AccessVersion.
	Revocations   map[string][]Grant `json:"revocations,omitempty"`
	AccessVersion uint64             `json:"access_version,omitempty"`
	Namespaces    *LostNamespaces    `json:"namespaces,omitempty"`
}

// IsEmpty reports whether c holds no change.
func (c *LostChanges) IsEmpty() bool {
	return len(c.Nodes)+len(c.PrincipalNames)+len(c.Revocations) == 0 && c.Namespaces == nil
}

// FindLostChanges returns what d lacks of superseded, which is from an earlier epoch of the root.
func (d *Directory) FindLostChanges(superseded *Directory) *LostChanges {
	former := &superseded.Access
	lost := d.FindLostRevocations(superseded)
	lost.PrincipalNames, lost.Namespaces = make(map[uint32]string), d.findLostNamespaces(superseded)
	for _, node := range superseded.Nodes {
		if d.GetNode(node.ID) == nil {
			lost.Nodes = append(lost.Nodes, node)
		}
	}
	maps.Copy(lost.PrincipalNames, former.FormerNames)
	for index, principal := range former.Principals {
		lost.PrincipalNames[former.GetID(index)] = principal.Name
	}
	maps.DeleteFunc(lost.PrincipalNames, func(id uint32, _ string) bool { return d.Access.HasName(id) })
	return lost
}

// FindLostRevocations returns only the revocations that d lacks of superseded, which is from an earlier epoch of the root or
// has diverged from d. In the second case, both have given the same IDs to different nodes, principals and namespaces.
func (d *Directory) FindLostRevocations(superseded *Directory) *LostChanges {
	former := &superseded.Access
	lost := &LostChanges{Revocations: make(map[string][]Grant), AccessVersion: former.Version}
	if former.Epoch != superseded.Root.GetEpoch() {
		// An earlier release has reused the versions, so they do not show which change is the later one.
		return lost
	}
	if d.HasDivergedFrom(superseded) {
		// Both have also used the same versions. The grants that d has set since its own recovery count as the later ones.
		lost.AccessVersion = uint64(d.FindFirstRecoveryMissingFrom(superseded).GetEpoch()) * NumbersPerEpoch
	}
	formerGrants := former.indexGrants()
	for _, principal := range d.Access.Principals {
		for _, grant := range principal.Grants {
			level, _ := findGrantLevel(formerGrants[principal.Name], grant.Prefix)
			if level < grant.Level && d.Access.precedesVersion(grant, lost.AccessVersion) {
				revocation := Grant{Prefix: grant.Prefix, Level: level}
				lost.Revocations[principal.Name] = append(lost.Revocations[principal.Name], revocation)
			}
		}
	}
	return lost
}

// MergeLostChanges adds lost to d, which must not be published, and reports whether that has changed d. It is
// idempotent, raises no level, and keeps every grant that was set after lost.AccessVersion.
func (d *Directory) MergeLostChanges(lost *LostChanges) (isChanged bool) {
	for _, node := range lost.Nodes {
		isOfEarlierEpoch := node.ID != 0 && Epoch(node.ID>>epochGenerationShift) < d.GetIDEpoch()
		if !isOfEarlierEpoch || d.GetNode(node.ID) != nil || d.FindNodeByDisk(node.DiskID) != nil {
			continue
		}
		if d.FindNodeByName(node.Name) != nil {
			// A retired node runs for as long as a group needs it.
			node.Retired, node.Decommissioning = true, false
			node.RevokedAt, node.IsFullyRevoked = 0, false
		}
		d.Nodes, isChanged = append(d.Nodes, node), true
	}
	isChanged = d.mergeLostNamespaces(lost.Namespaces) || isChanged
	hasNewNames, hasRevoked := d.Access.mergeNames(lost.PrincipalNames), d.Access.mergeRevocations(lost)
	if hasNewNames || hasRevoked {
		d.Access.Version++
		return true
	}
	return isChanged
}

// HasName reports whether a has the true name of the principal with id.
func (a *Access) HasName(id uint32) bool { return a.GetPrincipal(id) != nil || a.FormerNames[id] != "" }

// ListFormerIDs returns the IDs that recoveries have lost of the principal whose current ID is id, in order.
func (a *Access) ListFormerIDs(id uint32) (formerIDs []uint32) {
	if len(a.FormerNames) == 0 {
		return nil
	}
	principal := a.GetPrincipal(id)
	for formerID, name := range a.FormerNames {
		if principal != nil && name == principal.Name {
			formerIDs = append(formerIDs, formerID)
		}
	}
	slices.Sort(formerIDs)
	return formerIDs
}

func (a *Access) mergeNames(names map[uint32]string) (isChanged bool) {
	merged := maps.Clone(names)
	maps.DeleteFunc(merged, func(id uint32, _ string) bool { return a.HasName(id) })
	if len(merged) == 0 {
		return false
	}
	maps.Copy(merged, a.FormerNames)
	a.FormerNames = merged
	return true
}

func (a *Access) mergeRevocations(lost *LostChanges) (isChanged bool) {
	return a.limitGrants(func(name string, grant Grant) AccessLevel {
		level, isFound := findGrantLevel(lost.Revocations[name], grant.Prefix)
		if isFound && a.precedesVersion(grant, lost.AccessVersion) {
			return level
		}
		return grant.Level
	})
}

// Intersect lowers each grant of a, which must not be published, to its level in other.
func (a *Access) Intersect(other *Access) {
	otherGrants := other.indexGrants()
	a.limitGrants(func(name string, grant Grant) AccessLevel {
		level, _ := findGrantLevel(otherGrants[name], grant.Prefix)
		return level
	})
}

// indexGrants returns the grants of a by the name of their principal.
func (a *Access) indexGrants() map[string][]Grant {
	grants := make(map[string][]Grant, len(a.Principals))
	for _, principal := range a.Principals {
		grants[principal.Name] = principal.Grants
	}
	return grants
}

// limitGrants lowers each grant to the result of getLimit for it and the name of its principal.
func (a *Access) limitGrants(getLimit func(name string, grant Grant) AccessLevel) (isChanged bool) {
	a.Principals = slices.Clone(a.Principals)
	for index := range a.Principals {
		principal := &a.Principals[index]
		var kept []Grant
		for _, grant := range principal.Grants {
			if level := getLimit(principal.Name, grant); level < grant.Level {
				// The grant keeps its Version, because another node may know of a further revocation.
				grant.Level, isChanged = level, true
			}
			if grant.Level > AccessNone {
				kept = append(kept, grant)
			}
		}
		principal.Grants = kept
	}
	return isChanged
}

// precedesVersion reports whether grant, which is one of a, was set before version.
func (a *Access) precedesVersion(grant Grant, version uint64) bool {
	return max(grant.Version, a.BaseVersion) < version
}

// findGrantLevel returns the level of prefix in grants, which are sorted by prefix, or else AccessNone.
func findGrantLevel(grants []Grant, prefix []byte) (_ AccessLevel, isFound bool) {
	if grant := findGrant(grants, prefix); grant != nil {
		return grant.Level, true
	}
	return AccessNone, false
}
