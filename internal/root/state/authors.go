package state

import (
	"cmp"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/policy"
)

// checksAuthors is false while a root replica may run a release without the checks of this file.
func (s *State) checksAuthors() bool {
	return s.Directory.FeatureLevel >= directory.FeatureLevelStrictApply
}

// checkAuthor returns an error unless the principal with authorID, if that is not 0, has level on keys. The node
// that accepted a change has checked that too, but possibly before a revocation.
func (s *State) checkAuthor(authorID uint32, level directory.AccessLevel, keys keyspace.Range) *cutlinev1.Error {
	if authorID == 0 || !s.checksAuthors() {
		return nil
	}
	if author := s.Directory.Access.GetPrincipal(authorID); author != nil {
		for _, granted := range policy.ListGrantedRanges(author, level) {
			if granted.Contains(keys.Start) && granted.Intersect(keys).Equal(keys) {
				return nil
			}
		}
	}
	const format = "the %s grant of the caller was revoked during the request"
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, format, cutlinev1.AccessLevel(level).GetName())
}

// checkPinAuthor is checkAuthor for a new pin or schedule, and also checks its name.
func (s *State) checkPinAuthor(authorID uint32, name string, scope PinScope) *cutlinev1.Error {
	level := directory.AccessAdmin
	if scope.IsTemporary {
		level = directory.AccessRead
	}
	// checkRetained refuses an empty range.
	if err := s.checkAuthor(authorID, level, scope.Keys); err != nil && !scope.Keys.IsEmpty() {
		return err
	}
	if !s.checksAuthors() || !policy.HasQuota(&s.Directory.Access, authorID) || !strings.HasPrefix(name, reservedNameMarker) {
		return nil
	}
	authorName, _ := s.Directory.Access.GetName(authorID)
	if ownPrefix := reservedNameMarker + authorName + "/"; !strings.HasPrefix(name, ownPrefix) {
		const format = "name %q is reserved; a name of this principal that starts with %q must start with %q"
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, format, name, reservedNameMarker, ownPrefix)
	}
	return nil
}

// checkScheduleQuota checks schedules, which include a new one of authorID and can hold totalPinCount pins.
func (s *State) checkScheduleQuota(authorID uint32, schedules []Schedule, totalPinCount int) *cutlinev1.Error {
	if !policy.HasQuota(&s.Directory.Access, authorID) {
		return nil
	}
	heldPinCount := s.countPins(func(pin *Pin) bool { return pin.Principal == authorID && s.isOfDeletedSchedule(pin) })
	heldCount := 0
	for _, schedule := range schedules {
		if schedule.Principal == authorID {
			heldCount++
			heldPinCount += schedule.getMaxPinCount()
		}
	}
	return cmp.Or(
		policy.CheckQuota("schedules", heldCount, MaxScheduleCount-len(schedules)),
		policy.CheckQuota("scheduled pins", heldPinCount, MaxScheduledPinCount-totalPinCount),
	)
}

// updateRules returns the rules after change, which has UpdateRule.
func (s *State) updateRules(change *PlacementChange) ([]directory.Rule, error) {
	prefix := change.UpdateRule.Prefix
	if denial := s.checkAuthor(change.AuthorID, directory.AccessAdmin, keyspace.NewPrefixRange(prefix)); denial != nil {
		return nil, denial
	}
	rules, err := policy.UpdateRules(s.Directory, *change.UpdateRule)
	if err != nil {
		return nil, err
	}
	if s.Directory.FeatureLevel >= directory.FeatureLevelRetentionBounds {
		if denial := policy.BoundRetention(s.Directory, rules, *change.UpdateRule, change.AuthorID); denial != nil {
			return nil, denial
		}
	}
	if refusal := policy.ChargeRuleUpdate(s.Directory, rules, change.AuthorID, prefix); refusal != nil {
		return nil, refusal
	}
	return rules, nil
}

// checkDeleter returns an error if a wider administrator than the principal with deleterID, unless that is 0, has created
// the pin or schedule with name and keys. A creator that no longer administers the keys counts as the widest.
func (s *State) checkDeleter(deleterID, creatorID uint32, name string, keys keyspace.Range) *cutlinev1.Error {
	access := &s.Directory.Access
	deleterName, _ := access.GetName(deleterID)
	// A restore creates the pins of all principals.
	isOwn := creatorID == deleterID || name == QualifyName(deleterName, GetShortName(name))
	if isOwn || policy.FindAdminPrefixBytes(access, deleterID, keys.Start) <= policy.FindAdminPrefixBytes(access, creatorID, keys.Start) {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		"a wider or former administrator has created %q; only a wider one can delete it", GetShortName(name))
}
