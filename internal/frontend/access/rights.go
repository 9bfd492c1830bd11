// Package access decides what the holder of a certificate may do, from the node's own copy
// of the directory. Everything that no grant permits is denied.
//
// A nil *Guard, *Caller or *Rights stands for a node without TLS, and permits everything.
// All types are safe for concurrent use.
package access

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/policy"
)

// The levels of a grant.
const (
	Read  = cutlinev1.AccessLevel_ACCESS_LEVEL_READ
	Write = cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE
	Admin = cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN
)

// Rights is what one identity may do under one version of the rules. It is immutable.
type Rights struct {
	identity certificates.Identity
	// id is 0 for a node, and for a principal that the rules do not name.
	id        uint32
	principal directory.Principal
	// ranges[level] holds the keys with at least that level, in disjoint, ascending ranges
	// that are not adjacent.
	ranges    [Admin + 1][]keyspace.Range
	rate      uint32
	version   uint64
	rootEpoch directory.Epoch
	// revocationCount is the result of Caller.GetRevocationCount.
	revocationCount uint64
	// failure replaces every denial if it is set.
	failure *cutlinev1.Error
}

func newRights(identity certificates.Identity, id uint32, rules *directory.Access) *Rights {
	r := &Rights{identity: identity, id: id, principal: *rules.GetPrincipal(id), version: rules.Version}
	r.principal.Name = identity.Name
	if r.rate = r.principal.Rate; r.rate == 0 && id != directory.AdminPrincipalID && identity.Role == certificates.RoleClient {
		r.rate = rules.DefaultRate
	}
	for level := Read; level <= Admin; level++ {
		r.ranges[level] = policy.ListGrantedRanges(&r.principal, directory.AccessLevel(level))
	}
	return r
}

// GetPrincipalID returns the ID that is stored with the caller's writes.
func (r *Rights) GetPrincipalID() uint32 {
	if r == nil {
		return 0
	}
	return r.id
}

// GetDefaultNamespace returns the name of the caller's default namespace, or "".
func (r *Rights) GetDefaultNamespace() string {
	if r == nil {
		return ""
	}
	return r.principal.DefaultNamespace.Name
}

// GetName returns the name in the caller's certificate, or "" without TLS.
func (r *Rights) GetName() string {
	if r == nil {
		return ""
	}
	return r.identity.Name
}

// HasRateLimit reports whether the caller has a rate limit.
func (r *Rights) HasRateLimit() bool { return r != nil && r.rate != 0 }

// NewDenial returns an error whose message starts with the caller.
func (r *Rights) NewDenial(format string, arguments ...any) *cutlinev1.Error {
	if r.failure != nil {
		return r.failure
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "%v "+format, append([]any{r.identity}, arguments...)...)
}

// listRangesFrom returns the ranges of level that end after key.
func (r *Rights) listRangesFrom(level cutlinev1.AccessLevel, key []byte) []keyspace.Range {
	ranges := r.ranges[level]
	return ranges[sort.Search(len(ranges), func(index int) bool { return ranges[index].EndsAfter(key) }):]
}

// ListGrantedParts returns the parts of keys on which the caller has level, in key order.
func (r *Rights) ListGrantedParts(level cutlinev1.AccessLevel, keys keyspace.Range) (parts []keyspace.Range) {
	if r == nil {
		return []keyspace.Range{keys}
	}
	for _, granted := range r.listRangesFrom(level, keys.Start) {
		part := keys.Intersect(granted)
		if part.IsEmpty() {
			break
		}
		parts = append(parts, part)
	}
	return parts
}

// HasKey reports whether the caller has level on key.
func (r *Rights) HasKey(level cutlinev1.AccessLevel, key []byte) bool {
	if r == nil {
		return true
	}
	ranges := r.listRangesFrom(level, key)
	return len(ranges) > 0 && bytes.Compare(ranges[0].Start, key) <= 0
}

// CheckKey returns an error unless the caller has level on key.
func (r *Rights) CheckKey(level cutlinev1.AccessLevel, key []byte) *cutlinev1.Error {
	if r.HasKey(level, key) {
		return nil
	}
	return r.NewDenial("has no %s grant for the key %.100q", level.GetName(), key)
}

// HasRange reports whether the caller has level on the start of keys, and on all of keys.
func (r *Rights) HasRange(level cutlinev1.AccessLevel, keys keyspace.Range) bool {
	if r == nil || !r.HasKey(level, keys.Start) {
		return r == nil
	}
	end := r.listRangesFrom(level, keys.Start)[0].End
	return len(end) == 0 || len(keys.End) > 0 && bytes.Compare(keys.End, end) <= 0
}

