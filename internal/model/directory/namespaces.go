package directory

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// DefaultNamespaceName is the namespace of the etcd calls that select none.
	DefaultNamespaceName = "default"
	// DefaultNamespaceQuotaBytes equals the default quota of etcd.
	DefaultNamespaceQuotaBytes = 2 << 30

	// maxRegionSegmentBytes leaves room for a numeric suffix within 63 bytes.
	maxRegionSegmentBytes = 56
	// maxNamespaceRemovalCount bounds Directory.NamespaceRemovals.
	maxNamespaceRemovalCount = 256
)

// NamespaceState is a step in the life of a namespace. It only increases.
type NamespaceState uint8

// The values equal those of the public API.
const (
	// NamespaceLoading refuses etcd calls while the keys of its source are copied.
	NamespaceLoading NamespaceState = iota + 1
	// NamespaceOpen serves etcd calls.
	NamespaceOpen
	// NamespaceDeleting refuses etcd calls while the rows are destroyed.
	NamespaceDeleting
)

// Namespace is one etcd key space. Its rows are those with GetPrefix. It needs FeatureLevelNamespaces.
type Namespace struct {
	Name string `json:"name"`
	// Region is the region segment of the prefix, and never changes. The rule of the prefix decides where the rows
	// are, which is another region after a change of that rule or a restore; see Directory.GetHomeRegion.
	Region string `json:"region"`
	// ID is random and never 0, so no later namespace has the same prefix.
	ID         uint64 `json:"id"`
	QuotaBytes int64  `json:"quota_bytes"`
	// CreatedAt is the cluster time of the creation. It is 0 after a restore, and negated for a reused name. Clients may
	// then know earlier revisions, so the namespace starts at the revision of its cell.
	CreatedAt int64          `json:"created_at,omitempty"`
	State     NamespaceState `json:"state"`
	// A loading namespace receives the native keys with SourcePrefix, in hexadecimal, as of SourceTime.
	SourcePrefix string `json:"source_prefix,omitempty"`
	SourceTime   int64  `json:"source_time,omitempty"`
	// With a SourceRevision, it instead receives the keys of the etcd with SourceClusterID at that revision.
	SourceClusterID uint64 `json:"source_cluster_id,omitempty"`
	SourceRevision  int64  `json:"source_revision,omitempty"`
	// LoadedAt is the revision of the cell at which the load has ended, or 0. An earlier snapshot may lack keys.
	LoadedAt int64 `json:"loaded_at,omitempty"`
}

// NamespaceRemoval records the Directory.Version that removed the namespace with ID.
type NamespaceRemoval struct {
	ID      uint64 `json:"id"`
	Version uint64 `json:"version"`
	// Name needs FeatureLevelCorrectedApply, and is empty in earlier removals.
	Name string `json:"name,omitempty"`
}

// GetPrefix returns the prefix of all rows of n, as a new slice.
func (n *Namespace) GetPrefix() []byte { return keyspace.BuildNamespacePrefix(n.Region, n.ID) }

// GetSourcePrefix decodes SourcePrefix.
func (n *Namespace) GetSourcePrefix() []byte {
	prefix, _ := hex.DecodeString(n.SourcePrefix) // Only hex.EncodeToString sets it.
	return prefix
}

// GetHomeRegion returns the region in which the rules place the voters of namespace.
func (d *Directory) GetHomeRegion(namespace *Namespace) string {
	return ResolveRule(d.Rules, namespace.GetPrefix()).Region
}

// FindNamespace returns the namespace with name, or nil. The result must not be modified.
func (d *Directory) FindNamespace(name string) *Namespace {
	if index, isFound := searchNamespace(d.Namespaces, name); isFound {
		return &d.Namespaces[index]
	}
	return nil
}

// FindNamespaceByID returns the namespace with id, or nil. It takes linear time.
func (d *Directory) FindNamespaceByID(id uint64) *Namespace {
	for index := range d.Namespaces {
		if d.Namespaces[index].ID == id {
			return &d.Namespaces[index]
		}
	}
	return nil
}

func searchNamespace(namespaces []Namespace, name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(namespaces, name, func(namespace Namespace, name string) int {
		return strings.Compare(namespace.Name, name)
	})
}

// SetNamespace adds namespace to d, or replaces the one with its name. d must not be published.
func (d *Directory) SetNamespace(namespace Namespace) {
	d.Namespaces = mergeNamespaces(d.Namespaces, []Namespace{namespace})
}

