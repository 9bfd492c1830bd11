package bulk

import (
	"cmp"
	"context"
	"errors"
	"sync"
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
	renewer       *leaseRenewer
	retrier       overloadRetrier
	group         *errgroup.Group
	ctx           context.Context
}

// restoredLease is a lease of the backup, and the state of its grant in the target cluster.
type restoredLease struct {
	Lease
	prepareOnce sync.Once
	// grantOnce is also used up by a stored row. A lease that ends afterwards has deleted that row, and
	// a grant for the remaining ones would hide the loss.
	grantOnce sync.Once
	grantErr  error
}

func newLeaseRestorer(rows *rowRestorer, manifest *Manifest) *leaseRestorer {
	r := &leaseRestorer{
		rowRestorer: rows, afterRevision: manifest.HighestRevision,
		leases:  make(map[client.LeaseID]*restoredLease, len(manifest.Leases)),
		renewer: startLeaseRenewer(rows.output.ctx, rows.output.store, rows.deviations),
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

// finishRows waits for all rows, and then restarts the TTLs of the leases that r has granted.
func (r *leaseRestorer) finishRows() error {
	err := r.group.Wait()
	r.renewer.stopRenewals()
	if err != nil {
		return err
	}
	return r.renewer.renewAllLeases(r.output.ctx)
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
	if !r.options.Resume {
		return nil
	}
	// The interrupted restore may have granted the lease, which needs renewals even if all its keys exist.
	startedAt := time.Now()
	err := r.retrier.runRequest(r.ctx, func() error {
		_, err := r.output.store.RenewLease(r.ctx, lease.ID)
		return err
	})
	if err == nil {
		r.renewer.addLease(lease.Lease, startedAt)
	} else if failure := cutlinev1.FindError(err); failure.IsLeaseNotFound() || failure.IsForeignLease() {
		return nil
	}
	return err
}

// storeRow reports false if the key of row exists and is kept.
func (r *leaseRestorer) storeRow(row *cutlinev1.Row, lease *restoredLease) (isStored bool, _ error) {
	store, request := r.output.store, r.buildRowTxn(row, lease)
	var response *cutlinev1.TxnResponse
	sendTxn := func() (err error) {
		response, err = store.ExecuteTxn(r.ctx, request)
		return err
	}
	err := r.retrier.runRequest(r.ctx, sendTxn)
	if cutlinev1.FindError(err).IsLeaseNotFound() {
		if err = r.grantLease(row, lease); err == nil {
			err = r.retrier.runRequest(r.ctx, sendTxn)
		}
	}
	if cutlinev1.FindError(err).IsForeignLease() && !r.options.Overwrite {
		// The owner is checked before the condition.
		if _, getErr := store.Get(r.ctx, string(row.Key)); !errors.Is(getErr, client.ErrNotFound) {
			return false, getErr
		}
	}
	nestedResults := response.GetResults()
	isStored = response.GetSucceeded() || len(nestedResults) > 0 && nestedResults[0].Txn.GetSucceeded()
	if isStored {
		lease.grantOnce.Do(func() {})
	}
	return isStored, err
}

// buildRowTxn never replaces a key of another lease. That key may be a lock, whose holder would keep a valid
// fence while the restored lease ends and frees the lock for a second holder.
func (r *leaseRestorer) buildRowTxn(row *cutlinev1.Row, lease *restoredLease) *cutlinev1.TxnRequest {
	put := &cutlinev1.TxnPut{
		Key: row.Key, Value: row.Value, Lease: row.Lease, SourceRevision: row.SourceRevision, SourceVersion: row.Version,
		SourcePrincipal: r.principals.writerIDs[row.Principal], LeaseOwner: r.principals.ownerIDs[lease.Owner],
	}
	buildConditionalPut := func(condition *cutlinev1.TxnCondition) *cutlinev1.TxnRequest {
		condition.Key = row.Key
		return &cutlinev1.TxnRequest{
			Conditions: []*cutlinev1.TxnCondition{condition},
			Success:    []*cutlinev1.TxnOperation{{Kind: &cutlinev1.TxnOperation_Put{Put: put}}},
		}
	}
	request := buildConditionalPut(&cutlinev1.TxnCondition{Target: &cutlinev1.TxnCondition_Revision{}})
	if r.options.Overwrite {
		request = buildConditionalPut(&cutlinev1.TxnCondition{Target: &cutlinev1.TxnCondition_Lease{}})
		nested := buildConditionalPut(&cutlinev1.TxnCondition{Target: &cutlinev1.TxnCondition_Lease{Lease: row.Lease}})
		request.Failure = []*cutlinev1.TxnOperation{{Kind: &cutlinev1.TxnOperation_Txn{Txn: nested}}}
	}
	request.Options = &cutlinev1.WriteOptions{AfterRevision: r.afterRevision}
	return request
}

// grantLease grants lease, that of row, at most once. It keeps a lease that exists.
func (r *leaseRestorer) grantLease(row *cutlinev1.Row, lease *restoredLease) error {
	lease.grantOnce.Do(func() {
		owner := r.principals.ownerIDs[lease.Owner]
		startedAt := time.Now()
		definition := &cutlinev1.LeaseDefinition{Id: row.Lease, TtlMs: uint64(lease.TTLMs), Owner: owner}
		err := r.retrier.runRequest(r.ctx, func() error { return r.output.store.RestoreLease(r.ctx, definition) })
		switch {
		case errors.Is(err, client.ErrConditionFailed):
			startedAt = time.Time{} // The existing lease may be about to expire.
		case errors.Is(err, client.ErrPermissionDenied) && owner != 0:
			lease.grantErr = client.ConvertError(cutlinev1.NewForeignLeaseError(row.Lease))
		case err != nil:
			lease.grantErr = err
		case lease.IsUnknown:
			r.deviations.addDeviation("leases got a TTL of one hour, because the backup lacks theirs", lease.ID.String())
		case owner == 0 && lease.Owner != 0 && r.principals.isEnforced:
			r.deviations.addDeviation("leases now belong to the restoring principal, because their owners are unknown to it", lease.ID.String())
		}
		if lease.grantErr == nil {
			r.renewer.addLease(lease.Lease, startedAt)
		}
	})
	return lease.grantErr
}
