package leases

import (
	"cmp"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// convertLease returns nil unless caller may see the lease in row, which its cell has read at revision.
func (s *Service) convertLease(caller Caller, row *cutlinev1.Row, revision int64) *cutlinev1.Lease {
	stored := lease.Decode(row.Value)
	if !s.isOwner(caller, stored.Owner) && !caller.IsAdministrator {
		return nil
	}
	// A new leader serves reads before its first entry shows the outage to the cell.
	now := s.config.Gateway.GetClusterTime()
	expiresAt := row.ExpiresAt + cell.MeasureOutage(revision, now)
	remaining := min(max(expiresAt-cmp.Or(now, revision), 0), stored.TTL)
	return &cutlinev1.Lease{
		Id:          row.Lease,
		TtlMs:       uint64(stored.TTL / microsecondsPerMillisecond),
		ExpiresAt:   expiresAt,
		RemainingMs: uint64(remaining / microsecondsPerMillisecond),
		Restored:    stored.IsRestored,
	}
}

func (s *Service) readLeases(keys keyspace.Range, includesEnded bool, deadline time.Duration, done func(*cutlinev1.Result)) {
	arguments := lease.Arguments{End: keys.End, IsExpired: includesEnded}
	s.executeOperation(s.newOperation(cutlinev1.OperationReadLeases, keys.Start, &arguments, deadline), done)
}

// CheckForLeases calls done with false only if no live lease has a key with prefix.
func (s *Service) CheckForLeases(prefix []byte, timeout time.Duration, done func(mayHaveLeases bool)) {
	s.readLeases(keyspace.NewPrefixRange(prefix), false, s.config.GetElapsed()+timeout, func(result *cutlinev1.Result) {
		done(result.Error != nil || len(result.Rows) > 0 || len(result.NextKey) > 0)
	})
}

// VisitLeaseKeys reads a lease. Unless visitKey is nil, it also passes each key of the lease to it in
// ascending order, until that fails.
func (s *Service) VisitLeaseKeys(
	caller Caller, id int64, timeout time.Duration, visitKey func([]byte) *cutlinev1.Error,
	done func(*cutlinev1.Lease, error),
) {
	deadline := s.config.GetElapsed() + timeout
	s.readLeases(keyspace.NewKeyRange(lease.BuildKey(id)), false, deadline, func(result *cutlinev1.Result) {
		if result.Error == nil && len(result.Rows) == 0 {
			result.Error = cutlinev1.NewLeaseNotFoundError(id)
		}
		if result.Error != nil {
			done(nil, result.Error)
			return
		}
		found := s.convertLease(caller, result.Rows[0], result.Revision)
		switch {
		case found == nil:
			done(nil, cutlinev1.NewForeignLeaseError(id))
		case visitKey == nil:
			done(found, nil)
		default:
			stored := lease.Decode(result.Rows[0].Value)
			ranges := stored.ListRanges()
			if caller.SkipsRange != nil {
				ranges = slices.DeleteFunc(ranges, caller.SkipsRange)
			}
			s.visitRanges(lease.Arguments{ID: id}, s.listParts(ranges), deadline, visitKey, func(err error) { done(found, err) })
		}
	})
}

func (s *Service) visitRanges(
	arguments lease.Arguments, ranges []keyspace.Range, deadline time.Duration, visitKey func([]byte) *cutlinev1.Error, done func(error),
) {
	if len(ranges) == 0 {
		done(nil)
		return
	}
	arguments.End = ranges[0].End
	operation := s.newOperation(cutlinev1.OperationReadLeaseKeys, ranges[0].Start, &arguments, deadline)
	s.executeOperation(operation, func(result *cutlinev1.Result) {
		failure := result.Error
		for index := 0; index < len(result.Rows) && failure == nil; index++ {
			failure = visitKey(result.Rows[index].Key)
		}
		if failure != nil {
			done(failure)
			return
		}
		ranges[0].Start = result.NextKey
		if len(result.NextKey) == 0 {
			ranges = ranges[1:]
		}
		s.visitRanges(arguments, ranges, deadline, visitKey, done)
	})
}

// GetLease implements the call of that name.
func (s *Service) GetLease(
	caller Caller, request *cutlinev1.GetLeaseRequest, timeout time.Duration, done func(*cutlinev1.Lease, error),
) {
	const keyOverheadBytes = 3
	var keys [][]byte
	var byteCount int
	addKey := func(key []byte) *cutlinev1.Error {
		keys = append(keys, key)
		byteCount += keyOverheadBytes + len(key)
		if byteCount > cutlinev1.MaxLeaseKeyBytes {
			return newInvalidError("the keys of the lease exceed the limit of %d bytes", cutlinev1.MaxLeaseKeyBytes)
		}
		return nil
	}
	if !request.WithKeys {
		addKey = nil
	}
	s.VisitLeaseKeys(caller, request.Id, timeout, addKey, func(found *cutlinev1.Lease, err error) {
		if err == nil {
			found.Keys = keys
		}
		done(found, err)
	})
}

// ListLeases implements the call of that name. A page token is the key at which to continue.
func (s *Service) ListLeases(
	caller Caller, request *cutlinev1.ListLeasesRequest, timeout time.Duration,
	done func(*cutlinev1.ListLeasesResponse, error),
) {
	if len(request.PageToken) > 0 && !lease.Keys.Contains(request.PageToken) {
		done(nil, newInvalidError("page_token %.100q is not one of ListLeases", request.PageToken))
		return
	}
	keys := lease.Keys.Intersect(keyspace.Range{Start: request.PageToken})
	s.readLeases(keys, false, s.config.GetElapsed()+timeout, func(result *cutlinev1.Result) {
		if result.Error != nil {
			done(nil, result.Error)
			return
		}
		response := &cutlinev1.ListLeasesResponse{NextPageToken: result.NextKey}
		for _, row := range result.Rows {
			if visible := s.convertLease(caller, row, result.Revision); visible != nil {
				response.Leases = append(response.Leases, visible)
			}
		}
		done(response, nil)
	})
}
