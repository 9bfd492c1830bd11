package bulk

import (
	"context"
	"errors"
	"fmt"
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
}

// addNamespaces adds the namespaces of listed whose rows are all in the snapshot of m, and the defaults that name them.
func (m *Manifest) addNamespaces(
	ctx context.Context, store *client.Client, listed []*client.Namespace, defaults []*cutlinev1.DefaultNamespace,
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
		if position < namespace.LoadedAt || namespace.State != cutlinev1.NamespaceState_NAMESPACE_STATE_OPEN {
			const format = "namespace %q was not yet converted, or is being deleted, so the backup does not name its rows"
			m.Omissions = append(m.Omissions, fmt.Sprintf(format, namespace.Name))
			continue
		}
		isSelected[namespace.Name] = true
		m.Namespaces = append(m.Namespaces, Namespace{namespace.Name, namespace.Prefix, namespace.QuotaBytes})
	}
	m.DefaultNamespaces = slices.DeleteFunc(slices.Clone(defaults), func(selection *cutlinev1.DefaultNamespace) bool {
		return !isSelected[selection.Namespace] && m.getRange() != client.Range{}
	})
	return nil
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

// omitNamespaceRow reports whether row belongs to a namespace that r does not restore, and then counts it as omitted.
func (r *rowRestorer) omitNamespaceRow(row *cutlinev1.Row) (isOmitted bool) {
	if !cutlinev1.IsNamespaceKey(row.Key) {
		return false
	}
	prefix := keyspace.FindNamespacePrefix(row.Key)
	if r.namespaceKeys != nil && (prefix == nil || containsPrefix(*r.namespaceKeys, prefix)) {
		return false
	}
	r.omitRow(row, "rows of etcd namespaces were omitted, because only a whole restore of all their rows stores them")
	return true
}
