package main

import (
	"errors"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// A put stores its call ID times valueFactor, and an increment adds or subtracts its call ID.
const valueFactor = 1_000_000_000

// Version is a row or a change of a KeySpace. All its times are Unix microseconds.
type Version struct {
	Key                                               string
	Value, Revision, CreateRevision, ExpiresAt, Lease int64
	Version                                           uint64
	Deleted, Expired                                  bool
}

// Put is a requested put or increment.
type Put struct {
	Key         string
	TTL, Lease  int64
	KeepsExpiry bool
}

// Read claims that Rows are the rows of Keys at Revision.
type Read struct {
	Keys     client.Range
	Revision int64
	Rows     []Version
	// IsCurrent is set for a linearizable read.
	IsCurrent bool
}

// Call is one request of a KeySpace, with its response.
type Call struct {
	ID                             int64
	Kind, Node, Error              string
	CallTime, ReturnTime, Revision int64
	Outcome                        Outcome
	Puts                           []Put
	Deletes                        []client.Range
	// Count is the number of deleted or stored rows.
	Count      int64
	Reads      []Read
	ListedKeys client.Range
	Bounds     ReadBounds
	Page       *Page
	RowCount   *RowCount
	Diff       *Diff
	// Lease and TTL belong to a grant, a renewal, a revocation or a read of a lease.
	Lease, TTL int64
	Fence      client.FencingToken
	LockKey    string
	// Header is the header revision of a linearizable etcd call.
	Header int64
	IsEtcd bool
	// ReadsAllAccounts is set if the rows of Reads must have the sum 0.
	ReadsAllAccounts bool
}

// Event is a change as a Subscription received it.
type Event struct {
	Version, Previous Version
	ReceiveTime       int64
	// ClosedRevision is the highest revision that earlier updates had announced.
	ClosedRevision int64
	UpdateIndex    int
}

// Subscription is one watch, with all its resumptions.
type Subscription struct {
	Name                           string
	Keys                           client.Range
	IsEtcd, IsOrdered, HasPrevious bool
	// FirstUpdateTime is set for a watch without a start.
	FromRevision, ClosedRevision, FirstUpdateTime int64
	// CompactedAt is the time at which an etcd watch ended as compacted, or 0.
	CompactedAt int64
	Events      []Event
}

// CallHistory is the record of one KeySpace. Log is its change feed.
type CallHistory struct {
	Calls         []*Call
	Subscriptions []*Subscription
	Log           []Version
	// LogCuts has the cut of each element of Log, if that comes from a change feed.
	LogCuts       []uint64
	FinalRevision int64
}

func parseNumber(value []byte) int64 {
	number, _ := strconv.ParseInt(string(value), 10, 64)
	return number
}

func (c *Call) formatValue() []byte { return strconv.AppendInt(nil, c.ID*valueFactor, 10) }

func getKeyRange(key string) client.Range { return client.Between(key, key+"\x00") }

func convertClientRow(row client.Row) Version {
	return Version{
		Key:            row.Key,
		Value:          parseNumber(row.Value),
		Revision:       row.Revision,
		CreateRevision: row.CreateRevision,
		ExpiresAt:      row.ExpiresAt,
		Lease:          int64(row.Lease),
		Version:        row.Version,
	}
}

func convertClientChange(change client.Change) Version {
	if change.Deleted {
		return Version{Key: change.Key, Revision: change.Revision, Deleted: true, Expired: change.Expired}
	}
	return convertClientRow(change.Row)
}

func convertAPIRows(rows ...*cutlinev1.Row) (versions []Version) {
	for _, row := range rows {
		versions = append(
			versions,
			Version{
				Key:            string(row.Key),
				Value:          parseNumber(row.Value),
				Revision:       row.Revision,
				CreateRevision: row.CreateRevision,
				ExpiresAt:      row.ExpiresAt,
				Lease:          row.Lease,
				Version:        row.Version,
			},
		)
	}
	return versions
}

func convertEtcdRows(rows ...*mvccpb.KeyValue) (versions []Version) {
	for _, row := range rows {
		if row != nil {
			versions = append(
				versions,
				Version{
					Key:            string(row.Key),
					Value:          parseNumber(row.Value),
					Revision:       row.ModRevision,
					CreateRevision: row.CreateRevision,
					Lease:          row.Lease,
					Version:        uint64(row.Version),
				},
			)
		}
	}
	return versions
}

func classifyError(err error) Outcome {
	var clientError *client.Error
	if detail := cutlinev1.FindError(err); detail != nil && !errors.As(err, &clientError) {
		err = client.ConvertError(detail)
	}
	switch converted := rpctypes.Error(err); {
	case err == nil:
		return outcomeSucceeded
	case errors.Is(err, client.ErrConditionFailed):
		return outcomeConditionFailed
	case errors.Is(err, client.ErrNotFound),
		errors.Is(converted, rpctypes.ErrLeaseNotFound),
		errors.Is(converted, rpctypes.ErrKeyNotFound):
		return outcomeNotFound
	case errors.Is(err, client.ErrPermissionDenied):
		return outcomeDenied
	case errors.Is(err, client.ErrRefused), isEtcdRefusal(err):
		return outcomeRefused
	case errors.Is(err, client.ErrInvalid):
		return "invalid"
	case errors.Is(err, client.ErrExpired), errors.Is(converted, rpctypes.ErrCompacted):
		return "expired"
	}
	return outcomeUnknown
}

func convertClientRows(rows []client.Row) (versions []Version) {
	for _, row := range rows {
		versions = append(versions, convertClientRow(row))
	}
	return versions
}
