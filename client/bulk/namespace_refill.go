package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// refillNamespaces loads those namespaces of the backup that a recovery has left without rows in a live cluster. They
// refuse etcd calls until then. The load is that of a conversion, so no late request changes an open namespace.
func (r *restorer) refillNamespaces(ctx context.Context, store *client.Client) error {
	backedUp := slices.DeleteFunc(slices.Clone(r.check.backups[0].Namespaces), func(source Namespace) bool {
		return !containsPrefix(r.check.keys, source.Prefix)
	})
	if len(backedUp) == 0 {
		return nil
	}
	listed, err := store.ListNamespaces(ctx)
	if err != nil {
		return fmt.Errorf("list the namespaces: %w", err)
	}
	for _, target := range listed {
		hasPrefix := func(source Namespace) bool { return bytes.Equal(source.Prefix, target.Prefix) }
		isCandidate := target.Name != "" && target.Usage == nil && target.State != cutlinev1.NamespaceState_NAMESPACE_STATE_DELETING
		sourceIndex := slices.IndexFunc(backedUp, hasPrefix)
		if !isCandidate || sourceIndex < 0 {
			continue
		}
		if err := r.refillNamespace(ctx, store, target, backedUp[sourceIndex].IsUnused); ctx.Err() != nil || err != nil && r.hasOnlyNamespaces() {
			return fmt.Errorf("load namespace %q: %w", target.Name, cmp.Or(err, ctx.Err()))
		} else if err != nil {
			// The other keys do not depend on the cell of this namespace.
			r.deviations.addDeviation(fmt.Sprintf("namespaces were not loaded: %v", err), target.Name)
		}
	}
	return nil
}

// refillNamespace loads target. isUnused is the Namespace.IsUnused of the backup.
func (r *restorer) refillNamespace(ctx context.Context, store *client.Client, target *client.Namespace, isUnused bool) error {
	source := namespaceBackup{backups: r.check.backups, sections: namespace.ListBackupSections(target.Prefix)}
	state := source.readSection(source.sections.State)
	switch hasState := state.readRow(); {
	case state.err != nil:
		return state.err
	case hasState && !namespace.IsCompleteState(state.row.Value):
		r.deviations.addDeviation("namespaces were not loaded, because the backup holds only a part of a large write", target.Name)
		return nil
	case !hasState && !isUnused && target.WasEmptied:
		r.deviations.addDeviation("namespaces stay closed, because the backup of release 0.4 has none of their rows and may follow "+
			"the recovery; restore an earlier backup, or delete and create them if they were never used", target.Name)
		return nil
	}
	c := converter{store: store, namespace: target}
	err := c.startRefill(ctx)
	if errors.Is(err, client.ErrPermissionDenied) || err == nil && c.refillID == 0 {
		return nil
	}
	r.hasEffect = r.hasEffect || err == nil
	if err == nil {
		err = c.loadRows(ctx, r.options.ReportProgress, source.scanKeys)
	}
	if err == nil {
		c.leases, err = source.readLeases()
	}
	if err == nil {
		err = c.copyLeases(ctx, func(context.Context, *cutlinev1.LoadedLease) error { return nil })
	}
	if err == nil {
		err = c.sendLoad(ctx, &cutlinev1.LoadNamespaceRequest{IsLast: true})
	}
	if err == nil {
		r.refilledPrefixes[string(target.Prefix)] = true
	}
	return err
}

// startRefill removes the rows of an earlier, incomplete refill, and sets c.refillID unless the namespace has rows of its own.
func (c *converter) startRefill(ctx context.Context) error {
	for {
		var response *cutlinev1.LoadNamespaceResponse
		err := c.retryLoad(ctx, func() (err error) {
			response, err = c.store.RefillNamespace(ctx, &cutlinev1.LoadNamespaceRequest{Prefix: c.namespace.Prefix})
			return err
		})
		if c.refillID = response.GetRefillId(); err != nil || !response.IsRefilled || c.refillID != 0 {
			return err
		}
	}
}

// namespaceBackup reads the keys and the leases of one namespace from a backup.
type namespaceBackup struct {
	backups  chain
	sections namespace.BackupSections
}

func (b *namespaceBackup) readSection(keys keyspace.Range) *chainReader {
	return b.backups.newReader(client.Between(string(keys.Start), string(keys.End)))
}

// scanKeys passes each etcd key, with its value and its metadata, to addRow.
func (b *namespaceBackup) scanKeys(ctx context.Context, addRow func(*cutlinev1.Row)) error {
	values, versions := b.readSection(b.sections.Values), b.readSection(b.sections.Metadata)
	for ctx.Err() == nil && versions.readRow() {
		key, version := versions.row.Key[len(b.sections.Metadata.Start):], namespace.DecodeMetadata(versions.row.Value)
		if version.Version == 0 {
			continue
		}
		if !values.readRow() || !bytes.Equal(values.row.Key[len(b.sections.Values.Start):], key) {
			return cmp.Or(values.err, newInvalidError("the backup is damaged: it lacks the value of the etcd key %.200q", key))
		}
		addRow(&cutlinev1.Row{
			Key: key, Value: values.row.Value, Revision: version.ModRevision, CreateRevision: version.CreateRevision,
			Version: uint64(version.Version), Lease: version.Lease,
		})
	}
	return cmp.Or(versions.err, ctx.Err())
}

func (b *namespaceBackup) readLeases() (map[int64]*cutlinev1.LoadedLease, error) {
	leases := map[int64]*cutlinev1.LoadedLease{}
	rows := b.readSection(b.sections.Leases)
	for rows.readRow() {
		if !namespace.IsLeaseKey(rows.row.Key) {
			continue
		}
		lease := namespace.SuspendLease(rows.row.Key, rows.row.Value, rows.row.ExpiresAt, b.backups[0].CompleteThrough)
		leases[lease.ID] = &cutlinev1.LoadedLease{
			Id: lease.ID, TtlMs: uint64(lease.TTLSeconds * time.Second.Milliseconds()),
			RemainingMs: uint64(lease.RemainingMicroseconds / time.Millisecond.Microseconds()),
		}
	}
	return leases, rows.err
}
