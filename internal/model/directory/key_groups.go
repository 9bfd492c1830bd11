package directory

import (
	"bytes"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// GetGroupRule returns the key groups that r declares; its Depth is 0 if there are none.
func (r Rule) GetGroupRule() keyspace.GroupRule {
	return keyspace.GroupRule{Prefix: r.Prefix, Depth: r.GroupDepth, OmitsLeases: r.GroupsOmitLeases}
}

// CollectKeyGroups returns the declarations of rules, with version 0.
func CollectKeyGroups(rules []Rule) (groups keyspace.KeyGroups) {
	for _, rule := range rules {
		if rule.GroupDepth > 0 {
			groups.Rules = append(groups.Rules, rule.GetGroupRule())
		}
	}
	return groups
}

// GetKeyGroups returns the declarations that each cell must adopt.
func (d *Directory) GetKeyGroups() keyspace.KeyGroups {
	groups := CollectKeyGroups(d.Rules)
	groups.Version = d.KeyGroupsVersion
	return groups
}

// UpdateKeyGroupsVersion raises KeyGroupsVersion if the declarations differ from those of previous.
func (d *Directory) UpdateKeyGroupsVersion(previous *Directory) {
	isSame := slices.EqualFunc(d.GetKeyGroups().Rules, previous.GetKeyGroups().Rules, func(left, right keyspace.GroupRule) bool {
		return bytes.Equal(left.Prefix, right.Prefix) && left.Depth == right.Depth &&
			left.OmitsLeases == right.OmitsLeases
	})
	if !isSame {
		d.KeyGroupsVersion = previous.KeyGroupsVersion + 1
	}
}

// WithdrawKeyGroups undoes the declarations that a new cell boundary at key divides. Such a
// split preceded the declaration in the log of its cell, so the declaration has not succeeded.
// The remaining depth is never above one that did succeed.
func (d *Directory) WithdrawKeyGroups(key []byte) {
	for index := range d.Rules {
		rule := &d.Rules[index]
		if !rule.GetGroupRule().IsInsideGroup(key) {
			continue
		}
		// A previous depth is illegal only if it was being declared too.
		rule.restorePreviousDepth()
		for rule.GetGroupRule().IsInsideGroup(key) && rule.PreviousGroupDepth != rule.GroupDepth {
			rule.restorePreviousDepth()
		}
		// A rule from before FeatureLevelCheckedState has no EarlierGroupDepths.
		for rule.GetGroupRule().IsInsideGroup(key) {
			rule.GroupDepth++
			rule.PreviousGroupDepth = rule.GroupDepth
		}
		d.KeyGroupsVersion++
	}
}

// restorePreviousDepth undoes SetGroupDepth. It leaves PreviousGroupDepth equal to GroupDepth if no earlier one is known.
func (r *Rule) restorePreviousDepth() {
	r.GroupDepth = r.PreviousGroupDepth
	if len(r.EarlierGroupDepths) > 0 {
		r.PreviousGroupDepth, r.EarlierGroupDepths = r.EarlierGroupDepths[0], r.EarlierGroupDepths[1:]
	}
}

// SetGroupDepth declares depth in a cluster with level, and records the depths that WithdrawKeyGroups may restore.
func (r *Rule) SetGroupDepth(depth int, level FeatureLevel) {
	if depth == r.GroupDepth {
		return
	}
	if level >= FeatureLevelCheckedState {
		earlier := slices.Concat([]int{r.PreviousGroupDepth}, r.EarlierGroupDepths)
		r.EarlierGroupDepths = slices.DeleteFunc(earlier, func(other int) bool { return other == r.GroupDepth })
	}
	r.PreviousGroupDepth, r.GroupDepth = r.GroupDepth, depth
}
