package bulk

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/cell/namespace"
)

// rowRestorer writes the rows of a backup. It is safe for concurrent use.
type rowRestorer struct {
	output     *writer
	options    RestoreOptions
	principals principalMapping
	deviations *deviationList
	// namespaceKeys holds the namespaces whose rows are restored. It is nil for an import into a live cluster.
	namespaceKeys *client.Range
	// refilledPrefixes and suspendsLeases are those of the restorer.
	refilledPrefixes map[string]bool
	suspendsLeases   bool
	// snapshotTime is at or before the position of each row.
	snapshotTime int64
	renewer      *leaseRenewer
	// startTime is the cluster time at startedAt.
	startTime int64
	startedAt time.Time

	expiredCount, omittedCount atomic.Int64
}

// restoreChain writes the rows of keys. Those with a lease come last, so that their leases need few renewals.
func (r *rowRestorer) restoreChain(backups chain, keys client.Range) (err error) {
	manifest := backups[0]
	if manifest.FormatVersion > 1 {
		r.output.options = append(r.output.options, client.RestoreRows())
	}
	if r.startTime, err = r.output.store.GetClusterTime(r.output.ctx); err != nil {
		return err
	}
	r.startedAt = time.Now()
	r.output.filterRows = r.removeExpiredRows
	// Workers start far apart, so that they write to different cells.
	readParts := func(handleRows func(*chainReader) error) error {
		var group errgroup.Group
		for _, part := range r.output.groups.alignRanges(backups.divideRange(keys)) {
			group.Go(func() error { return handleRows(backups.newReader(part)) })
		}
		return group.Wait()
	}
	if err := readParts(r.restoreRows); err != nil || len(manifest.Leases) == 0 {
		return err
	}
	if err := r.output.waitForBatches(); err != nil {
		return err
	}
	leases := newLeaseRestorer(r, manifest)
	if err := cmp.Or(readParts(leases.startRows), leases.finishRows()); err != nil || r.namespaceKeys == nil {
		return err
	}
	return leases.grantKeylessLeases()
}

// restoreRows passes those of rows that have no lease to r.output, with the principal IDs of the target cluster.
func (r *rowRestorer) restoreRows(rows *chainReader) error {
	var run []byte
	for rows.readRow() {
		if rows.row.Lease != 0 || r.omitNamespaceRow(rows.row) || !r.prepareRow(rows.row) {
			continue
		}
		if cap(run) < runBytes {
			run = append(make([]byte, 0, runBytes+targetBatchBytes), run...)
		}
		rows.row.Principal = r.principals.writerIDs[rows.row.Principal]
		if cutlinev1.IsReservedKey(rows.row.Key) {
			if err := r.restoreReservedRow(rows.row); err != nil {
				return err
			}
			continue
		}
		run = cutlinev1.AppendRestoredRow(run, rows.row)
		if len(run) < runBytes {
			continue
		}
		completeGroups, lastGroup := r.output.groups.splitLastGroup(run, rows.row.Key)
		if err := r.output.writeRun(completeGroups); err != nil {
			return err
		}
		run = lastGroup
	}
	if rows.err != nil {
		return rows.err
	}
	return r.output.writeRun(run)
}

// restoreReservedRow writes row in a batch of its own, because the cluster may refuse its key.
func (r *rowRestorer) restoreReservedRow(row *cutlinev1.Row) error {
	if r.output.rowsPerSecond > 0 {
		r.output.waitForRate(1)
	}
	r.output.mutex.Lock()
	r.output.hasEffect = true
	r.output.mutex.Unlock()
	retrier := overloadRetrier{timeout: r.output.store.GetTimeout()}
	var result client.RowBatchResult
	err := retrier.runRequest(r.output.ctx, func() (err error) {
		result, err = r.output.store.WriteRowBatch(r.output.ctx, cutlinev1.AppendRestoredRow(nil, row), r.output.options...)
		return err
	})
	if err == nil {
		r.output.finishedCount.Add(1)
		r.output.skippedCount.Add(int64(1 - result.StoredCount))
	} else if r.omitReservedRow(row, err) {
		return nil
	}
	return err
}

// omitReservedRow counts row as omitted if err, the result of its write, refuses its reserved key.
func (r *rowRestorer) omitReservedRow(row *cutlinev1.Row, err error) (isOmitted bool) {
	if !cutlinev1.IsReservedKey(row.Key) || !errors.Is(err, client.ErrInvalid) {
		return false
	}
	r.omitRow(row, "keys under "+cutlinev1.LeaseKeyPrefix+" were omitted, because leases have their IDs, or not all nodes are upgraded")
	return true
}

// prepareRow makes row acceptable to the cluster, or counts it and reports false.
func (r *rowRestorer) prepareRow(row *cutlinev1.Row) (isWritten bool) {
	if cutlinev1.IsNamespaceKey(row.Key) && namespace.IsLeaseKey(row.Key) {
		r.convertNamespaceLease(row)
	}
	switch {
	case r.isExpired(row):
		r.countExpiredRow(row)
		return false
	case row.Version > cutlinev1.MaxRestoredVersion:
		row.Version = cutlinev1.MaxRestoredVersion
		r.deviations.addDeviation("versions were lowered to the limit of 2^62", string(row.Key))
	}
	return true
}

// convertNamespaceLease gives row, a lease of an etcd namespace, the form that the target cluster supports.
func (r *rowRestorer) convertNamespaceLease(row *cutlinev1.Row) {
	lease := namespace.SuspendLease(row.Key, row.Value, row.ExpiresAt, r.snapshotTime)
	if r.suspendsLeases {
		row.Value, row.ExpiresAt = lease.EncodeValue(), 0
	} else if row.ExpiresAt == 0 {
		// The lease was suspended in the source, and a node of release 0.4 would never give it a deadline.
		row.Value, row.ExpiresAt = lease.EncodeResumedValue(), r.estimateClusterTime()+lease.RemainingMicroseconds
	}
}

func (r *rowRestorer) estimateClusterTime() int64 {
	return r.startTime + time.Since(r.startedAt).Microseconds()
}

// isExpired reports whether the deadline of row has passed. Writing such a row would delete an existing key.
func (r *rowRestorer) isExpired(row *cutlinev1.Row) bool {
	return row.ExpiresAt != 0 && row.ExpiresAt <= r.estimateClusterTime()
}

func (r *rowRestorer) countExpiredRow(row *cutlinev1.Row) {
	r.expiredCount.Add(1)
	if namespace.IsLeaseKey(row.Key) {
		r.deviations.addDeviation("leases of etcd namespaces have expired with their keys, because not all nodes are upgraded", string(row.Key))
	}
}

// removeExpiredRows counts the rows of encoded that have expired since prepareRow, and returns the others.
// It does not modify encoded.
func (r *rowRestorer) removeExpiredRows(encoded []byte) []byte {
	var liveRows []byte
	for cursor := (runCursor{rows: cutlinev1.NewRowReader(encoded)}); cursor.readRow(); {
		if r.isExpired(&cursor.rows.Row) {
			r.countExpiredRow(&cursor.rows.Row)
			remainder := cursor.rows.GetRemainder()
			liveRows = append(liveRows, encoded[:len(encoded)-len(remainder)-len(cursor.encodedRow)]...)
			encoded = remainder
		}
	}
	if len(liveRows) == 0 {
		return encoded
	}
	return append(liveRows, encoded...)
}

func (r *rowRestorer) omitRow(row *cutlinev1.Row, description string) {
	r.omittedCount.Add(1)
	r.deviations.addDeviation(description, string(row.Key))
}
