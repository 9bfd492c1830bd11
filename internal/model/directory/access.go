package directory

import (
	"bytes"
	"slices"
)

// Principal IDs, which are stored with every version. 0 is a writer without a certificate.
const (
	AdminPrincipalID = 1
	firstPrincipalID = 2
)

// AdminPrincipalName is the name of the principal with AdminPrincipalID.
const AdminPrincipalName = "admin"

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
}

// Principal holds the rules of one client name.
type Principal struct {
	Name string `json:"name"`
	// Grants are sorted by prefix.
	Grants []Grant `json:"grants,omitempty"`
	// Rate is the rate limit, or 0 for Access.DefaultRate.
	Rate uint32 `json:"rate,omitempty"`
}

// Access holds the principals of a cluster. Its methods modify nothing.
type Access struct {
	// Version increases with each change.
	Version uint64 `json:"version"`
	// Principals only grows, so that an ID never changes its meaning; see GetPrincipalID.
	Principals []Principal `json:"principals,omitempty"`
	// DefaultRate is 0 if there is no default rate limit.
	DefaultRate uint32 `json:"default_rate,omitempty"`
}

// GetPrincipalID returns the ID of Access.Principals[index].
func GetPrincipalID(index int) uint32 { return uint32(index + firstPrincipalID) }

// GetPrincipal returns the principal with id, or nil if this copy of the directory is older
// than that principal. ID 0 has an empty name and no grant.
func (a *Access) GetPrincipal(id uint32) *Principal {
	switch {
	case id == 0:
		return &Principal{}
	case id == AdminPrincipalID:
		return &Principal{Name: AdminPrincipalName, Grants: []Grant{{Level: AccessAdmin}}}
	case uint64(id-firstPrincipalID) < uint64(len(a.Principals)):
		return &a.Principals[id-firstPrincipalID]
	default:
		return nil
	}
}

// GetName returns the name of the principal with id; see GetPrincipal.
func (a *Access) GetName(id uint32) (name string, isKnown bool) {
	if principal := a.GetPrincipal(id); principal != nil {
		return principal.Name, true
	}
	return "", false
}

// CanAdminister reports whether p may change the grants on prefix.
func (p *Principal) CanAdminister(prefix []byte) bool {
	return slices.ContainsFunc(p.Grants, func(grant Grant) bool {
		return grant.Level == AccessAdmin && bytes.HasPrefix(prefix, grant.Prefix)
	})
}
