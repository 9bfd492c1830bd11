package bulk

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// accessBatchSize keeps an UpdateAccessRequest below its size limit, even with prefixes of the largest size.
const accessBatchSize = 240

// selectAccess returns the grants of access, narrowed to keys, and the rate limits of their principals.
func selectAccess(
	access *cutlinev1.ListAccessResponse, keys client.Range,
) (grants []*cutlinev1.Grant, limits []*cutlinev1.RateLimit) {
	isPrefix := client.Prefix(keys.Start) == keys
	hasGrant := make(map[string]bool)
	for _, grant := range access.Grants {
		granted := client.Prefix(string(grant.Prefix))
		switch {
		case grant.Principal == cutlinev1.AdminPrincipal:
			continue
		case isPrefix && granted.Intersect(keys) == keys:
			grant = &cutlinev1.Grant{Principal: grant.Principal, Prefix: []byte(keys.Start), Level: grant.Level, FromPrefixAdmin: grant.FromPrefixAdmin}
		case granted.Intersect(keys) != granted:
			continue
		}
		hasGrant[grant.Principal] = true
		// The grants of a principal are sorted by prefix, so those that were narrowed are adjacent.
		if last := len(grants) - 1; last >= 0 && getGrantKey(grants[last]) == getGrantKey(grant) {
			if grant.Level > grants[last].Level || grant.Level == grants[last].Level && !grant.FromPrefixAdmin {
				grants[last] = grant
			}
		} else {
			grants = append(grants, grant)
		}
	}
	for _, limit := range access.Limits {
		if hasGrant[limit.Principal] || keys == (client.Range{}) {
			limits = append(limits, limit)
		}
	}
	return grants, limits
}

// markGrantsWithoutAuthors sets FromPrefixAdmin in each admin grant of a prefix, unless s records which ones a prefix
// administrator has set. Backups up to 7437957 do not, and that administrator may have lost its own grant since.
func (s *Settings) markGrantsWithoutAuthors() {
	if slices.ContainsFunc(s.Grants, (*cutlinev1.Grant).GetFromPrefixAdmin) {
		return
	}
	markedCount := 0
	for _, grant := range s.Grants {
		if len(grant.Prefix) > 0 && grant.Level == cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN {
			grant.FromPrefixAdmin = true
			markedCount++
		}
	}
	if markedCount > 0 {
		s.Omissions = append(s.Omissions, fmt.Sprintf("the backup lacks the authors of %d admin grants, so they "+
			"permit no split; set those again that an administrator of all keys had set", markedCount))
	}
}

// getGrantKey returns what identifies grant. No name of a principal holds a space.
func getGrantKey(grant *cutlinev1.Grant) string {
	return grant.GetPrincipal() + " " + string(grant.GetPrefix())
}

// principalMapping holds the principal IDs of the target cluster by those of a backup. An absent one stands for
// the restoring principal.
type principalMapping struct {
	// writerIDs is empty unless that principal administers all keys.
	writerIDs, ownerIDs map[uint32]uint32
	// isEnforced is set if the target cluster distinguishes its callers.
	isEnforced bool
}

// restoreAccess adds the principals, grants and rate limits of settings that the cluster lacks.
func (r *settingsRestorer) restoreAccess(ctx context.Context, settings *Settings) (mapping principalMapping, _ error) {
	if len(settings.Principals) == 0 {
		// The backup has format 1.
		return mapping, nil
	}
	existing, err := r.store.ListAccess(ctx, "")
	if err != nil {
		return mapping, err
	}
	mapping.isEnforced = existing.Enforced
	if !existing.IsAdmin {
		// This is no deviation, because the caller cannot see whether the cluster already has the grants.
		r.addOmission("grants, rate limits and the writers of rows were not restored: that needs the admin grant for all keys")
		mapping.ownerIDs, _ = mapPrincipalIDs(settings, existing) // The cluster hides most names from this caller.
		return mapping, nil
	}
	missing := r.removeSharedLimits(*settings, existing)
	missing.Grants = r.removeCoveredGrants(missing.Grants, existing.Grants)
	for _, request := range listAccessRequests(missing, existing) {
		err := r.applyChange(ctx, func(id *cutlinev1.ChangeId) error {
			request.ChangeId = id
			_, err := r.store.UpdateAccess(ctx, request)
			return err
		})
		if err != nil {
			return mapping, fmt.Errorf("restore the grants, rate limits and principals: %w", err)
		}
		if r.isLive {
			r.result.AddedGrants = append(r.result.AddedGrants, request.Grants...)
		}
	}
	var updated *cutlinev1.ListAccessResponse
	err = retryRequest(ctx, r.store.GetTimeout(), func() (err error) {
		if updated, err = r.store.ListAccess(ctx, ""); err == nil {
			mapping.ownerIDs, err = mapPrincipalIDs(settings, updated)
		}
		return err
	})
	mapping.writerIDs = mapping.ownerIDs
	return mapping, err
}

