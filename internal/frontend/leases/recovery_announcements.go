package leases

import (
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/codec"
)

// endBatchSize is the number of lost ends that one announcement repeats concurrently.
const endBatchSize = 256

// recoveryAnnouncement tells one cell of a recovery, and then ends the recovered leases whose keys that cell has
// deleted. Unlike a round of the barrier, it waits for no other cell.
type recoveryAnnouncement struct {
	// retryAt is an elapsed time.
	retryAt            time.Duration
	isBusy, isComplete bool
	// searches follow its completion. They delay no renewal, because no stored range names their cell.
	searches []*attachmentSearch
}

// announcementKey has the bounds of the recovered leases, and of the cell that learns of their recovery.
type announcementKey struct{ leaseStart, leaseEnd, cellStart, cellEnd string }

// AnnounceRecovery implements replica.ExpiryConfig.AnnounceRecovery.
func (s *Service) AnnounceRecovery(recovery lease.Recovery, ranges []keyspace.Range) (isComplete bool) {
	isComplete = true
	includesLostRanges := len(ranges) == 1 && ranges[0].Equal(keyspace.Range{})
	for _, part := range s.listParts(ranges) {
		cellKeys := s.config.Gateway.FindCellRange(part.Start)
		announcement := s.announceToCell(recovery, cellKeys)
		isAnnounced := announcement.isComplete && (len(announcement.searches) == 0 || !includesLostRanges)
		// The routes may have changed since listParts.
		isComplete = isAnnounced && cellKeys.Intersect(part).Equal(part) && isComplete
	}
	return isComplete
}

// announceToCell continues an announcement, and returns its state from before that.
func (s *Service) announceToCell(recovery lease.Recovery, cellKeys keyspace.Range) recoveryAnnouncement {
	now := s.config.GetElapsed()
	key := announcementKey{
		leaseStart: string(recovery.Keys.Start), leaseEnd: string(recovery.Keys.End),
		cellStart: string(cellKeys.Start), cellEnd: string(cellKeys.End),
	}
	s.mutex.Lock()
	barrier := s.getBarrier(recovery.Version)
	announcement := barrier.announcements[key]
	isDue := (!announcement.isComplete || len(announcement.searches) > 0) && !announcement.isBusy && now >= announcement.retryAt
	if isDue {
		barrier.announcements[key] = recoveryAnnouncement{isBusy: true, isComplete: announcement.isComplete, searches: announcement.searches}
	}
	s.mutex.Unlock()
	if !isDue {
		return announcement
	}
	finishAnnouncement := func(isComplete bool, searches []*attachmentSearch) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		barrier.announcements[key] = recoveryAnnouncement{retryAt: now + barrierRetryDelay, isComplete: isComplete, searches: searches}
	}
	if searches := announcement.searches; len(searches) > 0 {
		searches[0].continueSearch(func(hasSucceeded bool) {
			if hasSucceeded {
				searches = searches[1:]
			}
			finishAnnouncement(true, searches)
		})
		return announcement
	}
	round := &release{service: s, recoveryVersion: barrier.recoveryVersion, deadline: now + releaseTimeout}
	round.done = func(_ int64, err error) {
		if err != nil || s.config.GetDirectory().FeatureLevel < directory.FeatureLevelCorrectedApply {
			finishAnnouncement(err == nil, nil)
		} else {
			s.endReleasedLeases(recovery, cellKeys, nil, finishAnnouncement)
		}
	}
	round.sendRound([]keyspace.Range{cellKeys}, lease.Arguments{Action: lease.ActionAnnounceRecovery}, round.finishRelease)
	return announcement
}

// endReleasedLeases ends the leases of recovery that have lost keys in cellKeys to an end that recovery lacks. It extends
// searches by those that the leases without a stored range there need.
func (s *Service) endReleasedLeases(
	recovery lease.Recovery, cellKeys keyspace.Range, searches []*attachmentSearch, done func(hasSucceeded bool, _ []*attachmentSearch),
) {
	arguments := lease.Arguments{
		Action: lease.ActionListReleases, End: cellKeys.End, CellKeys: recovery.Keys, EndRevision: recovery.LostAfter,
	}
	read := s.newOperation(cutlinev1.OperationReadLeaseKeys, cellKeys.Start, &arguments, s.config.GetElapsed()+releaseTimeout)
	s.executeOperation(read, func(result *cutlinev1.Result) {
		reader := codec.NewReader(result.Row.GetValue())
		releases, dropped := leasing.ReadReleases(reader)
		if result.Error != nil || reader.Finish() != nil {
			done(false, nil)
			return
		}
		search := &droppedEndSearch{service: s, recovery: recovery, cellKeys: cellKeys, dropped: dropped, unattached: map[int64]suspectedEnd{}}
		if len(result.NextKey) > 0 {
			search.cellKeys.End = result.NextKey
		}
		search.done = func(hasSucceeded bool) {
			if len(search.unattached) > 0 {
				searches = append(searches, newAttachmentSearch(search, result.Revision))
			}
			switch {
			case !hasSucceeded:
				done(false, nil)
			case len(result.NextKey) > 0:
				s.endReleasedLeases(recovery, keyspace.Range{Start: result.NextKey, End: cellKeys.End}, searches, done)
			default:
				done(true, searches)
			}
		}
		s.repeatEnds(releases, func(hasSucceeded bool) {
			if hasSucceeded {
				search.searchLeases(recovery.Keys)
			} else {
				done(false, nil)
			}
		})
	})
}

func (s *Service) repeatEnds(releases leasing.ReleasedLeases, done func(hasSucceeded bool)) {
	if len(releases) == 0 {
		done(true)
		return
	}
	deadline := s.config.GetElapsed() + releaseTimeout
	operations := make([]*cutlinev1.Operation, min(len(releases), endBatchSize))
	for index, released := range releases[:len(operations)] {
		arguments := lease.Arguments{ID: released.ID, Action: lease.ActionRepeatEnd, EndRevision: released.EndRevision}
		operations[index] = s.newOperation(cutlinev1.OperationRemoveLease, lease.BuildKey(released.ID), &arguments, deadline)
	}
	var hasFailed atomic.Bool
	recordResult := func(_ int, result *cutlinev1.Result) {
		if result.Error != nil {
			hasFailed.Store(true)
		}
	}
	s.executeOperations(operations, recordResult, func() {
		if hasFailed.Load() {
			done(false)
		} else {
			s.repeatEnds(releases[len(operations):], done)
		}
	})
}
