package bulk

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// leaseRestorer writes the rows that have a lease, each with a transaction, because the lease must record
// the key first. It grants a lease only for a row that it would otherwise fail to store. It is safe for concurrent use.
type leaseRestorer struct {
	*rowRestorer
	afterRevision int64
	leases        map[client.LeaseID]*restoredLease
	retrier       overloadRetrier
	group         *errgroup.Group
	ctx           context.Context
}

// restoredLease is a lease of the backup, and the state of its grant in the target cluster.
type restoredLease struct {
	Lease
	prepareOnce sync.Once
	// grantOnce is also used up by an attached key. A lease that ends afterwards has deleted that key, and
	// a grant for the remaining ones would hide the loss.
	grantOnce sync.Once
	grantErr  error
	// hasKeys is set once a key of the backup is attached to the lease. isRenewed is set if the renewer has the lease.
	hasKeys, isRenewed atomic.Bool
}

// recordAttachedKey records that a stored or kept key depends on l.
func (l *restoredLease) recordAttachedKey() {
	l.hasKeys.Store(true)
	l.grantOnce.Do(func() {})
}

func newLeaseRestorer(rows *rowRestorer, manifest *Manifest) *leaseRestorer {
	r := &leaseRestorer{
		rowRestorer: rows, afterRevision: rows.output.afterRevision,
		leases:  make(map[client.LeaseID]*restoredLease, len(manifest.Leases)),
		retrier: overloadRetrier{timeout: rows.output.store.GetTimeout()},
	}
	r.group, r.ctx = errgroup.WithContext(rows.output.ctx)
	r.group.SetLimit(maxLeaseRequestCount)
	for _, lease := range manifest.Leases {
		r.leases[lease.ID] = &restoredLease{Lease: lease}
	}
	return r
}

// startRows starts writing those of rows that have a lease. It fails if an earlier row has.
func (r *leaseRestorer) startRows(rows *chainReader) error {
	for r.ctx.Err() == nil && rows.readRow() {
		if rows.row.Lease == 0 || !r.prepareRow(rows.row) {
			continue
		}
		if r.output.rowsPerSecond > 0 {
			r.output.waitForRate(1)
		}
		copied := rows.row.Clone()
		r.group.Go(func() error { return r.writeRow(copied) })
	}
	return cmp.Or(rows.err, context.Cause(r.ctx))
}

// finishRows waits for all rows.
func (r *leaseRestorer) finishRows() error {
	if err := r.group.Wait(); err != nil {
		return err
	}
	return r.checkUnrenewedLeases()
}