// removeSharedLimits returns settings without the rate limits of the principals that have grants outside r.keys
// in existing. A limit applies to all requests of its principal.
func (r *settingsRestorer) removeSharedLimits(settings Settings, existing *cutlinev1.ListAccessResponse) *Settings {
	isShared := map[string]bool{}
	for _, grant := range existing.Grants {
		isShared[grant.Principal] = isShared[grant.Principal] || !containsPrefix(r.keys, grant.Prefix)
	}
	for _, limit := range existing.Limits {
		delete(isShared, limit.Principal) // listAccessRequests keeps this limit.
	}
	settings.RateLimits = slices.DeleteFunc(slices.Clone(settings.RateLimits), func(limit *cutlinev1.RateLimit) bool {
		if isShared[limit.Principal] {
			r.addOmission("principal %q has grants outside the backup, so it keeps its rate limit in the cluster", limit.Principal)
		}
		return isShared[limit.Principal]
	})
	return &settings
}

// removeCoveredGrants returns grants without those whose principal has at least their level on a prefix around r.keys in
// existing. Such a grant would outlast the revocation of the wider one.
func (r *settingsRestorer) removeCoveredGrants(grants, existing []*cutlinev1.Grant) []*cutlinev1.Grant {
	widerGrants := map[string][]*cutlinev1.Grant{}
	for _, grant := range existing {
		if !containsPrefix(r.keys, grant.Prefix) {
			widerGrants[grant.Principal] = append(widerGrants[grant.Principal], grant)
		}
	}
	return slices.DeleteFunc(slices.Clone(grants), func(grant *cutlinev1.Grant) bool {
		return slices.ContainsFunc(widerGrants[grant.Principal], func(wider *cutlinev1.Grant) bool {
			return wider.Level >= grant.Level && bytes.HasPrefix(grant.Prefix, wider.Prefix)
		})
	})
}

// listAccessRequests returns the changes that add what settings has, and existing lacks.
func listAccessRequests(
	settings *Settings, existing *cutlinev1.ListAccessResponse,
) (requests []*cutlinev1.UpdateAccessRequest) {
	getName := func(name string) string { return name }
	for names := range listMissing(settings.Principals, append(existing.Principals, ""), getName) {
		requests = append(requests, &cutlinev1.UpdateAccessRequest{Principals: names})
	}
	// A principal gets its limit and its default namespace before it gets access.
	for limits := range listMissing(settings.RateLimits, existing.Limits, (*cutlinev1.RateLimit).GetPrincipal) {
		requests = append(requests, &cutlinev1.UpdateAccessRequest{Limits: limits})
	}
	getPrincipal := (*cutlinev1.DefaultNamespace).GetPrincipal
	for selections := range listMissing(settings.DefaultNamespaces, existing.DefaultNamespaces, getPrincipal) {
		requests = append(requests, &cutlinev1.UpdateAccessRequest{DefaultNamespaces: selections})
	}
	for grants := range listMissing(settings.Grants, existing.Grants, getGrantKey) {
		requests = append(requests, &cutlinev1.UpdateAccessRequest{Grants: grants})
	}
	return requests
}

// listMissing yields, in batches, the elements of expected whose keys no element of existing has.
func listMissing[Element any](expected, existing []Element, getKey func(Element) string) iter.Seq[[]Element] {
	exists := make(map[string]bool, len(existing))
	for _, element := range existing {
		exists[getKey(element)] = true
	}
	missing := slices.DeleteFunc(slices.Clone(expected), func(element Element) bool { return exists[getKey(element)] })
	return slices.Chunk(missing, accessBatchSize)
}

// mapPrincipalIDs returns the ID in target of each known principal of source, by its ID in source.
// If target lacks a principal, it returns the others and an error.
func mapPrincipalIDs(source *Settings, target *cutlinev1.ListAccessResponse) (_ map[uint32]uint32, err error) {
	targetIDs := make(map[string]uint32, len(target.Principals))
	for index, name := range slices.Backward(target.Principals) {
		targetIDs[name] = getPrincipalID(target.PrincipalIds, index)
	}
	principalIDs := make(map[uint32]uint32, len(source.Principals))
	for index, name := range source.Principals {
		if name == "" {
			continue // The name is hidden, so it identifies no principal.
		}
		if targetIDs[name] == 0 {
			err = newError(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"the node has not received the new principal %q from the root yet", name)
		}
		principalIDs[getPrincipalID(source.PrincipalIDs, index)] = targetIDs[name]
	}
	return principalIDs, err
}

// getPrincipalID returns the ID of the principal at index; see ListAccessResponse.PrincipalIds for ids.
func getPrincipalID(ids []uint32, index int) uint32 {
	if index < len(ids) {
		return ids[index]
	}
	return uint32(index + 1)
}
