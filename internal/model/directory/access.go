package directory

import (
	"bytes"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Principal IDs, which are stored with every version. 0 is a writer without a certificate.
const (
	AdminPrincipalID = 1
	firstPrincipalID = 2
)

// MaxAccessBytes bounds the encoded size of Access, which every node holds and fetches.
const MaxAccessBytes = 16 << 20

// Grant gives a principal Level on the keys with Prefix.
type Grant struct {
	Prefix []byte                `json:"prefix,omitempty"`
	Level  cutlinev1.AccessLevel `json:"level"`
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
		return &Principal{Name: cutlinev1.AdminPrincipal, Grants: []Grant{{Level: cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN}}}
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
		return grant.Level == cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN && bytes.HasPrefix(prefix, grant.Prefix)
	})
}

// CheckUpdate returns an error unless p may make every change of request.
func (p *Principal) CheckUpdate(request *cutlinev1.UpdateAccessRequest) *cutlinev1.Error {
	const denied = cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	for _, grant := range request.GetGrants() {
		if !p.CanAdminister(grant.GetPrefix()) {
			return cutlinev1.Errorf(denied, "principal %q has no admin grant for the prefix %.100q", p.Name, grant.GetPrefix())
		}
	}
	if len(request.GetLimits()) > 0 && !p.CanAdminister(nil) {
		return cutlinev1.Errorf(denied, "principal %q has no admin grant for all keys, which rate limits require", p.Name)
	}
	return nil
}

// Update returns a with the changes of request, whose author is the principal with authorID.
// The author is checked against a, because the node that accepted the request may not yet
// know of a revocation.
func (a *Access) Update(authorID uint32, request *cutlinev1.UpdateAccessRequest) (Access, *cutlinev1.Error) {
	if err := request.Validate(); err != nil {
		return Access{}, err
	}
	if author := a.GetPrincipal(authorID); author == nil {
		return Access{}, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "principal ID %d does not exist", authorID)
	} else if err := author.CheckUpdate(request); err != nil {
		return Access{}, err
	}
	next := Access{Version: a.Version + 1, Principals: slices.Clone(a.Principals), DefaultRate: a.DefaultRate}
	indexes := a.findIndexes(request)
	getChanged := func(name string) *Principal {
		if indexes[name] < 0 {
			indexes[name], next.Principals = len(next.Principals), append(next.Principals, Principal{Name: name})
		}
		return &next.Principals[indexes[name]]
	}
	for _, grant := range request.Grants {
		if err := getChanged(grant.Principal).setGrant(Grant{Prefix: grant.Prefix, Level: grant.Level}); err != nil {
			return Access{}, err
		}
	}
	for _, limit := range request.Limits {
		rate := &next.DefaultRate
		if limit.Principal != cutlinev1.DefaultLimitPrincipal {
			rate = &getChanged(limit.Principal).Rate
		}
		if limit.Rate == 0 && *rate == 0 {
			return Access{}, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "principal %q has no rate limit", limit.Principal)
		}
		*rate = limit.Rate
	}
	if byteCount := next.estimateBytes(); byteCount > MaxAccessBytes {
		return Access{}, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE,
			"principals and grants would take %d bytes; the limit is %d", byteCount, MaxAccessBytes)
	}
	return next, nil
}

// findIndexes maps the names in request to their index in Principals, or to -1.
func (a *Access) findIndexes(request *cutlinev1.UpdateAccessRequest) map[string]int {
	indexes := map[string]int{}
	for _, grant := range request.Grants {
		indexes[grant.Principal] = -1
	}
	for _, limit := range request.Limits {
		indexes[limit.Principal] = -1
	}
	for index := range a.Principals {
		if _, isChanged := indexes[a.Principals[index].Name]; isChanged {
			indexes[a.Principals[index].Name] = index
		}
	}
	return indexes
}

// setGrant replaces Grants by a copy with grant, or without it if its level is NONE.
func (p *Principal) setGrant(grant Grant) *cutlinev1.Error {
	index, isFound := slices.BinarySearchFunc(p.Grants, grant, func(left, right Grant) int { return bytes.Compare(left.Prefix, right.Prefix) })
	before, after := p.Grants[:index], p.Grants[index:]
	if isFound {
		after = after[1:]
	}
	switch {
	case grant.Level != cutlinev1.AccessLevel_ACCESS_LEVEL_NONE:
		p.Grants = slices.Concat(before, []Grant{grant}, after)
	case isFound:
		p.Grants = slices.Concat(before, after)
	default:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "principal %q has no grant with the prefix %.100q", p.Name, grant.Prefix)
	}
	if len(p.Grants) > maxGrantsPerPrincipal {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, "principal %q would have more than %d grants", p.Name, maxGrantsPerPrincipal)
	}
	return nil
}

const maxGrantsPerPrincipal = 1024

// estimateBytes returns an upper bound of the JSON of Principals.
func (a *Access) estimateBytes() (byteCount int) {
	const principalOverheadBytes, grantOverheadBytes = 42, 28
	for index := range a.Principals {
		byteCount += principalOverheadBytes + len(a.Principals[index].Name)
		for _, grant := range a.Principals[index].Grants {
			byteCount += grantOverheadBytes + len(grant.Prefix)*4/3
		}
	}
	return byteCount
}
