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
	if denial := policy.CheckQuotaAuthor(s.Directory, *change.UpdateRule, change.AuthorID); denial != nil {
		return nil, denial
	}
	rules, err := policy.UpdateRules(s.Directory, *change.UpdateRule)
	if err != nil {
		return nil, err
	}
	if err := policy.UpdateCrossCell(s.Directory, rules, *change.UpdateRule, s.Latest.Horizon); err != nil {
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

// findAdminPrefixBytes returns the length of the prefix of the widest admin grant that the principal with principalID has
// for keys. That is 0 below directory.FeatureLevelRetentionBounds, so earlier pins count as those of the widest administrator.
func (s *State) findAdminPrefixBytes(principalID uint32, keys keyspace.Range) int {
	if s.Directory.FeatureLevel < directory.FeatureLevelRetentionBounds {
		return 0
	}
	return policy.FindAdminPrefixBytes(&s.Directory.Access, principalID, keys.Start)
}

// pinCreator identifies who has created a pin or a schedule, as Pin.Principal and Pin.AdminPrefixBytes do.
type pinCreator struct {
	principalID      uint32
	adminPrefixBytes int
}

// isCreator reports whether the pin or schedule with name and creator belongs to the principal with principalID.
func (s *State) isCreator(principalID uint32, creator pinCreator, name string) bool {
	principalName, _ := s.Directory.Access.GetName(principalID)
	// A restore creates the pins of all principals.
	return creator.principalID == principalID || name == QualifyName(principalName, GetShortName(name))
}

// checkDeleter returns an error unless the principal with deleterID, if that is not 0, may delete the pin or schedule with
// name and keys. It uses the grant that creator had at the creation, because the deleter can give creator a narrower one.
func (s *State) checkDeleter(deleterID uint32, creator pinCreator, name string, keys keyspace.Range) *cutlinev1.Error {
	// Without a grant, the deleter would count as the widest administrator.
	if denial := s.checkAuthor(deleterID, directory.AccessAdmin, keys); denial != nil {
		return denial
	}
	if s.isCreator(deleterID, creator, name) || s.findAdminPrefixBytes(deleterID, keys) <= creator.adminPrefixBytes {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		"%q counts as created by a wider administrator; only such a one can delete it", GetShortName(name))
}
