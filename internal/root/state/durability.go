package state

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// NeedsDurableRoot reports whether a user relies on change once it is acknowledged. It is false for the changes that
// nodes repeat by themselves, for temporary pins, whose owners notice a loss, for revocations, which must never wait,
// and for the changes of nodes and memberships, which repair a cluster.
func (s *State) NeedsDurableRoot(change *Change) bool {
	switch {
	case change.CreatePin != nil:
		return !change.CreatePin.IsTemporary
	case change.DeletePin != nil:
		pin, err := s.GetPin(*change.DeletePin)
		return err == nil && pin.RenewalTTL == 0
	case change.Placement != nil:
		return change.Placement.UpdateRule != nil
	case change.Access != nil:
		return !s.onlyRevokesAccess(change.Access.Request)
	case change.Namespace != nil:
		return change.Namespace.Create != nil || change.Namespace.StartDeletion != 0
	default:
		return change.Retention.hasStoredResult() || change.Restore != nil
	}
}

// ListVacatedRegions returns the regions that change removes from a rule, if it changes nothing but placement.
func (s *State) ListVacatedRegions(change *Change) []string {
	if change.Placement == nil || change.Placement.UpdateRule == nil {
		return nil
	}
	update := *change.Placement.UpdateRule
	if update.RetentionMs != nil || update.QuotaBytes != nil || update.GroupDepth != nil || update.DeclaresCrossCell {
		return nil
	}
	rules, err := policy.UpdateRules(s.Directory, update)
	if err != nil {
		return nil
	}
	listRegions := func(rule directory.Rule) []string { return append(rule.ListVoterRegions(), rule.Mirrors...) }
	remaining := listRegions(directory.ResolveRule(rules, update.Prefix))
	return slices.DeleteFunc(listRegions(s.Directory.ResolveRule(update.Prefix)), func(region string) bool {
		return slices.Contains(remaining, region)
	})
}

// onlyRevokesAccess reports whether request only deletes or lowers grants.
func (s *State) onlyRevokesAccess(request *cutlinev1.UpdateAccessRequest) bool {
	addsAccess := func(requested, held directory.AccessLevel) bool {
		return requested != directory.AccessNone && requested >= held
	}
	return len(request.GetLimits())+len(request.GetPrincipals())+len(request.GetDefaultNamespaces()) == 0 &&
		!policy.AnyGrantMatches(&s.Directory.Access, request, addsAccess)
}
