package policy

import (
	"bytes"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// MaxAccessBytes bounds the encoded size of directory.Access, which every node holds and fetches.
const MaxAccessBytes = 16 << 20

// CheckAccessUpdate returns an error unless p may make every change of request.
func CheckAccessUpdate(p *directory.Principal, request *cutlinev1.UpdateAccessRequest) *cutlinev1.Error {
	const denied = cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	for _, grant := range request.GetGrants() {
		if !p.CanAdminister(grant.GetPrefix()) {
			return cutlinev1.Errorf(denied, "principal %q has no admin grant for the prefix %.100q", p.Name, grant.GetPrefix())
		}
	}
	if len(request.GetLimits()) > 0 && !p.CanAdminister(nil) {
		return cutlinev1.Errorf(denied, "principal %q has no admin grant for all keys, which rate limits require", p.Name)
	}
	if len(request.GetDefaultNamespaces()) > 0 && !p.CanAdminister(nil) {
		return cutlinev1.Errorf(denied, "principal %q has no admin grant for all keys, which default namespaces require", p.Name)
	}
	if len(request.GetPrincipals()) > 0 && !p.CanAdminister(nil) {
		return cutlinev1.Errorf(denied, "principal %q has no admin grant for all keys, which new IDs require", p.Name)
	}
	return nil
}

// UpdateAccess returns a with the changes of request, whose author is the principal with authorID.
// The author is checked against a, because the node that accepted the request may not yet
// know of a revocation.
func UpdateAccess(
	a *directory.Access, authorID uint32, request *cutlinev1.UpdateAccessRequest, level directory.FeatureLevel,
) (directory.Access, *cutlinev1.Error) {
	if err := request.Validate(); err != nil {
		return directory.Access{}, err
	}
	if author := a.GetPrincipal(authorID); author == nil {
		return directory.Access{}, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "principal ID %d does not exist", authorID)
	} else if err := CheckAccessUpdate(author, request); err != nil {
		return directory.Access{}, err
	}
	next := *a
	next.Version, next.Principals = a.Version+1, slices.Clone(a.Principals)
	indexes := findIndexes(a, request)
	getChanged := func(name string) *directory.Principal {
		if indexes[name] < 0 {
			indexes[name] = len(next.Principals)
			next.Principals = append(next.Principals, directory.Principal{
				Name: name, Epoch: a.Epoch, IsScopedByName: level >= directory.FeatureLevelBoundIdentities,
			})
		}
		return &next.Principals[indexes[name]]
	}
	for _, name := range request.Principals {
		getChanged(name)
	}
	for _, grant := range request.Grants {
		changed := directory.Grant{Prefix: grant.Prefix, Level: directory.AccessLevel(grant.Level)}
		if a.Epoch > 0 {
			changed.Version = next.Version
		}
		grantee := getChanged(grant.Principal)
		if grant.FromPrefixAdmin && !HasQuota(a, authorID) {
			// The original author is unknown, so the grant counts against the quota of its holder.
			changed.AuthorID = next.GetID(indexes[grant.Principal])
		}
		if err := setGrant(grantee, changed); err != nil {
			return directory.Access{}, err
		}
	}
	for _, limit := range request.Limits {
		rate := &next.DefaultRate
		if limit.Principal != cutlinev1.DefaultLimitPrincipal {
			rate = &getChanged(limit.Principal).Rate
		}
		if limit.Rate == 0 && *rate == 0 {
			return directory.Access{}, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "principal %q has no rate limit", limit.Principal)
		}
		*rate = limit.Rate
	}
	for _, selection := range request.DefaultNamespaces {
		changed := directory.NamespaceSelection{Name: selection.Namespace, Version: next.Version}
		getChanged(selection.Principal).DefaultNamespace = changed
	}
	if byteCount := estimateAccessBytes(&next); byteCount > MaxAccessBytes {
		return directory.Access{}, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE,
			"principals and grants would take %d bytes; the limit is %d", byteCount, MaxAccessBytes)
	}
	return next, nil
}

// findIndexes maps the names in request to their index in Principals, or to -1.
func findIndexes(a *directory.Access, request *cutlinev1.UpdateAccessRequest) map[string]int {
	indexes := map[string]int{}
	for _, name := range request.Principals {
		indexes[name] = -1
	}
	for _, grant := range request.Grants {
		indexes[grant.Principal] = -1
	}
	for _, limit := range request.Limits {
		indexes[limit.Principal] = -1
	}
	for _, selection := range request.DefaultNamespaces {
		indexes[selection.Principal] = -1
	}
	for index := range a.Principals {
		if _, isChanged := indexes[a.Principals[index].Name]; isChanged {
			indexes[a.Principals[index].Name] = index
		}
	}
	return indexes
}

// setGrant replaces Grants by a copy with grant, or without it if its level is NONE.
func setGrant(p *directory.Principal, grant directory.Grant) *cutlinev1.Error {
	index, isFound := slices.BinarySearchFunc(p.Grants, grant, func(left, right directory.Grant) int { return bytes.Compare(left.Prefix, right.Prefix) })
	before, after := p.Grants[:index], p.Grants[index:]
	if isFound {
		after = after[1:]
	}
	switch {
	case grant.Level != directory.AccessNone:
		p.Grants = slices.Concat(before, []directory.Grant{grant}, after)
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

// estimateAccessBytes returns an upper bound of the JSON of Principals.
func estimateAccessBytes(a *directory.Access) int {
	return estimateAuthoredBytes(a, func(uint32) bool { return true })
}

// estimateAuthoredBytes is estimateAccessBytes for the principals and grants whose AuthorID satisfies isCounted.
func estimateAuthoredBytes(a *directory.Access, isCounted func(authorID uint32) bool) (byteCount int) {
	const principalOverheadBytes, grantOverheadBytes = 42, 28
	const epochBytes, versionBytes, authorBytes, scopeBytes = 13, 27, 23, 15
	addBytes := func(authorID uint32, addedBytes int) {
		if authorID != 0 {
			addedBytes += authorBytes
		}
		if isCounted(authorID) {
			byteCount += addedBytes
		}
	}
	for _, principal := range a.Principals {
		principalBytes := principalOverheadBytes + len(principal.Name)
		if principal.Epoch > 0 {
			principalBytes += epochBytes
		}
		if principal.DefaultNamespace.Version > 0 {
			const selectionOverheadBytes = 64
			principalBytes += selectionOverheadBytes + len(principal.DefaultNamespace.Name)
		}
		if principal.IsScopedByName {
			principalBytes += scopeBytes
		}
		addBytes(principal.AuthorID, principalBytes)
		for _, grant := range principal.Grants {
			grantBytes := grantOverheadBytes + len(grant.Prefix)*4/3
			if grant.Version > 0 {
				grantBytes += versionBytes
			}
			addBytes(grant.AuthorID, grantBytes)
		}
	}
	return byteCount
}

// AnyGrantMatches reports whether matches holds for the level of a grant in request, and the level that a has for it.
func AnyGrantMatches(
	a *directory.Access, request *cutlinev1.UpdateAccessRequest, matches func(requested, held directory.AccessLevel) bool,
) bool {
	if len(request.GetGrants()) == 0 {
		return false
	}
	indexes := findIndexes(a, request)
	return slices.ContainsFunc(request.Grants, func(requested *cutlinev1.Grant) bool {
		heldLevel := directory.AccessNone
		if index := indexes[requested.Principal]; index >= 0 {
			if held := findGrant(&a.Principals[index], requested.Prefix); held != nil {
				heldLevel = held.Level
			}
		}
		return matches(directory.AccessLevel(requested.Level), heldLevel)
	})
}
