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
}

// announcementKey has the bounds of the recovered leases, and of the cell that learns of their recovery.
type announcementKey struct{ leaseStart, leaseEnd, cellStart, cellEnd string }

// AnnounceRecovery implements replica.ExpiryConfig.AnnounceRecovery.
func (s *Service) AnnounceRecovery(recovery lease.Recovery, ranges []keyspace.Range) (isComplete bool) {
	isComplete = true
	for _, part := range s.listParts(ranges) {
		cellKeys := s.config.Gateway.FindCellRange(part.Start)
		// The routes may have changed since listParts.
		isComplete = s.announceToCell(recovery, cellKeys) && cellKeys.Intersect(part).Equal(part) && isComplete
	}
	return isComplete
}

func (s *Service) announceToCell(recovery lease.Recovery, cellKeys keyspace.Range) (isComplete bool) {
	now := s.config.GetElapsed()
	key := announcementKey{
		leaseStart: string(recovery.Keys.Start), leaseEnd: string(recovery.Keys.End),
		cellStart: string(cellKeys.Start), cellEnd: string(cellKeys.End),
	}
	s.mutex.Lock()
	barrier := s.getBarrier(recovery.Version)
	announcement := barrier.announcements[key]
	isDue := !announcement.isComplete && !announcement.isBusy && now >= announcement.retryAt
	if isDue {
		barrier.announcements[key] = recoveryAnnouncement{isBusy: true}
	}
	s.mutex.Unlock()
	if !isDue {
		return announcement.isComplete
	}
	finishAnnouncement := func(hasSucceeded bool) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		barrier.announcements[key] = recoveryAnnouncement{retryAt: now + barrierRetryDelay, isComplete: hasSucceeded}
	}
	round := &release{service: s, recoveryVersion: barrier.recoveryVersion, deadline: now + releaseTimeout}
	round.done = func(_ int64, err error) {
		if err != nil || s.config.GetDirectory().FeatureLevel < directory.FeatureLevelCorrectedApply {
			finishAnnouncement(err == nil)
		} else {
			s.endReleasedLeases(recovery, cellKeys, finishAnnouncement)
		}
	}
	round.sendRound([]keyspace.Range{cellKeys}, lease.Arguments{Action: lease.ActionAnnounceRecovery}, round.finishRelease)
	return false
}

// endReleasedLeases ends the leases of recovery that have lost keys in cellKeys to an end that recovery lacks.
func (s *Service) endReleasedLeases(recovery lease.Recovery, cellKeys keyspace.Range, done func(hasSucceeded bool)) {
	arguments := lease.Arguments{
		Action: lease.ActionListReleases, End: cellKeys.End, CellKeys: recovery.Keys, EndRevision: recovery.LostAfter,
	}
	read := s.newOperation(cutlinev1.OperationReadLeaseKeys, cellKeys.Start, &arguments, s.config.GetElapsed()+releaseTimeout)
	s.executeOperation(read, func(result *cutlinev1.Result) {
		reader := codec.NewReader(result.Row.GetValue())
		releases := leasing.ReadReleasedLeases(reader)
		if result.Error != nil || reader.Finish() != nil {
			done(false)
			return
		}
		s.repeatEnds(releases, func(hasSucceeded bool) {
			if hasSucceeded && len(result.NextKey) > 0 {
				s.endReleasedLeases(recovery, keyspace.Range{Start: result.NextKey, End: cellKeys.End}, done)
			} else {
				done(hasSucceeded)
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
