package bulk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// A conversion creates a loading namespace, copies the native keys into it, and opens it. The record of the namespace
// holds the time of the snapshot, so repeated and concurrent conversions send identical rows, in any order.

const (
	maxLoadRowCount = 1000
	targetLoadBytes = 256 << 10
)

// ConversionOptions configure ConvertPrefix and ImportEtcd.
type ConversionOptions struct {
	// Region is by default that of the prefix, or for an import that of the node.
	Region string
	// QuotaBytes is 2 GiB by default.
	QuotaBytes     int64
	ReportProgress ProgressFunc
}

// ConvertPrefix creates the namespace name with the keys of prefix, and returns it once it is open. The keys keep their
// names, revisions, versions and leases, and a key with a TTL gets a lease with its deadline. The native keys stay.
// Repeating the call completes an interrupted one, with the snapshot and the options of that.
func ConvertPrefix(
	ctx context.Context, store *client.Client, name, prefix string, options ConversionOptions,
) (*client.Namespace, error) {
	settings := client.NamespaceSettings{Region: options.Region, QuotaBytes: options.QuotaBytes, SourcePrefix: &prefix}
	namespace, err := startConversion(ctx, store, name, settings)
	if err != nil {
		return nil, err
	}
	c := converter{store: store, namespace: namespace}
	err = c.loadRows(ctx, options.ReportProgress, c.scanPrefix)
	if err == nil {
		// The leases are last, so that they lose the least time before their holders can renew them.
		err = c.copyLeases(ctx, c.readLease)
	}
	return c.finishConversion(ctx, err)
}

// finishConversion opens the namespace, unless the copy has failed with err.
func (c *converter) finishConversion(ctx context.Context, err error) (*client.Namespace, error) {
	namespace := c.namespace
	if err == nil {
		err = c.sendLoad(ctx, &cutlinev1.LoadNamespaceRequest{IsLast: true})
	}
	switch code := cutlinev1.FindError(err).GetCode(); {
	case err == nil:
		namespace.State = cutlinev1.NamespaceState_NAMESPACE_STATE_OPEN
		return namespace, nil
	case errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrOutcomeUnknown) || code == 0:
		return nil, newError(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the conversion is incomplete; repeat it: %v", err)
	default:
		return nil, fmt.Errorf("%w; namespace %q stays closed, so delete it before the next attempt", err, namespace.Name)
	}
}

// startConversion returns the loading namespace of name and the source in settings, which it creates unless that exists.
func startConversion(
	ctx context.Context, store *client.Client, name string, settings client.NamespaceSettings,
) (*client.Namespace, error) {
	created, err := store.CreateNamespace(ctx, name, settings)
	if !errors.Is(err, client.ErrConditionFailed) {
		return created, err
	}
	existing, lookupErr := store.GetNamespace(ctx, name)
	switch {
	case lookupErr != nil || existing.State != cutlinev1.NamespaceState_NAMESPACE_STATE_LOADING:
		return nil, err
	case existing.EtcdSource != nil:
		if settings.EtcdSource == nil || settings.EtcdSource.ClusterId != existing.EtcdSource.ClusterId {
			return nil, fmt.Errorf("%w, from the etcd with cluster ID %x", err, existing.EtcdSource.ClusterId)
		}
		return existing, nil
	case settings.SourcePrefix == nil || string(existing.SourcePrefix) != *settings.SourcePrefix:
		return nil, fmt.Errorf("%w, from prefix %q", err, existing.SourcePrefix)
	default:
		return existing, nil
	}
}

type converter struct {
	store     *client.Client
	namespace *client.Namespace
	// leases holds those of the rows so far. Unless it stands for a TTL, each has only its ID.
	leases map[int64]*cutlinev1.LoadedLease
	// refillID is 0 unless the rows are those of a backup.
	refillID int64
}

// scanPrefix passes the rows of the source prefix to addRow, except those of other namespaces.
func (c *converter) scanPrefix(ctx context.Context, addRow func(*cutlinev1.Row)) (err error) {
	keys := client.Prefix(string(c.namespace.SourcePrefix))
	snapshot := client.AsOf(c.namespace.SourceTime)
	defer c.store.KeepSnapshot(keys, snapshot, 0)()
	visitRow := func(row *cutlinev1.Row) bool {
		addRow(row)
		return true
	}
	for _, part := range keyspace.ExcludeNamespaces(keyspace.NewPrefixRange(c.namespace.SourcePrefix)) {
		if err == nil {
			err = c.store.ScanBorrowing(ctx, client.Between(string(part.Start), string(part.End)), snapshot, visitRow,
				client.WithoutPin(), client.ExpectManyRows(), client.WithCurrentDeadlines())
		}
	}
	return err
}

