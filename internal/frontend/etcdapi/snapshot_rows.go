package etcdapi

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

// continueFromSnapshot is continueRequest for a page that the cell no longer has in memory: one of leases, of a purged
// revision or with discarded values. It evaluates request on the native history of the namespace, as of the first response of the call.
func (c *call) continueFromSnapshot(request *namespace.Request) (*namespace.Response, error) {
	c.service.backend.WaitForLimit(c.ctx)
	rows := &snapshotRows{call: c, cellRevision: c.firstCellRevision}
	encoded, _ := namespace.Read(rows, c.target.Prefix, request.BuildOperation(&c.target).Value)
	if rows.failure != nil {
		return nil, convertError(rows.failure)
	}
	c.service.backend.ChargeBytes(c.ctx, len(encoded))
	response, err := namespace.DecodeResponse(&cutlinev1.Result{Row: &cutlinev1.Row{Value: encoded}})
	switch {
	case err != nil:
		return nil, err
	case response.Status != namespace.StatusOK || response.Revision != c.firstRevision && response.Revision != c.pendingRevision:
		// A recovery has lost that state, or another write has followed the last step of this one.
		return nil, rpctypes.ErrGRPCNoLeader
	}
	return response, c.checkAccess(readLevel)
}

// snapshotRows implements namespace.Rows as of one revision of the cell. After a failure, it has no rows.
type snapshotRows struct {
	call         *call
	cellRevision int64
	failure      error
	// cached holds all rows of cachedKeys, unless it is nil. A page of a range finds its values in ascending order.
	cached     []*cutlinev1.Row
	cachedKeys keyspace.Range
	// earlier serves FindEarlierRow, or is nil.
	earlier *snapshotRows
}

// FindEarlierRow implements namespace.HistoricalRows.
func (s *snapshotRows) FindEarlierRow(key []byte, cellRevision int64, found *record.Record) bool {
	if s.earlier == nil || s.earlier.cellRevision != cellRevision {
		s.earlier = &snapshotRows{call: s.call, cellRevision: cellRevision, failure: s.failure}
	}
	exists := s.earlier.FindRow(key, found)
	s.failure = cmp.Or(s.failure, s.earlier.failure)
	return exists
}

func (s *snapshotRows) readPage(keys keyspace.Range) (rows []*cutlinev1.Row, nextKey []byte) {
	if s.failure == nil {
		rows, nextKey, s.failure = s.call.service.backend.ReadSnapshot(s.call.ctx, keys, s.cellRevision)
	}
	return rows, nextKey
}

func convertRow(row *cutlinev1.Row) record.Record {
	return record.Record{Key: row.Key, Value: row.Value, Revision: row.Revision, Expiry: record.Expiry{ExpiresAt: row.ExpiresAt}}
}

func (s *snapshotRows) FindRow(key []byte, found *record.Record) bool {
	for s.failure == nil && (s.cached == nil || !s.cachedKeys.Contains(key)) {
		s.cachedKeys = keyspace.Range{Start: bytes.Clone(key), End: keyspace.NewPrefixRange(s.call.target.Prefix).End}
		rows, nextKey := s.readPage(s.cachedKeys)
		if s.cached = append([]*cutlinev1.Row{}, rows...); len(nextKey) > 0 {
			s.cachedKeys.End = nextKey
		}
	}
	index, exists := slices.BinarySearchFunc(s.cached, key, func(row *cutlinev1.Row, key []byte) int { return bytes.Compare(row.Key, key) })
	if exists {
		*found = convertRow(s.cached[index])
	}
	return exists
}

func (s *snapshotRows) ScanRows(keys keyspace.Range) iter.Seq[*record.Record] {
	return func(yield func(*record.Record) bool) {
		for remaining := keys; len(remaining.Start) > 0; {
			var rows []*cutlinev1.Row
			rows, remaining.Start = s.readPage(remaining)
			for _, row := range rows {
				if !yield(new(convertRow(row))) {
					return
				}
			}
		}
	}
}

// CountRows exceeds every budget, so that a count reads its rows.
func (*snapshotRows) CountRows(keyspace.Range) int         { return math.MaxInt32 }
func (*snapshotRows) GetDeadline(row *record.Record) int64 { return row.Expiry.ExpiresAt }
func (*snapshotRows) GetLostThrough() int64                { return 0 }
func (*snapshotRows) IsBeforeLoss(int64) bool              { return false }