// checkUnrenewedLeases records each lease that only its holder renews, and that has ended with restored or kept keys.
func (r *leaseRestorer) checkUnrenewedLeases() error {
	group, ctx := errgroup.WithContext(r.output.ctx)
	group.SetLimit(maxLeaseRequestCount)
	for id, lease := range r.leases {
		if !lease.hasKeys.Load() || lease.isRenewed.Load() {
			continue
		}
		group.Go(func() error {
			_, err := r.fetchLease(ctx, id)
			if failure := cutlinev1.FindError(err); failure.IsLeaseNotFound() {
				r.deviations.addDeviation(endedLeaseDeviation, id.String())
			} else if !failure.IsForeignLease() {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *leaseRestorer) fetchLease(ctx context.Context, id client.LeaseID) (found client.Lease, err error) {
	err = r.retrier.runRequest(ctx, func() error {
		found, err = r.output.store.GetLease(ctx, id)
		return err
	})
	return found, err
}

// startRenewals passes lease, whose TTL started at or after startedAt, to the renewer.
func (r *leaseRestorer) startRenewals(lease *restoredLease, startedAt time.Time) {
	lease.isRenewed.Store(true)
	r.renewer.addLease(lease.Lease, startedAt)
}

func (r *leaseRestorer) writeRow(row *cutlinev1.Row) error {
	lease := r.leases[client.LeaseID(row.Lease)]
	if lease == nil {
		return newInvalidError("the backup is damaged: its manifest lacks the lease of key %q", row.Key)
	}
	var err error
	lease.prepareOnce.Do(func() { err = r.prepareLease(row, lease) })
	if err != nil {
		return err
	}
	r.output.mutex.Lock()
	r.output.hasEffect = true
	r.output.mutex.Unlock()

	isStored, err := r.storeRow(row, lease)
	switch failure := cutlinev1.FindError(err); {
	case failure.IsLeaseNotFound():
		r.omitRow(row, "keys were omitted, because their leases ended during the restore")
		return nil
	case failure.IsForeignLease():
		r.omitRow(row, "keys were omitted, because their leases belong to another principal")
		return nil
	case r.omitReservedRow(row, err):
		return nil
	case errors.Is(err, client.ErrInvalid):
		// The refusal concerns this row and its lease, and a repetition of the restore would not pass it.
		r.omitRow(row, "keys were omitted, because the cluster refuses to attach them to their leases, as after the loss of a lock")
		return nil
	case err != nil:
		return err
	case !isStored && r.options.Overwrite:
		r.omitRow(row, "keys were not overwritten, because they have other leases now; revoke those first")
		return nil
	case !isStored:
		r.output.skippedCount.Add(1)
	}
	r.output.finishedCount.Add(1)
	return nil
}

// prepareLease precedes the write of row, the first one of lease.
func (r *leaseRestorer) prepareLease(row *cutlinev1.Row, lease *restoredLease) error {
	// Only the owner of a lease can attach a key to it.
	lease.Owner = cmp.Or(lease.Owner, row.Principal)
	existing, err := r.fetchLease(r.ctx, lease.ID)
	if err == nil && existing.IsRestored && r.options.Resume {
		r.recordLeaseDeviation(lease)
	}
	if err == nil && (existing.IsRestored || r.options.Resume) {
		// An interrupted restore may have granted the lease, which needs renewals even if all its keys exist.
		startedAt := time.Now()
		err = r.retrier.runRequest(r.ctx, func() error {
			renewals, err := renewLeases(r.ctx, r.output.store, renewedLease{id: lease.ID, remainingMs: uint64(lease.RemainingMs)})
			if err != nil {
				return err
			}
			return renewals[0].Err
		})
		if err == nil {
			r.startRenewals(lease, startedAt)
		}
	}
	if failure := cutlinev1.FindError(err); failure.IsLeaseNotFound() || failure.IsForeignLease() || failure.IsRecoveredLease() {
		return nil
	}
	return err
}

// storeRow reports false if the key of row exists and is kept. It never replaces a key of another lease. That key may
// be a lock, whose holder would keep a valid fence while the restored lease ends and frees the lock for a second holder.
func (r *leaseRestorer) storeRow(row *cutlinev1.Row, lease *restoredLease) (isStored bool, _ error) {
	condition := &cutlinev1.TxnCondition{Key: row.Key, Target: &cutlinev1.TxnCondition_Revision{}}
	if r.options.Overwrite {
		condition = buildLeaseCondition(row.Key, 0)
	}
	isStored, isAttached, err := r.putRow(row, lease, condition)
	switch {
	case r.options.Overwrite && isAttached && !isStored:
		// One transaction with the put in both branches could exceed the size limit.
		isStored, _, err = r.putRow(row, lease, buildLeaseCondition(row.Key, row.Lease))
	case !r.options.Overwrite && cutlinev1.FindError(err).IsForeignLease():
		// The owner is checked before the condition.
		existing, getErr := r.output.store.Get(r.ctx, string(row.Key))
		if existing.Lease == lease.ID {
			lease.recordAttachedKey()
		}
		if !errors.Is(getErr, client.ErrNotFound) {
			return false, getErr
		}
	}
	return isStored, err
}

// putRow stores row if condition holds. isAttached reports whether its key has lease afterwards.
func (r *leaseRestorer) putRow(
	row *cutlinev1.Row, lease *restoredLease, condition *cutlinev1.TxnCondition,
) (isStored, isAttached bool, _ error) {
	request := r.buildRowTxn(row, lease, condition)
	var response *cutlinev1.TxnResponse
	sendTxn := func() (err error) {
		response, err = r.output.store.ExecuteTxn(r.ctx, request)
		return err
	}
	err := r.retrier.runRequest(r.ctx, sendTxn)
	if cutlinev1.FindError(err).IsLeaseNotFound() {
		if err = r.grantLease(r.ctx, lease); err == nil {
			err = r.retrier.runRequest(r.ctx, sendTxn)
		}
	}
	nestedResults := response.GetResults()
	isAttached = response.GetSucceeded() || len(nestedResults) > 0 && nestedResults[0].Txn.GetSucceeded()
	if isAttached {
		lease.recordAttachedKey()
	}
	return response.GetSucceeded(), isAttached, err
}

func buildLeaseCondition(key []byte, leaseID int64) *cutlinev1.TxnCondition {
	return &cutlinev1.TxnCondition{Key: key, Target: &cutlinev1.TxnCondition_Lease{Lease: leaseID}}
}

// buildRowTxn returns a put of row under condition. Its failure branch tests whether the key already has lease.
func (r *leaseRestorer) buildRowTxn(row *cutlinev1.Row, lease *restoredLease, condition *cutlinev1.TxnCondition) *cutlinev1.TxnRequest {
	// Only an administrator may name another principal, so the owner also comes from writerIDs.
	put := &cutlinev1.TxnPut{
		Key: row.Key, Value: row.Value, Lease: row.Lease, SourceRevision: row.SourceRevision, SourceVersion: row.Version,
		SourcePrincipal: r.principals.writerIDs[row.Principal], LeaseOwner: r.principals.writerIDs[lease.Owner],
	}
	leaseTest := &cutlinev1.TxnRequest{Conditions: []*cutlinev1.TxnCondition{buildLeaseCondition(row.Key, row.Lease)}}
	return &cutlinev1.TxnRequest{
		Conditions: []*cutlinev1.TxnCondition{condition},
		Success:    []*cutlinev1.TxnOperation{{Kind: &cutlinev1.TxnOperation_Put{Put: put}}},
		Failure:    []*cutlinev1.TxnOperation{{Kind: &cutlinev1.TxnOperation_Txn{Txn: leaseTest}}},
		Options:    &cutlinev1.WriteOptions{AfterRevision: r.afterRevision},
	}
}

// recordLeaseDeviation follows the grant of lease by this attempt or an earlier one.
func (r *leaseRestorer) recordLeaseDeviation(lease *restoredLease) {
	switch {
	case lease.IsUnknown:
		r.deviations.addDeviation("leases got a TTL of one hour, because the backup lacks theirs", lease.ID.String())
	case r.principals.ownerIDs[lease.Owner] == 0 && lease.Owner != 0 && r.principals.isEnforced:
		r.deviations.addDeviation("leases now belong to the restoring principal, because their owners are unknown to it", lease.ID.String())
	}
}

// grantKeylessLeases follows finishRows in the restore of a cluster.
func (r *leaseRestorer) grantKeylessLeases() error {
	group, ctx := errgroup.WithContext(r.output.ctx)
	group.SetLimit(maxLeaseRequestCount)
	for _, lease := range r.leases {
		if lease.IsKeyless {
			group.Go(func() error {
				err := r.grantLease(ctx, lease)
				if errors.Is(err, client.ErrInvalid) {
					r.deviations.addDeviation("leases without keys were omitted, because the cluster refuses them", lease.ID.String())
					return nil
				}
				return err
			})
		}
	}
	return group.Wait()
}

// grantLease grants lease at most once. It keeps a lease that exists.
func (r *leaseRestorer) grantLease(ctx context.Context, lease *restoredLease) error {
	lease.grantOnce.Do(func() {
		owner := r.principals.ownerIDs[lease.Owner]
		startedAt := time.Now()
		definition := &cutlinev1.LeaseDefinition{Id: int64(lease.ID), TtlMs: uint64(lease.TTLMs), RemainingMs: uint64(lease.RemainingMs), Owner: owner}
		err := r.retrier.runRequest(ctx, func() error { return r.output.store.RestoreLease(ctx, definition) })
		switch {
		case errors.Is(err, client.ErrConditionFailed):
			startedAt = time.Time{} // The existing lease may be about to expire.
		case errors.Is(err, client.ErrPermissionDenied) && owner != 0:
			lease.grantErr = client.ConvertError(cutlinev1.NewForeignLeaseError(int64(lease.ID)))
		case err != nil:
			lease.grantErr = err
		default:
			r.recordLeaseDeviation(lease)
		}
		if lease.grantErr == nil {
			r.startRenewals(lease, startedAt)
		}
	})
	return lease.grantErr
}
