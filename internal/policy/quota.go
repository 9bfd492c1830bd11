package policy

import (
	"bytes"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// Rules, pins, schedules, principals and grants have limits for the whole cluster. The quotas in this file keep the
// administrator of a prefix from exhausting them. They apply from directory.FeatureLevelStrictApply on.

// maxAuthorPrefixBytes bounds the prefixes of the rules of one author. Every node receives, decodes and saves
// all rules after each change of one.
const maxAuthorPrefixBytes = 64 << 10

// HasQuota reports whether quotas apply to the principal with authorID, which is 0 without TLS.
func HasQuota(a *directory.Access, authorID uint32) bool {
	author := a.GetPrincipal(authorID)
	return authorID != 0 && (author == nil || !author.CanAdminister(nil))
}

// CheckQuota returns an error if a change would leave its author with heldCount units, and only freeCount for all
// others. An author may thus use half of what the others leave.
func CheckQuota(unitName string, heldCount, freeCount int) *cutlinev1.Error {
	if heldCount <= freeCount {
		return nil
	}
	const format = "the principal would hold %d %s; its quota is the number that remains for others, which would be %d"
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, format, heldCount, unitName, freeCount)
}

// ChargeAccessUpdate records authorID in the principals and grants that request has added to previous, which
// gave next. It returns an error if they exceed a quota.
func ChargeAccessUpdate(previous, next *directory.Access, authorID uint32, request *cutlinev1.UpdateAccessRequest) *cutlinev1.Error {
	if !HasQuota(previous, authorID) {
		return nil
	}
	for index := len(previous.Principals); index < len(next.Principals); index++ {
		next.Principals[index].AuthorID = authorID
	}
	hasGrown := len(next.Principals) > len(previous.Principals)
	indexes := findIndexes(next, request)
	for _, requested := range request.Grants {
		index := indexes[requested.Principal]
		grantee := &next.Principals[index]
		granted := findGrant(grantee, requested.Prefix)
		if granted == nil {
			continue
		}
		if replaced := findGrant(previous.GetPrincipal(next.GetID(index)), requested.Prefix); replaced != nil {
			granted.AuthorID = replaced.AuthorID
			// A grant that the author raises to admin counts as new, or it would permit splits.
			if isDelegation(replaced) || !isDelegation(granted) {
				continue
			}
		}
		granted.AuthorID = authorID
		hasGrown = true
		if err := checkGrantQuota(grantee, authorID); err != nil {
			return err
		}
	}
	if !hasGrown {
		// A revocation must succeed even if others have used the space since.
		return nil
	}
	heldBytes := estimateAuthoredBytes(next, func(id uint32) bool { return id == authorID })
	return CheckQuota("bytes of principals and grants", heldBytes, MaxAccessBytes-estimateAccessBytes(next))
}

// findGrant returns nil if p is nil, or has no grant with exactly prefix.
func findGrant(p *directory.Principal, prefix []byte) *directory.Grant {
	if p == nil {
		return nil
	}
	comparePrefix := func(grant directory.Grant, prefix []byte) int { return bytes.Compare(grant.Prefix, prefix) }
	if index, isFound := slices.BinarySearchFunc(p.Grants, prefix, comparePrefix); isFound {
		return &p.Grants[index]
	}
	return nil
}

func checkGrantQuota(grantee *directory.Principal, authorID uint32) *cutlinev1.Error {
	heldCount := 0
	for _, grant := range grantee.Grants {
		if grant.AuthorID == authorID {
			heldCount++
		}
	}
	return CheckQuota("of the grants of "+grantee.Name, heldCount, maxGrantsPerPrincipal-len(grantee.Grants))
}

// ChargeRuleUpdate records authorID in the rule of prefix, if that is new in rules, a result of UpdateRules for
// cluster. It returns an error if the change exceeds a quota, or needs a split that the author may not cause.
func ChargeRuleUpdate(cluster *directory.Directory, rules []directory.Rule, authorID uint32, prefix []byte) *cutlinev1.Error {
	if !HasQuota(&cluster.Access, authorID) {
		return nil
	}
	if err := checkNewBoundaries(cluster, rules); err != nil || len(rules) <= len(cluster.Rules) {
		return err
	}
	var heldCount, heldBytes int
	for index := range rules {
		if bytes.Equal(rules[index].Prefix, prefix) {
			rules[index].AuthorID = authorID
		}
		if rules[index].AuthorID == authorID {
			heldCount++
			heldBytes += len(rules[index].Prefix)
		}
	}
	if heldBytes > maxAuthorPrefixBytes {
		const format = "the prefixes of the rules of the principal would have %d bytes; the limit is %d"
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, format, heldBytes, maxAuthorPrefixBytes)
	}
	return CheckQuota("rules", heldCount, maxRuleCount-len(rules))
}

// checkNewBoundaries permits a split only at a bound of a prefix that an administrator of all keys has granted.
// Such cells never merge by themselves, so no limit on the number of rules bounds their count over time.
func checkNewBoundaries(cluster *directory.Directory, rules []directory.Rule) *cutlinev1.Error {
	previous := ListRuleBoundaries(cluster.Rules)
	for _, boundary := range ListRuleBoundaries(rules) {
		_, wasRequired := slices.BinarySearchFunc(previous, boundary, bytes.Compare)
		exists := bytes.Equal(cluster.Cells[cluster.FindCellIndex(boundary)].Range.Start, boundary)
		if !wasRequired && !exists && !isBoundOfDelegatedPrefix(&cluster.Access, boundary) {
			const format = "the change needs a new cell boundary at %.100q; " +
				"an administrator of all keys must make it, or first split the cell there"
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, format, boundary)
		}
	}
	return nil
}

// isDelegation reports whether grant is an admin grant from an administrator of all keys.
func isDelegation(grant *directory.Grant) bool {
	return grant.Level == directory.AccessAdmin && grant.AuthorID == 0
}

func isBoundOfDelegatedPrefix(a *directory.Access, key []byte) bool {
	for index := range a.Principals {
		for _, grant := range a.Principals[index].Grants {
			if !isDelegation(&grant) {
				continue
			}
			if keys := keyspace.NewPrefixRange(grant.Prefix); bytes.Equal(keys.Start, key) || bytes.Equal(keys.End, key) {
				return true
			}
		}
	}
	return false
}
