package etcdapi

import (
	"bytes"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// minResumeInterval separates the stall of a feed, which takes seconds, from an error that would repeat at once.
const minResumeInterval = time.Second

// laggingStart is the start that the feed has selected for a watch without a start that includes a silent cell.
type laggingStart struct {
	// token has the creation time of the watch for each cell that has answered, and the latest cut for the others.
	token []byte
	// isHeaderExpired is set once a cell no longer retains the header revision of the created response.
	// The feed then starts from token.
	isHeaderExpired bool
}

// createLaggingWatch restarts all cells of target at the lowest lagging position of its first update, because a client
// resumes from one revision. The next writes of a silent cell are certain to be above only that position.
func (w *watchStream) createLaggingWatch(target *watch, first *cutlinev1.WatchUpdate) error {
	w.session.CancelWatch(target.sessionID)
	delete(w.bySessionID, target.sessionID)
	for _, part := range first.Lagging {
		target.completeRevision = min(target.completeRevision, part.Position)
	}
	target.laggingStart = &laggingStart{token: bytes.Clone(first.ResumeToken)}
	w.laggingWatchCount++
	w.startFeed(target)
	return w.sendResponse(target, target.completeRevision, &pb.WatchResponse{Created: true})
}

// resumeLaggingWatch reports whether failed continues within the stream. The header of a watch with a laggingStart
// expires before the changes since its creation do. Such a watch then continues from its token, which omits only
// earlier writes. A client cannot resume from an expired header, so no stall ends a stream that has such a watch.
func (w *watchStream) resumeLaggingWatch(failed *watch, failure *cutlinev1.Error) bool {
	start := failed.laggingStart
	switch {
	case failed == w.fragmenting || failed == w.creating:
		return false
	case failure.Code == cutlinev1.ErrorCode_ERROR_CODE_EXPIRED && start != nil && !start.isHeaderExpired:
		start.isHeaderExpired = true
	case failure.Code != cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE || time.Since(failed.feedStartedAt) < minResumeInterval ||
		w.laggingWatchCount == 0 || w.service.isIsolated():
		return false
	}
	w.suspendWatch(failed)
	return true
}

// clearLaggingStart follows the first progress or the end of target.
func (w *watchStream) clearLaggingStart(target *watch) {
	if target.laggingStart != nil {
		target.laggingStart = nil
		w.laggingWatchCount--
	}
}

// isIsolated reports whether this node reaches the leader of no cell.
func (s *Service) isIsolated() bool {
	member, err := s.describeMember()
	return err != nil || !slices.ContainsFunc(member.Directory.Cells, func(cell directory.Cell) bool {
		return s.backend.MayReachLeader(cell.Range.Start)
	})
}

// isPartitionedFrom reports whether this node is disconnected from a cell of keys, but not from all cells.
func (s *Service) isPartitionedFrom(keys keyspace.Range) bool {
	member, err := s.describeMember()
	return err == nil && !s.isIsolated() && slices.ContainsFunc(member.Directory.Cells, func(cell directory.Cell) bool {
		return !cell.Range.Intersect(keys).IsEmpty() && !s.backend.MayReachLeader(cell.Range.Start)
	})
}
