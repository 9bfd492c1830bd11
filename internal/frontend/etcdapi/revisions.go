package etcdapi

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// etcd has one revision counter, so a header revision is at or above that of every write that was
// acknowledged before the call, and below that of every write that starts after it. Three rules
// give cells with separate revisions the same order (journal/etcd-header-revisions.md):
//
//  1. A call starts by taking the current revision from the clock that may be furthest ahead.
//  2. A write is assigned a revision above that one. A read first advances its cells to it.
//  3. No revision is returned before the clock that may be furthest behind has passed it.

const (
	// A call waits up to validClockTimeout for a starting node to validate its clock.
	validClockTimeout      = 3 * time.Second
	validClockPollInterval = 10 * time.Millisecond
	// maxCommitWait exceeds the lead of any revision over the slowest correct clock.
	maxCommitWait          = 3 * time.Second
	commitWaitPollInterval = 100 * time.Millisecond
	// maxMemberRevisionWait is below the round trip between two regions.
	maxMemberRevisionWait = 50 * time.Millisecond
)

// sleepFor returns after duration, or with an error once ctx ends.
func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// awaitTimeBounds waits until the clock of the node is valid and, unless allowsPartial, all clocks are measured.
func (s *Service) awaitTimeBounds(ctx context.Context, allowsPartial bool) (gateway.TimeBounds, error) {
	for range validClockTimeout / validClockPollInterval {
		bounds, err := s.backend.GetTimeBounds()
		if err != nil {
			return bounds, convertError(err)
		}
		if bounds.Latest != 0 && (allowsPartial || !bounds.IsPartial) {
			return bounds, nil
		}
		if err := sleepFor(ctx, validClockPollInterval); err != nil {
			return bounds, err
		}
	}
	return gateway.TimeBounds{}, rpctypes.ErrGRPCNoLeader
}

// getCurrentRevision returns a revision at or above that of every acknowledged write.
func (s *Service) getCurrentRevision(ctx context.Context) (int64, error) {
	current, lead, err := s.selectCurrentRevision(ctx)
	// A gateway refuses an operation until some clock has certainly reached its after_revision, and retries with a backoff.
	if err == nil && lead > 0 {
		err = sleepFor(ctx, lead)
	}
	return current, err
}

// selectCurrentRevision is getCurrentRevision, but returns the time until some clock has certainly reached the revision.
func (s *Service) selectCurrentRevision(ctx context.Context) (revision int64, lead time.Duration, _ error) {
	bounds, err := s.awaitTimeBounds(ctx, false)
	if err != nil {
		return 0, 0, err
	}
	if width := bounds.GetWidth(); width > maxCommitWait {
		return 0, 0, status.Errorf(codes.FailedPrecondition,
			"cutline: the clocks of the nodes differ by %v, and revisions can be ordered only up to %v", width, maxCommitWait)
	}
	// A commit takes more than a microsecond.
	return max(bounds.Latest-1, s.highestRevision.Load()), bounds.UnprovenLead, nil
}

// awaitStreamRevision returns the header revision for a request of a watch stream that no watch starts from. A stream
// handles its requests in turn, so across regions it does not wait, and the revision may be stale as that of an etcd member.
func (s *Service) awaitStreamRevision(ctx context.Context) (int64, error) {
	current, _, err := s.selectCurrentRevision(ctx)
	if err != nil {
		return 0, err
	}
	member, err := s.describeMember()
	if err != nil {
		return 0, err
	}
	region := member.Directory.GetNode(member.ID).Region
	if slices.ContainsFunc(member.Directory.Nodes, func(node directory.Node) bool { return !node.Retired && node.Region != region }) {
		return s.awaitMemberRevision(ctx)
	}
	return current, s.waitUntilPassed(ctx, current)
}

// awaitMemberRevision returns the header revision of a call that etcd answers with the possibly stale revision of one
// member. It waits for no faulty or distant clock, which would delay the renewals of healthy holders.
func (s *Service) awaitMemberRevision(ctx context.Context) (int64, error) {
	bounds, err := s.awaitTimeBounds(ctx, true)
	if err != nil {
		return 0, err
	}
	if bounds.GetWidth() > maxMemberRevisionWait {
		return max(bounds.Earliest-1, s.highestRevision.Load()), nil
	}
	revision := max(bounds.Latest-1, s.highestRevision.Load())
	return revision, s.waitUntilPassed(ctx, revision)
}

