package state

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/placement"
)

// PlacementChange changes what the balancers act on. Exactly one field is set.
type PlacementChange struct {
	UpdateRule *placement.RuleUpdate `json:"update_rule,omitempty"`
}

func (s *State) applyPlacementChange(change *PlacementChange) *cutlinev1.Error {
	next := s.Directory.Clone()
	var err error
	switch {
	case change.UpdateRule != nil:
		next.Rules, err = placement.UpdateRules(s.Directory, *change.UpdateRule)
	default:
		return newInvalid("the placement change has no operation")
	}
	if err != nil {
		return cutlinev1.ConvertError(err)
	}
	next.UpdateKeyGroupsVersion(s.Directory)
	next.Version++
	s.Directory = next
	return nil
}
