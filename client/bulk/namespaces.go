package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// maxConcurrentCreations bounds the root changes of a restore.
const maxConcurrentCreations = 16

// Namespace is the form of a client.Namespace in a manifest.
type Namespace struct {
	Name       string `json:"name"`
	Prefix     []byte `json:"prefix"`
	QuotaBytes int64  `json:"quota_bytes"`
	// IsUnused states that the namespace has no rows because it was never written, and not because of a recovery.
	// Release 0.4 omits it.
	IsUnused bool `json:"is_unused,omitempty"`

	// createdAt and wasEmptied are set while the backup is written.
	createdAt  int64
	wasEmptied bool
}

// addNamespaces adds the namespaces of listed whose rows are all in the snapshot of m, and the defaults that name them.
func (m *Manifest) addNamespaces(
	ctx context.Context, store Source, listed []*client.Namespace, defaults []*cutlinev1.DefaultNamespace,
) (err error) {
	isSelected := map[string]bool{}
	for _, namespace := range listed {
		if !containsPrefix(m.getRange(), namespace.Prefix) {
			continue
		}
		position := m.CompleteThrough
		if position < namespace.LoadedAt {
			position, err = fetchLowestPosition(ctx, store, client.Prefix(string(namespace.Prefix)), m.GetSnapshot())
			if err != nil {
				return err
			}
		}
		if position < namespace.LoadedAt || namespace.State == cutlinev1.NamespaceState_NAMESPACE_STATE_LOADING {
			m.loadingPrefixes = append(m.loadingPrefixes, string(namespace.Prefix))
		}
		if position < namespace.LoadedAt || namespace.State != cutlinev1.NamespaceState_NAMESPACE_STATE_OPEN {
			const format = "namespace %q was not yet converted, or is being deleted, so the backup does not name its rows"
			m.Omissions = append(m.Omissions, fmt.Sprintf(format, namespace.Name))
			continue
		}
		isSelected[namespace.Name] = true
		m.Namespaces = append(m.Namespaces, Namespace{
			Name: namespace.Name, Prefix: namespace.Prefix, QuotaBytes: namespace.QuotaBytes,
			createdAt: namespace.CreatedAt, wasEmptied: namespace.WasEmptied,
		})
	}
	m.DefaultNamespaces = slices.DeleteFunc(slices.Clone(defaults), func(selection *cutlinev1.DefaultNamespace) bool {
		return !isSelected[selection.Namespace] && m.getRange() != client.Range{}
	})
	return nil
}

// checkUnnamedRows reports the namespaces that have rows in parts, and no name in m. Such a namespace may have been deleted
// after the snapshot, and a later one may have its name. That would be restored as an empty store, so m then omits it.
// It also omits each namespace that awaits a refill in the snapshot.
func (m *Manifest) checkUnnamedRows(parts []backupPart) {
	hasRows := map[string]bool{}
	for index := range parts {
		for _, prefix := range parts[index].namespacePrefixes {
			hasRows[prefix] = containsPrefix(m.getRange(), []byte(prefix))
		}
		m.loadingPrefixes = append(m.loadingPrefixes, parts[index].loadingPrefixes...)
	}
	m.omitEmptiedNamespaces(hasRows)
	isUnnamed := maps.Clone(hasRows)
	for index, named := range m.Namespaces {
		m.Namespaces[index].IsUnused = !hasRows[string(named.Prefix)]
		delete(isUnnamed, string(named.Prefix))
	}
	maps.DeleteFunc(isUnnamed, func(prefix string, isInRange bool) bool {
		return !isInRange || slices.Contains(m.loadingPrefixes, prefix)
	})
	for _, prefix := range slices.Sorted(maps.Keys(isUnnamed)) {
		m.addLoss("the etcd namespace with prefix %q has no name, as after a deletion; "+
			"after a restore, `cutline namespace create NAME --adopt PREFIX` opens its keys", prefix)
	}
	m.Namespaces = slices.DeleteFunc(m.Namespaces, func(named Namespace) bool {
		mayBeSuccessor := len(isUnnamed) > 0 && named.createdAt > m.CompleteThrough && !hasRows[string(named.Prefix)]
		if mayBeSuccessor {
			m.addLoss("namespace %q is newer than the snapshot, so the backup omits it", named.Name)
		}
		return mayBeSuccessor
	})
}

// omitEmptiedNamespaces removes the namespaces that a recovery has emptied, and no restore has completely loaded, from m.
// A restore of m would otherwise open them without their keys, after which no other backup can be loaded.
func (m *Manifest) omitEmptiedNamespaces(hasRows map[string]bool) {
	m.Namespaces = slices.DeleteFunc(m.Namespaces, func(named Namespace) bool {
		isClosed := named.wasEmptied && !hasRows[string(named.Prefix)] || slices.Contains(m.loadingPrefixes, string(named.Prefix))
		if !isClosed {
			return false
		}
		const format = "namespace %q was emptied by a recovery and not yet restored, so the backup omits it; keep an earlier backup"
		m.Omissions = append(m.Omissions, fmt.Sprintf(format, named.Name))
		if m.getRange() != (client.Range{}) {
			m.DefaultNamespaces = slices.DeleteFunc(m.DefaultNamespaces, func(selection *cutlinev1.DefaultNamespace) bool {
				return selection.Namespace == named.Name
			})
		}
		return true
	})
}

// restoreNamespaces names the restored rows of each of namespaces. Its prefix stays, whichever regions the cluster has.
func restoreNamespaces(ctx context.Context, store *client.Client, namespaces []Namespace) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCreations)
	for _, namespace := range namespaces {
		group.Go(func() error {
			err := retryRequest(ctx, store.GetTimeout(), func() error { return adoptNamespace(ctx, store, namespace) })
			if err != nil {
				return fmt.Errorf("restore namespace %q: %w", namespace.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// adoptNamespace is idempotent.
func adoptNamespace(ctx context.Context, store *client.Client, namespace Namespace) error {
	settings := client.NamespaceSettings{QuotaBytes: namespace.QuotaBytes, AdoptedPrefix: string(namespace.Prefix)}
	_, err := store.CreateNamespace(ctx, namespace.Name, settings)
	if !errors.Is(err, client.ErrConditionFailed) {
		return err
	}
	existing, lookupErr := store.GetNamespace(ctx, namespace.Name)
	if lookupErr != nil || string(existing.Prefix) == settings.AdoptedPrefix {
		return lookupErr
	}
	return err
}

// omitNamespaceRow reports whether row belongs to a namespace whose rows r does not write, and then counts it.
func (r *rowRestorer) omitNamespaceRow(row *cutlinev1.Row) (isOmitted bool) {
	if !cutlinev1.IsNamespaceKey(row.Key) {
		return false
	}
	prefix := keyspace.FindNamespacePrefix(row.Key)
	if r.namespaceKeys != nil && (prefix == nil || containsPrefix(*r.namespaceKeys, prefix)) {
		return false
	}
	if r.refilledPrefixes[string(prefix)] {
		r.output.finishedCount.Add(1)
		return true
	}
	r.omitRow(row, "rows of etcd namespaces were omitted, because only a whole restore of all their rows stores them")
	return true
}