// loadRows loads a copy of each row of scanRows.
func (c *converter) loadRows(
	ctx context.Context, reportProgress ProgressFunc, scanRows func(context.Context, func(*cutlinev1.Row)) error,
) error {
	c.leases = map[int64]*cutlinev1.LoadedLease{}
	rowCount, stopPhase := reportProgress.startPhase(PhaseWriting, 0)
	defer stopPhase()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	var pending []*cutlinev1.Row
	pendingBytes := 0
	flushRows := func() {
		rows := pending
		pending, pendingBytes = nil, 0
		group.Go(func() error {
			defer rowCount.Add(int64(len(rows)))
			return c.sendLoad(ctx, &cutlinev1.LoadNamespaceRequest{Rows: rows})
		})
	}
	addRow := func(row *cutlinev1.Row) {
		if len(pending) == maxLoadRowCount || len(pending) > 0 && pendingBytes+len(row.Key)+len(row.Value) > targetLoadBytes {
			flushRows()
		}
		pending = append(pending, &cutlinev1.Row{
			Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value), Revision: row.Revision,
			CreateRevision: row.CreateRevision, Version: row.Version, Lease: c.addLease(row),
		})
		pendingBytes += len(row.Key) + len(row.Value)
	}
	err := scanRows(ctx, addRow)
	if err == nil && len(pending) > 0 {
		flushRows()
	}
	// A failed load cancels the scan, so its error is the cause.
	return cmp.Or(group.Wait(), err)
}

// addLease adds the lease of row to c.leases, and returns its ID or 0. A row with a TTL gets a lease of its own.
func (c *converter) addLease(row *cutlinev1.Row) (id int64) {
	switch {
	case row.Lease != 0:
		c.leases[row.Lease] = &cutlinev1.LoadedLease{Id: row.Lease}
		return row.Lease
	case row.ExpiresAt != 0:
		id = int64(xxh3.Hash(binary.LittleEndian.AppendUint64(bytes.Clone(row.Key), uint64(row.Revision)))>>1) | 1
		ttl := time.Duration(max(row.ExpiresAt-row.Revision, 0)) * time.Microsecond
		c.leases[id] = &cutlinev1.LoadedLease{Id: id, TtlMs: uint64(ttl.Milliseconds()), ExpiresAt: row.ExpiresAt}
	}
	return id
}

// listLoadedLeases returns the IDs of the leases that earlier attempts have stored.
func (c *converter) listLoadedLeases(ctx context.Context) (map[int64]bool, error) {
	isLoaded := map[int64]bool{}
	section := string(c.namespace.Prefix) + keyspace.NamespaceLeaseSection
	for row, err := range c.store.List(ctx, client.Prefix(section), 0) {
		if err != nil {
			return nil, err
		}
		isLoaded[int64(binary.BigEndian.Uint64([]byte(row.Key[len(section):])))] = true
	}
	return isLoaded, nil
}

func hasLeaseEnded(loaded *cutlinev1.LoadedLease) bool {
	return loaded.ExpiresAt == 0 && loaded.RemainingMs == 0
}

// copyLeases omits or removes the leases that have ended since the snapshot, so the namespace deletes their keys when it opens.
func (c *converter) copyLeases(
	ctx context.Context, readLease func(context.Context, *cutlinev1.LoadedLease) error,
) error {
	isLoaded, err := c.listLoadedLeases(ctx)
	if err != nil {
		return err
	}
	for id := range isLoaded {
		c.leases[id] = cmp.Or(c.leases[id], &cutlinev1.LoadedLease{Id: id})
	}
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(c.leases)), maxLoadRowCount) {
		request := new(cutlinev1.LoadNamespaceRequest)
		group, leaseContext := errgroup.WithContext(ctx)
		group.SetLimit(maxLeaseRequestCount)
		for _, id := range ids {
			loaded := c.leases[id]
			request.Leases = append(request.Leases, loaded)
			if loaded.ExpiresAt == 0 {
				group.Go(func() error { return readLease(leaseContext, loaded) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
		isOmitted := func(loaded *cutlinev1.LoadedLease) bool { return hasLeaseEnded(loaded) && !isLoaded[loaded.Id] }
		request.Leases = slices.DeleteFunc(request.Leases, isOmitted)
		if err := c.sendLoad(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

// readLease completes loaded, unless its lease has ended.
func (c *converter) readLease(ctx context.Context, loaded *cutlinev1.LoadedLease) error {
	retrier := overloadRetrier{timeout: c.store.GetTimeout()}
	return retrier.runRequest(ctx, func() error {
		found, err := c.store.GetLease(ctx, client.LeaseID(loaded.Id))
		if errors.Is(err, client.ErrNotFound) {
			return nil
		}
		loaded.TtlMs = uint64(found.TTL.Milliseconds())
		loaded.ExpiresAt = found.ExpiresAt
		return err
	})
}

func (c *converter) sendLoad(ctx context.Context, request *cutlinev1.LoadNamespaceRequest) error {
	request.Prefix, request.RefillId = c.namespace.Prefix, c.refillID
	return c.retryLoad(ctx, func() error {
		if c.refillID == 0 {
			return c.store.LoadNamespace(ctx, request)
		}
		response, err := c.store.RefillNamespace(ctx, request)
		// An earlier attempt of the last request may have opened the namespace.
		if err == nil && !response.IsRefilled && !request.IsLast {
			return newInvalidError("another restore has opened the namespace")
		}
		return err
	})
}

func (c *converter) retryLoad(ctx context.Context, sendRequest func() error) error {
	retrier := overloadRetrier{timeout: c.store.GetTimeout()}
	return retrier.runRequest(ctx, func() error { return retryRequest(ctx, c.store.GetTimeout(), sendRequest) })
}
