package etcdapi

import (
	"context"
	"errors"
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
//  1. A call starts by taking the current revision from a survey of all nodes.
//  2. A write is assigned a revision above that one. A read first advances its cells to it.
//  3. No revision is returned before a survey has shown that all clocks have passed it.

const (
	// A call waits up to validClockTimeout for a starting node to validate its clock.
	validClockTimeout      = 3 * time.Second
	validClockPollInterval = 10 * time.Millisecond
	// maxCommitWait exceeds the lead of any revision over the slowest correct clock.
	maxCommitWait          = 3 * time.Second
	commitWaitPollInterval = 100 * time.Millisecond
	// maxMemberRevisionWait is below the round trip between two regions.
	maxMemberRevisionWait = 50 * time.Millisecond
	// maxStreamRevisionAge is how long the stale headers of watch streams can share one survey.
	maxStreamRevisionAge = time.Second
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

// estimateTimeBounds returns the bounds from pings. Their error is below maxCommitWait, so it lowers a highestRevision
// that is further ahead.
func (s *Service) estimateTimeBounds() (gateway.TimeBounds, error) {
	highest := s.highestRevision.Load()
	bounds, err := s.backend.GetTimeBounds()
	if err == nil && bounds.Latest != 0 && highest > bounds.Latest+maxCommitWait.Microseconds() {
		s.highestRevision.CompareAndSwap(highest, 0)
	}
	return bounds, err
}

// awaitTimeBounds waits until the clock of the node is valid and, unless allowsPartial, all clocks are measured.
func (s *Service) awaitTimeBounds(ctx context.Context, allowsPartial bool) (gateway.TimeBounds, error) {
	for range validClockTimeout / validClockPollInterval {
		bounds, err := s.estimateTimeBounds()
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

// surveyTimeBounds raises highestRevision to the result, or lowers it if no clock has reached it.
// Until all nodes are upgraded, it returns the estimated bounds.
func (s *Service) surveyTimeBounds(ctx context.Context) (gateway.TimeBounds, error) {
	previous := s.highestRevision.Load()
	bounds, err := s.backend.SurveyTimeBounds(ctx)
	if err == nil && bounds.Earliest != 0 && previous > bounds.Latest {
		s.highestRevision.CompareAndSwap(previous, bounds.Earliest-1)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		bounds, err = s.estimateTimeBounds()
	}
	if ctx.Err() != nil {
		return bounds, status.FromContextError(ctx.Err()).Err()
	}
	if err != nil || bounds.Earliest == 0 {
		return bounds, rpctypes.ErrGRPCNoLeader
	}
	for {
		highest := s.highestRevision.Load()
		if highest >= bounds.Earliest-1 || s.highestRevision.CompareAndSwap(highest, bounds.Earliest-1) {
			return bounds, nil
		}
	}
}

// getCurrentRevision returns a revision at or above that of every acknowledged write.
func (s *Service) getCurrentRevision(ctx context.Context) (int64, error) {
	if _, err := s.awaitTimeBounds(ctx, false); err != nil {
		return 0, err
	}
	bounds, err := s.surveyTimeBounds(ctx)
	for err == nil && bounds.IsPartial && bounds.GetWidth() > maxCommitWait {
		if err = sleepFor(ctx, commitWaitPollInterval); err == nil {
			bounds, err = s.surveyTimeBounds(ctx)
		}
	}
	if err != nil {
		return 0, err
	}
	if width := bounds.GetWidth(); width > maxCommitWait {
		return 0, status.Errorf(codes.FailedPrecondition,
			"cutline: the clocks of the nodes differ by %v, and revisions can be ordered only up to %v", width, maxCommitWait)
	}
	// A commit takes more than a microsecond.
	current := max(bounds.Latest-1, s.highestRevision.Load())
	// A gateway refuses an operation until some clock has certainly reached its after_revision, and retries with a backoff.
	if bounds.UnprovenLead > 0 {
		err = sleepFor(ctx, bounds.UnprovenLead)
	}
	return current, err
}

// estimateCurrentRevision is getCurrentRevision for the progress request of a stream, which must not wait for a survey.
// It omits clocks that are too far apart to be waited out.
func (s *Service) estimateCurrentRevision(ctx context.Context) (int64, error) {
	bounds, err := s.awaitTimeBounds(ctx, false)
	if bounds.GetWidth() > maxCommitWait {
		bounds.Latest = bounds.Earliest
	}
	return max(bounds.Latest-1, s.highestRevision.Load()), err
}

// awaitStreamRevision returns the header revision for a request of a watch stream that no watch starts from. A stream
// handles its requests in turn, so across regions they share a survey, and the revision may be stale as that of an etcd member.
func (s *Service) awaitStreamRevision(ctx context.Context) (int64, error) {
	bounds, err := s.awaitTimeBounds(ctx, false)
	if err != nil {
		return 0, err
	}
	member, err := s.describeMember()
	if err != nil {
		return 0, err
	}
	region := member.Directory.GetNode(member.ID).Region
	if !slices.ContainsFunc(member.Directory.Nodes, func(node directory.Node) bool { return !node.Retired && node.Region != region }) {
		return s.awaitHeaderRevision(ctx, 0)
	}
	if bounds.Earliest-s.highestRevision.Load() > maxStreamRevisionAge.Microseconds() {
		_, err = s.surveyTimeBounds(ctx)
	}
	return s.highestRevision.Load(), err
}

// awaitMemberRevision returns the header revision of a call that etcd answers with the possibly stale revision of one
// member. It waits for no survey, and no faulty or distant clock, which would delay the renewals of healthy holders.
func (s *Service) awaitMemberRevision(ctx context.Context) (int64, error) {
	bounds, err := s.awaitTimeBounds(ctx, true)
	if err != nil {
		return 0, err
	}
	if bounds.GetWidth() > maxMemberRevisionWait {
		return max(bounds.Earliest-1, s.highestRevision.Load()), nil
	}
	return max(bounds.Latest-1, s.highestRevision.Load()), sleepFor(ctx, bounds.GetWidth())
}

// waitUntilPassed returns once the clocks of all nodes are above revision. Without this commit
// wait, a later write to another cell could be assigned a revision at or below a returned header,
// and a watch from that header would miss it.
func (s *Service) waitUntilPassed(ctx context.Context, revision int64) error {
	bounds, err := s.estimateTimeBounds()
	if revision <= s.highestRevision.Load() {
		return nil
	}
	if err != nil || bounds.Earliest == 0 {
		return rpctypes.ErrGRPCNoLeader
	}
	// A survey that reads a clock too early would have to be repeated.
	remaining := time.Duration(revision+1-bounds.Earliest)*time.Microsecond - bounds.UnprovenLag
	for {
		if remaining > 0 {
			// The correction of a clock can end the wait early.
			if err := sleepFor(ctx, min(remaining, commitWaitPollInterval)); err != nil {
				return err
			}
		}
		if bounds, err = s.surveyTimeBounds(ctx); err != nil || revision <= s.highestRevision.Load() {
			return err
		}
		if remaining = time.Duration(revision+1-bounds.Earliest) * time.Microsecond; remaining > maxCommitWait && !bounds.IsPartial {
			return status.Errorf(codes.FailedPrecondition,
				"cutline: revision %d is more than %v ahead of cluster time %d; check the clocks of the nodes",
				revision, maxCommitWait, bounds.Earliest)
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