// waitUntilPassed returns once the clocks of all nodes are above revision. Without this commit
// wait, a later write to another cell could be assigned a revision at or below a returned header,
// and a watch from that header would miss it.
func (s *Service) waitUntilPassed(ctx context.Context, revision int64) error {
	for {
		highest := s.highestRevision.Load()
		if revision <= highest {
			return nil
		}
		bounds, err := s.backend.GetTimeBounds()
		if err != nil || bounds.Earliest == 0 {
			return rpctypes.ErrGRPCNoLeader
		}
		switch remaining := revision + 1 - bounds.Earliest; {
		case remaining <= 0:
			s.highestRevision.CompareAndSwap(highest, revision)
		case remaining > maxCommitWait.Microseconds() && !bounds.IsPartial:
			return status.Errorf(codes.FailedPrecondition,
				"cutline: revision %d is more than %v ahead of cluster time %d; check the clocks of the nodes",
				revision, maxCommitWait, bounds.Earliest)
		default:
			// The correction of a clock can end the wait early.
			if err := sleepFor(ctx, min(time.Duration(remaining)*time.Microsecond, commitWaitPollInterval)); err != nil {
				return err
			}
		}
	}
}

// awaitHeaderRevision returns the header revision of a call that reads no current row. It first
// waits until requested, a revision from the client or 0, has passed: a read at a future revision
// would advance its cells beyond the revisions that the other cells assign.
func (s *Service) awaitHeaderRevision(ctx context.Context, requested int64) (int64, error) {
	current, err := s.getCurrentRevision(ctx)
	if err != nil {
		return 0, err
	}
	if requested > current+gateway.MaxAsOfLead {
		return 0, rpctypes.ErrGRPCFutureRev
	}
	current = max(current, requested)
	return current, s.waitUntilPassed(ctx, current)
}

// executeWrite runs operation at a revision above the current one. Its error is not yet converted.
func (s *Service) executeWrite(ctx context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	if err := s.checkLeader(ctx, operation.Key); err != nil {
		return nil, err
	}
	current, err := s.getCurrentRevision(ctx)
	if err != nil {
		return nil, err
	}
	operation.AfterRevision = current
	result, err := s.backend.Execute(ctx, operation)
	if err != nil {
		return nil, err
	}
	if s.waitUntilPassed(ctx, result.Revision) != nil {
		// The write has taken effect, so the error must not be one that denies an effect.
		return nil, rpctypes.ErrGRPCTimeout
	}
	return result, nil
}

// executeRead runs operation, which reads keys in one cell, at or above the current revision. Its
// error is not yet converted.
func (s *Service) executeRead(
	ctx context.Context, operation *cutlinev1.Operation, keys keyspace.Range,
) (*cutlinev1.Result, error) {
	if err := s.backend.CheckRead(ctx, keys); err != nil {
		return nil, err
	}
	current, err := s.getCurrentRevision(ctx)
	if err != nil {
		return nil, err
	}
	sharingKey := s.backend.FindCellRange(operation.Key).Start
	for {
		if err := s.advancer.advanceCell(ctx, sharingKey, operation.Key, current); err != nil {
			return nil, err
		}
		result, err := s.backend.Execute(ctx, operation)
		if err != nil {
			return nil, err
		}
		if result.Revision >= current {
			return result, s.waitUntilPassed(ctx, result.Revision)
		}
		// The cell has split, and the shared advance went to the part that does not own this key.
		sharingKey = operation.Key
	}
}

// executeSerializableRead runs operation at the revision of its cell, which may be below that of an
// acknowledged write to another cell. It still needs the commit wait, because a watch may start from its header.
// Its error is not yet converted.
func (s *Service) executeSerializableRead(
	ctx context.Context, operation *cutlinev1.Operation,
) (*cutlinev1.Result, error) {
	result, err := s.backend.Execute(ctx, operation)
	if err != nil {
		return nil, err
	}
	return result, s.waitUntilPassed(ctx, result.Revision)
}
