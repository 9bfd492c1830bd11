package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const (
	// maxLeaseRequestCount bounds the concurrent requests for leases, and for their rows.
	maxLeaseRequestCount = 256
	// unknownLeaseTTL stands for the TTL of a lease that the principal of the backup may not read.
	unknownLeaseTTL = time.Hour
)

// Lease describes a lease to which rows of a backup are attached.
type Lease struct {
	ID    client.LeaseID `json:"id,string"`
	TTLMs int64          `json:"ttl_ms"`
}

// fetchLeases returns the leases of the rows of parts, ordered by ID.
func fetchLeases(ctx context.Context, store *client.Client, parts []backupPart) ([]Lease, error) {
	var ids []client.LeaseID
	for index := range parts {
		ids = slices.AppendSeq(ids, maps.Keys(parts[index].leaseIDs))
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	leases := make([]Lease, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxLeaseRequestCount)
	for index, id := range ids {
		group.Go(func() error {
			found, err := store.GetLease(ctx, id)
			switch {
			case errors.Is(err, client.ErrNotFound):
				found.TTL = cutlinev1.MinLeaseTTL // It has ended since the snapshot.
			case errors.Is(err, client.ErrPermissionDenied):
				found.TTL = unknownLeaseTTL
			case err != nil:
				return fmt.Errorf("read lease %v: %w", id, err)
			}
			leases[index] = Lease{ID: id, TTLMs: found.TTL.Milliseconds()}
			return nil
		})
	}
	return leases, group.Wait()
}

// leaseRestorer writes the rows that have a lease, each with a transaction, because the lease must record
// the key first. It grants each lease before its first row. It is safe for concurrent use.
type leaseRestorer struct {
	output        *writer
	afterRevision int64
	overwrites    bool
	grants        map[client.LeaseID]func() error
	group         *errgroup.Group
	ctx           context.Context
	// omittedCount counts the rows whose lease has ended during the restore, or has another owner.
	omittedCount atomic.Int64
}

func newLeaseRestorer(output *writer, manifest *Manifest, overwrites bool) *leaseRestorer {
	r := &leaseRestorer{
		output: output, afterRevision: manifest.HighestRevision, overwrites: overwrites,
		grants: make(map[client.LeaseID]func() error, len(manifest.Leases)),
	}
	r.group, r.ctx = errgroup.WithContext(output.ctx)
	r.group.SetLimit(maxLeaseRequestCount)
	for _, lease := range manifest.Leases {
		r.grants[lease.ID] = sync.OnceValue(func() error { return r.grantLease(lease) })
	}
	return r
}

// grantLease keeps a lease that exists.
func (r *leaseRestorer) grantLease(lease Lease) error {
	_, err := r.output.store.GrantLeaseWithID(r.ctx, lease.ID, time.Duration(lease.TTLMs)*time.Millisecond)
	if errors.Is(err, client.ErrConditionFailed) {
		return nil
	}
	return err
}

// startRow copies row. It fails if an earlier row has.
func (r *leaseRestorer) startRow(row *cutlinev1.Row) error {
	copied := row.Clone()
	r.group.Go(func() error { return r.writeRow(copied) })
	return context.Cause(r.ctx)
}

func (r *leaseRestorer) writeRow(row *cutlinev1.Row) error {
	grantLease := r.grants[client.LeaseID(row.Lease)]
	if grantLease == nil {
		return newInvalidError("the backup is damaged: its manifest lacks the lease of key %q", row.Key)
	}
	put := cutlinev1.PutRequest{
		Key:     row.Key,
		Value:   row.Value,
		Lease:   row.Lease,
		Options: &cutlinev1.WriteOptions{AfterRevision: r.afterRevision},
	}
	if !r.overwrites {
		put.IfRevision = new(int64(0))
	}
	request := put.BuildTxn()
	request.Success[0].GetPut().SourceRevision = row.SourceRevision
	var response *cutlinev1.TxnResponse
	err := grantLease()
	if err == nil {
		r.output.mutex.Lock()
		r.output.hasEffect = true
		r.output.mutex.Unlock()
		response, err = r.output.store.ExecuteTxn(r.ctx, request)
	}
	if failure := cutlinev1.FindError(err); failure.IsLeaseNotFound() || failure.IsForeignLease() {
		r.omittedCount.Add(1)
	} else if err != nil {
		return err
	}
	if !response.GetSucceeded() {
		r.output.skippedCount.Add(1)
	}
	r.output.finishedCount.Add(1)
	return nil
}

// finishRows waits for all rows, and adds to omissions.
func (r *leaseRestorer) finishRows(omissions *[]string) error {
	err := r.group.Wait()
	if count := r.omittedCount.Load(); count > 0 {
		const format = "%d keys were skipped, because their leases have ended meanwhile or belong to another principal"
		*omissions = append(*omissions, fmt.Sprintf(format, count))
	}
	return err
}
