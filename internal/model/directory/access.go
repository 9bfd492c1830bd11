package directory

import (
	"bytes"
	"cmp"
	"slices"
)

// Principal IDs, which are stored with every version. 0 is a writer without a certificate.
const (
	AdminPrincipalID = 1
	firstPrincipalID = 2
)

// AdminPrincipalName is the name of the principal with AdminPrincipalID.
const AdminPrincipalName = "admin"

// LostPrincipalName names a writer whose ID a recovery of the root has lost. No certificate can have that name.
const LostPrincipalName = "(lost)"

// AccessLevel is what a grant permits. Each level includes the lower ones.
type AccessLevel int32

// The values are stored in the directory, and equal those of the public API.
const (
	AccessNone AccessLevel = iota
	AccessRead
	AccessWrite
	AccessAdmin
)

// Grant gives a principal Level on the keys with Prefix.
type Grant struct {
	Prefix []byte      `json:"prefix,omitempty"`
	Level  AccessLevel `json:"level"`
	// AuthorID is the principal against whose quota this counts, or 0.
	AuthorID uint32 `json:"author_id,omitempty"`
	// Version is the Access.Version that set the grant, or 0 if Access.Epoch was 0 then.
	Version uint64 `json:"version,omitempty"`
	// IsLowered is set if Level has replaced a higher one. It needs FeatureLevelCheckedState.
	IsLowered bool `json:"is_lowered,omitempty"`
}

// Principal holds the rules of one client name.
type Principal struct {
	Name string `json:"name"`
	// Epoch is part of the ID.
	Epoch Epoch `json:"epoch,omitempty"`
	// IsScopedByName is set if the principal was created at FeatureLevelBoundIdentities. Its request IDs are then
	// hashed with Name instead of the ID. It never changes.
	IsScopedByName bool `json:"by_name,omitempty"`
	// Grants are sorted by prefix.
	Grants []Grant `json:"grants,omitempty"`
	// Rate is the rate limit, or 0 for Access.DefaultRate.
	Rate uint32 `json:"rate,omitempty"`
	// DefaultNamespace needs FeatureLevelNamespaces.
	DefaultNamespace NamespaceSelection `json:"default_namespace,omitzero"`
	// AuthorID is the principal against whose quota this counts, or 0.
	AuthorID uint32 `json:"author_id,omitempty"`
}

// NamespaceSelection names the namespace of the etcd calls of a principal that select none.
type NamespaceSelection struct {
	// Name is empty for DefaultNamespaceName. No namespace needs to have it.
	Name string `json:"name,omitempty"`
	// Version is the Access.Version that set Name.
	Version uint64 `json:"version"`
}

// Access holds the principals of a cluster. A published value is immutable.
type Access struct {
	// Version increases with each change.
	Version uint64 `json:"version"`
	// Principals only grows, so that an ID never changes its meaning; see GetPrincipalID.
	Principals []Principal `json:"principals,omitempty"`
	// DefaultRate is 0 if there is no default rate limit.
	DefaultRate uint32 `json:"default_rate,omitempty"`

	// Epoch is Directory.GetIDEpoch. Version is in the range of that epoch.
	Epoch Epoch `json:"epoch,omitempty"`
	// BaseVersion is the last Version with Epoch 0. It has every grant without a Grant.Version.
	BaseVersion uint64 `json:"base_version,omitempty"`
	// FormerNames maps the IDs that a recovery has lost to the names that returning nodes had for them.
	FormerNames map[uint32]string `json:"former_names,omitempty"`
}

// GetPrincipalID returns the ID of Access.Principals[index] if its Epoch is 0.
func GetPrincipalID(index int) uint32 { return uint32(index + firstPrincipalID) }

// GetID returns the ID of a.Principals[index].
func (a *Access) GetID(index int) uint32 {
	return a.Principals[index].Epoch.NewID(int(GetPrincipalID(index)))
}

// GetPrincipal returns the principal with id, or nil if this copy of the directory is older
// than that principal, or a recovery has lost id. ID 0 has an empty name and no grant.
func (a *Access) GetPrincipal(id uint32) *Principal {
	switch index := GetOrdinal(id) - firstPrincipalID; {
	case id == 0:
		return &Principal{}
	case id == AdminPrincipalID:
		return &Principal{Name: AdminPrincipalName, Grants: []Grant{{Level: AccessAdmin}}}
	case index >= 0 && index < len(a.Principals) && a.GetID(index) == id:
		return &a.Principals[index]
	default:
		return nil
	}
}

// GetName returns the name of the principal with id. isKnown is false if only a later version can have it.
func (a *Access) GetName(id uint32) (name string, isKnown bool) {
	if principal := a.GetPrincipal(id); principal != nil {
		return principal.Name, true
	}
	if GetEpochOfID(id) < a.Epoch {
		return cmp.Or(a.FormerNames[id], LostPrincipalName), true
	}
	return "", false
}

// ListIDs returns the IDs for which GetName returns name, which has several after a recovery of the root. The empty
// name has none.
func (a *Access) ListIDs(name string) (ids []uint32) {
	if name == "" {
		return nil
	}
	if name == AdminPrincipalName {
		ids = append(ids, AdminPrincipalID)
	}
	for index := range a.Principals {
		if a.Principals[index].Name == name {
			ids = append(ids, a.GetID(index))
		}
	}
	for id, formerName := range a.FormerNames {
		if formerName == name {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// CanAdminister reports whether p may change the grants on prefix.
func (p *Principal) CanAdminister(prefix []byte) bool {
	return slices.ContainsFunc(p.Grants, func(grant Grant) bool {
		return grant.Level == AccessAdmin && bytes.HasPrefix(prefix, grant.Prefix)
	})
}
