package state

import (
	"bytes"
	"cmp"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/policy"
)

// MaxNamespaceCount bounds the namespaces of a cluster. Every node stores about 130 bytes for each.
const MaxNamespaceCount = 16384

// NamespaceChange creates, advances or removes a namespace. Exactly one of the fields from Create on is set.
type NamespaceChange struct {
	// AuthorID is the principal that requested the change, or 0.
	AuthorID uint32 `json:"author_id,omitempty"`
	// HomeRegion, unless it is empty, is the region of Create, whose Region the root then selects.
	HomeRegion string `json:"home_region,omitempty"`
	// LoadedAt is that of the namespace of Open.
	LoadedAt int64 `json:"loaded_at,omitempty"`

	Create *directory.Namespace `json:"create,omitempty"`
	// The others hold the ID of a namespace. Repeating one changes nothing.
	Open          uint64 `json:"open,omitempty"`
	StartDeletion uint64 `json:"start_deletion,omitempty"`
	Remove        uint64 `json:"remove,omitempty"`
}

func (c *NamespaceChange) checkOperation() error {
	if c.Create != nil {
		if err := c.Create.State.CheckState(); err != nil {
			return err
		}
	}
	return checkOneOperation(c, "Create")
}

func (s *State) applyNamespaceChange(change *NamespaceChange) (err *cutlinev1.Error) {
	if err := s.checkAuthor(change.AuthorID, directory.AccessAdmin, keyspace.Range{}); err != nil {
		return err
	}
	next := s.Directory.Clone()
	next.Version++
	switch {
	case change.Create != nil:
		err = createNamespace(next, *change.Create, change.HomeRegion)
	case change.Open != 0:
		err = advanceNamespace(next, change.Open, directory.NamespaceOpen, change.LoadedAt)
	case change.StartDeletion != 0:
		err = advanceNamespace(next, change.StartDeletion, directory.NamespaceDeleting, 0)
	default:
		err = removeNamespace(next, change.Remove)
	}
	if err == nil {
		s.Directory = next
	}
	return err
}

func createNamespace(next *directory.Directory, created directory.Namespace, homeRegion string) *cutlinev1.Error {
	const conditionFailed = cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED
	if existing := next.FindNamespace(created.Name); existing != nil {
		stateName := cutlinev1.NamespaceState(existing.State).GetName()
		return cutlinev1.Errorf(conditionFailed, "namespace %q exists, in the state %s", created.Name, stateName)
	}
	if existing := next.FindNamespaceByID(created.ID); existing != nil {
		return cutlinev1.Errorf(conditionFailed, "namespace %q has the ID %016x", existing.Name, created.ID)
	}
	if len(next.Namespaces) >= MaxNamespaceCount {
		const noSpace = cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE
		return cutlinev1.Errorf(noSpace, "the cluster has the maximum of %d namespaces", MaxNamespaceCount)
	}
	if homeRegion != "" {
		created.Region = next.SelectRegionSegment(homeRegion)
		update := policy.RuleUpdate{Prefix: keyspace.BuildNamespaceRegionPrefix(created.Region), Region: &homeRegion}
		// A rule with a region would take the inherited voters out of the other regions.
		inherited := next.ResolveRule(update.Prefix)
		inheritsVoters := inherited.SpansRegions() && inherited.Region == homeRegion
		index := next.FindRuleIndex(update.Prefix)
		if !inheritsVoters && (index < 0 || !next.Rules[index].SetsRegion()) {
			rules, err := policy.UpdateRules(next, update)
			if err != nil {
				return cutlinev1.ConvertError(err)
			}
			next.Rules = rules
		}
	}
	// A key group of all such keys exists only from directory.FeatureLevelNamespaces on.
	if inside := next.ListCellsInside(keyspace.NewPrefixRange(created.GetPrefix())); len(inside) > 0 {
		return newInvalid("cell %d starts inside the prefix %q", inside[0].ID, created.GetPrefix())
	}
	// A loading namespace opens at the revision of its cell in any case.
	isEmpty := created.State == directory.NamespaceOpen
	if next.FeatureLevel >= directory.FeatureLevelCorrectedApply && isEmpty && next.MayHaveUsedName(created.Name) {
		created.CreatedAt = -created.CreatedAt
	}
	next.SetNamespace(created)
	return nil
}

func advanceNamespace(next *directory.Directory, id uint64, state directory.NamespaceState, loadedAt int64) *cutlinev1.Error {
	existing := next.FindNamespaceByID(id)
	if existing == nil || existing.State > state {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "the namespace with ID %016x was deleted", id)
	}
	advanced := *existing
	advanced.State = state
	advanced.SourcePrefix = ""
	advanced.SourceTime = 0
	advanced.SourceClusterID = 0
	advanced.SourceRevision = 0
	advanced.LoadedAt = cmp.Or(advanced.LoadedAt, loadedAt)
	next.SetNamespace(advanced)
	return nil
}

// removeNamespace also removes the grants within the prefix. A principal keeps the name of its default namespace,
// because its calls must not reach another store.
func removeNamespace(next *directory.Directory, id uint64) *cutlinev1.Error {
	existing := next.FindNamespaceByID(id)
	if existing == nil {
		return nil
	}
	if existing.State != directory.NamespaceDeleting {
		return newInvalid("the deletion of namespace %q has not started", existing.Name)
	}
	prefix := existing.GetPrefix()
	isInside := func(grant directory.Grant) bool { return bytes.HasPrefix(grant.Prefix, prefix) }
	next.Access.Principals = slices.Clone(next.Access.Principals)
	for index := range next.Access.Principals {
		if principal := &next.Access.Principals[index]; slices.ContainsFunc(principal.Grants, isInside) {
			principal.Grants = slices.DeleteFunc(slices.Clone(principal.Grants), isInside)
			next.Access.Version++
		}
	}
	next.RemoveNamespace(id)
	return nil
}