// mergeNamespaces returns the namespaces of changed, and the others of base. Both are sorted by name.
func mergeNamespaces(base, changed []Namespace) []Namespace {
	if len(changed) == 0 {
		return base
	}
	merged := make([]Namespace, 0, len(base)+len(changed))
	for _, namespace := range changed {
		index, isFound := searchNamespace(base, namespace.Name)
		merged = append(append(merged, base[:index]...), namespace)
		base = base[index:]
		if isFound {
			base = base[1:]
		}
	}
	return append(merged, base...)
}

// RemoveNamespace removes the namespace with id from d, which must not be published, and must have its final Version.
func (d *Directory) RemoveNamespace(id uint64) {
	removal := NamespaceRemoval{ID: id, Version: d.Version}
	if removed := d.FindNamespaceByID(id); removed != nil && d.FeatureLevel >= FeatureLevelCorrectedApply {
		removal.Name = removed.Name
	}
	hasID := func(namespace Namespace) bool { return namespace.ID == id }
	d.Namespaces = slices.DeleteFunc(slices.Clone(d.Namespaces), hasID)
	kept := d.NamespaceRemovals[max(0, len(d.NamespaceRemovals)+1-maxNamespaceRemovalCount):]
	d.NamespaceRemovals = slices.Concat(kept, []NamespaceRemoval{removal})
}

// MayHaveUsedName reports whether a removed namespace may have had name.
func (d *Directory) MayHaveUsedName(name string) bool {
	mayHaveName := func(removal NamespaceRemoval) bool { return removal.Name == "" || removal.Name == name }
	return len(d.NamespaceRemovals) == maxNamespaceRemovalCount || slices.ContainsFunc(d.NamespaceRemovals, mayHaveName)
}

// HasRemovedNamespace reports whether id is among the recent removals.
func (d *Directory) HasRemovedNamespace(id uint64) bool {
	return slices.ContainsFunc(d.NamespaceRemovals, func(removal NamespaceRemoval) bool { return removal.ID == id })
}

// SelectRegionSegment returns the Namespace.Region of a new namespace in region. That is the name of region, unless
// it cannot be a segment of a key, or the namespaces with that segment have moved to another region.
func (d *Directory) SelectRegionSegment(region string) string {
	stem := strings.ReplaceAll(region[:min(len(region), maxRegionSegmentBytes)], "/", "_")
	stem = strings.ToValidUTF8(stem, "_")
	for segment, number := stem, 2; ; segment, number = fmt.Sprintf("%s~%d", stem, number), number+1 {
		prefix := keyspace.BuildNamespaceRegionPrefix(segment)
		hasSegment := func(namespace Namespace) bool { return namespace.Region == segment }
		if ResolveRule(d.Rules, prefix).Region == region {
			return segment
		}
		ruleIndex := d.FindRuleIndex(prefix)
		if (ruleIndex < 0 || !d.Rules[ruleIndex].SetsRegion()) && !slices.ContainsFunc(d.Namespaces, hasSegment) {
			return segment
		}
	}
}

// AddDefaultNamespace gives the initial directory d the default namespace, in the region of the keys without a rule.
func (d *Directory) AddDefaultNamespace() {
	if d.FeatureLevel < FeatureLevelNamespaces {
		return
	}
	d.SetNamespace(Namespace{
		Name:       DefaultNamespaceName,
		Region:     d.SelectRegionSegment(ResolveRule(d.Rules, []byte(keyspace.NamespaceRoot)).Region),
		ID:         max(xxh3.HashString(d.ClusterID), 1),
		QuotaBytes: DefaultNamespaceQuotaBytes,
		CreatedAt:  d.CreatedAt,
		State:      NamespaceOpen,
	})
}

// CheckState returns an error that wraps codec.ErrNewerFormat unless this release knows s.
func (s NamespaceState) CheckState() error {
	if s < NamespaceLoading || s > NamespaceDeleting {
		return fmt.Errorf("%w: namespace state %d", codec.ErrNewerFormat, s)
	}
	return nil
}

func (d *Directory) validateNamespaces() error {
	for index := range d.Namespaces {
		namespace := &d.Namespaces[index]
		if err := namespace.State.CheckState(); err != nil {
			return err
		}
		if index > 0 && d.Namespaces[index-1].Name >= namespace.Name {
			return fmt.Errorf("namespace %q at index %d is out of order", namespace.Name, index)
		}
	}
	return nil
}