// CheckRange returns an error unless HasRange. A result is never narrowed to the granted
// keys, since it would look complete.
func (r *Rights) CheckRange(level cutlinev1.AccessLevel, keys keyspace.Range) *cutlinev1.Error {
	switch {
	case r.HasRange(level, keys):
		return nil
	case keys.Equal(keyspace.Range{}):
		return r.NewDenial("has no %s grant for all keys (the empty prefix)", level.GetName())
	default:
		return r.NewDenial("has no %s grant for all of [%.100q, %.100q)", level.GetName(), keys.Start, keys.End)
	}
}

// CheckAnyGrant returns an error unless the caller has some grant.
func (r *Rights) CheckAnyGrant() *cutlinev1.Error {
	if r == nil || len(r.ranges[Read]) > 0 {
		return nil
	}
	return r.NewDenial("has no grant")
}

// CheckAnyWriteGrant returns an error unless the caller may write some key.
func (r *Rights) CheckAnyWriteGrant() *cutlinev1.Error {
	if r == nil || len(r.ranges[Write]) > 0 {
		return nil
	}
	return r.NewDenial("has no write grant")
}

// CheckNode returns an error unless the caller is the node with name.
func (r *Rights) CheckNode(name string) *cutlinev1.Error {
	if r == nil || r.identity == (certificates.Identity{Role: certificates.RoleNode, Name: name}) {
		return nil
	}
	return r.NewDenial("cannot act as node %.100q", name)
}

// CheckUpdate returns an error unless the caller may make the changes of request.
func (r *Rights) CheckUpdate(request *cutlinev1.UpdateAccessRequest) *cutlinev1.Error {
	if r == nil {
		return nil
	}
	if len(r.ranges[Admin]) == 0 {
		return r.NewDenial("has no admin grant")
	}
	return policy.CheckAccessUpdate(&r.principal, request)
}

// ListReadableParts returns the parts of keys that the caller may read.
func (r *Rights) ListReadableParts(keys keyspace.Range) (parts []keyspace.Range) {
	if r == nil {
		return []keyspace.Range{keys}
	}
	for _, granted := range r.listRangesFrom(Read, keys.Start) {
		if !granted.Overlaps(keys) {
			break
		}
		parts = append(parts, granted.Intersect(keys))
	}
	return parts
}

// ListRules returns the caller's own rules and those that it may change, of the principal
// with name or else of all.
func (r *Rights) ListRules(rules *directory.Access, name string) *cutlinev1.ListAccessResponse {
	listed := &cutlinev1.ListAccessResponse{Enforced: r != nil}
	isAdmin := r == nil || r.principal.CanAdminister(nil)
	listed.IsAdmin = isAdmin
	ids := []uint32{directory.AdminPrincipalID}
	for index := range rules.Principals {
		ids = append(ids, rules.GetID(index))
	}
	ids = append(ids, slices.Sorted(maps.Keys(rules.FormerNames))...)
	if name == "" && rules.Epoch > 0 {
		listed.PrincipalIds = ids
	}
	for _, id := range ids {
		principal := cmp.Or(rules.GetPrincipal(id), &directory.Principal{Name: rules.FormerNames[id]})
		if name == "" {
			listed.Principals = append(listed.Principals, r.getVisibleName(id, principal))
		}
		if name != "" && name != principal.Name {
			continue
		}
		for _, grant := range principal.Grants {
			if isAdmin || id == r.id || r.principal.CanAdminister(grant.Prefix) {
				listed.Grants = append(listed.Grants, &cutlinev1.Grant{
					Principal: principal.Name, Prefix: grant.Prefix, Level: cutlinev1.AccessLevel(grant.Level), FromPrefixAdmin: grant.AuthorID != 0,
				})
			}
		}
		if principal.DefaultNamespace.Name != "" && (isAdmin || id == r.id) {
			selection := &cutlinev1.DefaultNamespace{Principal: principal.Name, Namespace: principal.DefaultNamespace.Name}
			listed.DefaultNamespaces = append(listed.DefaultNamespaces, selection)
		}
		if principal.Rate != 0 && (isAdmin || id == r.id) {
			listed.Limits = append(listed.Limits, &cutlinev1.RateLimit{Principal: principal.Name, Rate: principal.Rate})
		}
	}
	if rules.DefaultRate != 0 {
		listed.Limits = append(listed.Limits, &cutlinev1.RateLimit{Principal: cutlinev1.DefaultLimitPrincipal, Rate: rules.DefaultRate})
	}
	return listed
}

// getVisibleName returns the name of principal, which has id, or "" if the caller may not see it. The
// history of a key already names its writers to those who may read it.
func (r *Rights) getVisibleName(id uint32, principal *directory.Principal) string {
	isAdministered := func(grant directory.Grant) bool { return r.principal.CanAdminister(grant.Prefix) }
	if r.HasRange(Read, keyspace.Range{}) || id == r.id || slices.ContainsFunc(principal.Grants, isAdministered) {
		return principal.Name
	}
	return ""
}
