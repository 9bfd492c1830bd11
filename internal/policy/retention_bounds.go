package policy

import (
	"bytes"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// An administrator is wider than another if its admin grant for a key has a shorter prefix. What a wider administrator
// has set for a key, or else the default window, is a lower bound for the narrower one, who could otherwise erase the
// history of its own actions. Rules keep that invariant, so no reader of a rule needs to know the bounds.

// FindAdminPrefixBytes returns the length of the shortest prefix of key on which the principal with principalID has admin.
// That is 0 for the ID 0, and also if it has no such grant.
func FindAdminPrefixBytes(a *directory.Access, principalID uint32, key []byte) int {
	if principal := a.GetPrincipal(principalID); principal != nil {
		// Grants are sorted, so a prefix precedes its extensions.
		for _, grant := range principal.Grants {
			if grant.Level == directory.AccessAdmin && bytes.HasPrefix(key, grant.Prefix) {
				return len(grant.Prefix)
			}
		}
	}
	return 0
}

// BoundRetention records the retention of update in rules, its result for cluster, as that of the principal with authorID.
// It fails if that is below a bound, and raises the settings of narrower administrators to their new bounds.
func BoundRetention(cluster *directory.Directory, rules []directory.Rule, update RuleUpdate, authorID uint32) *cutlinev1.Error {
	if update.RetentionMs == nil && !update.IsDelete {
		return nil
	}
	adminPrefixBytes := FindAdminPrefixBytes(&cluster.Access, authorID, update.Prefix)
	var settings []directory.RetentionSetting
	if index := cluster.FindRuleIndex(update.Prefix); index >= 0 {
		settings = slices.DeleteFunc(cluster.Rules[index].ListRetentionSettings(), func(setting directory.RetentionSetting) bool {
			return setting.AdminPrefixBytes >= adminPrefixBytes
		})
	}
	index := slices.IndexFunc(rules, func(rule directory.Rule) bool { return bytes.Equal(rule.Prefix, update.Prefix) })
	var requested time.Duration
	if index >= 0 {
		requested = rules[index].Retention
	}
	if requested == 0 && len(settings) > 0 {
		return newBoundError("a wider administrator has set the retention %v in the rule of prefix %q; only such a one can remove it",
			settings[len(settings)-1].Retention, update.Prefix)
	}
	if requested != 0 {
		settings = append(settings, directory.RetentionSetting{AdminPrefixBytes: adminPrefixBytes, Retention: requested})
	}
	if index >= 0 {
		rules[index].SetRetentionSettings(settings)
	}
	raiseToBounds(rules, cluster.Retention)
	if index >= 0 && rules[index].Retention != requested {
		return newBoundError("retention %v of prefix %q is below %v, which a wider administrator has set; only such a one can shorten it",
			requested, update.Prefix, rules[index].Retention)
	}
	return nil
}

func newBoundError(format string, arguments ...any) *cutlinev1.Error {
	failure := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, format, arguments...)
	failure.Reason = cutlinev1.ErrorReason_ERROR_REASON_RETENTION_BOUND
	return failure
}

// raiseToBounds raises each setting of rules, which are sorted by prefix, to the closest one of a wider administrator.
func raiseToBounds(rules []directory.Rule, defaultWindow time.Duration) {
	type prefixSetting struct {
		directory.RetentionSetting
		prefix []byte
	}
	enclosing := []prefixSetting{{RetentionSetting: directory.RetentionSetting{Retention: defaultWindow}}}
	for index := range rules {
		rule := &rules[index]
		for !bytes.HasPrefix(rule.Prefix, enclosing[len(enclosing)-1].prefix) {
			enclosing = enclosing[:len(enclosing)-1]
		}
		settings := rule.ListRetentionSettings()
		for settingIndex := range settings {
			setting := &settings[settingIndex]
			for _, outer := range slices.Backward(enclosing) {
				if outer.AdminPrefixBytes < setting.AdminPrefixBytes {
					setting.Retention = max(setting.Retention, outer.Retention)
					break
				}
			}
			enclosing = append(enclosing, prefixSetting{RetentionSetting: *setting, prefix: rule.Prefix})
		}
		rule.SetRetentionSettings(settings)
	}
}
