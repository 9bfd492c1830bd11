package apimodel

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

// DefineLease describes the lease whose record is row, as of position.
func DefineLease(row *cutlinev1.Row, position int64) *cutlinev1.LeaseDefinition {
	stored := lease.Decode(row.Value)
	ttl := time.Duration(stored.TTL) * time.Microsecond
	// A lease that is due in the snapshot may still have been renewed. The result is rounded up.
	remaining := time.Duration(row.ExpiresAt-position)*time.Microsecond + time.Millisecond - 1
	remaining = max(min(remaining, ttl), cutlinev1.MinLeaseTTL)
	return &cutlinev1.LeaseDefinition{
		Id: row.Lease, TtlMs: uint64(ttl.Milliseconds()), Owner: stored.Owner, RemainingMs: uint64(remaining.Milliseconds()),
	}
}

// ReplaceLeaseRecords returns rows, which are as of position, with the definition of each live lease in place of its
// record, and without the ended ones.
func ReplaceLeaseRecords(rows []*cutlinev1.Row, position int64) []*cutlinev1.Row {
	isRecord := func(row *cutlinev1.Row) bool { return lease.IsRecordKey(row.Key, row.Lease) }
	if !slices.ContainsFunc(rows, isRecord) {
		return rows
	}
	// The elements of rows belong to a reusable buffer.
	replaced := make([]*cutlinev1.Row, 0, len(rows))
	for _, row := range rows {
		if !isRecord(row) {
			replaced = append(replaced, row)
		} else if lease.Decode(row.Value).EndRevision == 0 {
			encoded, _ := DefineLease(row, position).MarshalVT() // It has no failing path.
			replaced = append(replaced, &cutlinev1.Row{Key: row.Key, Value: encoded, Lease: row.Lease, Revision: row.Revision})
		}
	}
	return replaced
}
