package leases

import (
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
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
	retryAt time.Duration
	// state is the result of the last attempt that has ended.
	state  lease.AnnouncementState
	isBusy bool
}

// announcementKey has the bounds of the recovered leases, and of the cell that learns of their recovery.
type announcementKey struct{ leaseStart, leaseEnd, cellStart, cellEnd string }

// AnnounceRecovery implements replica.ExpiryConfig.AnnounceRecovery.
func (s *Service) AnnounceRecovery(recovery lease.Recovery, ranges []keyspace.Range) lease.AnnouncementState {
	state := lease.AnnouncementComplete
	for _, part := range s.listParts(ranges) {
		cellKeys := s.config.Gateway.FindCellRange(part.Start)
		state = min(state, s.announceToCell(recovery, cellKeys))
		// The routes may have changed since listParts.
		if !cellKeys.Intersect(part).Equal(part) {
			state = lease.AnnouncementPending
		}
	}
	return state
}

func (s *Service) announceToCell(recovery lease.Recovery, cellKeys keyspace.Range) lease.AnnouncementState {
	now := s.config.GetElapsed()
	key := announcementKey{
		leaseStart: string(recovery.Keys.Start), leaseEnd: string(recovery.Keys.End),
		cellStart: string(cellKeys.Start), cellEnd: string(cellKeys.End),
	}
	s.mutex.Lock()
	barrier := s.getBarrier(recovery.Version)
	announcement := barrier.announcements[key]
	isDue := announcement.state != lease.AnnouncementComplete && !announcement.isBusy && now >= announcement.retryAt
	if isDue {
		barrier.announcements[key] = recoveryAnnouncement{state: announcement.state, isBusy: true}
	}
	s.mutex.Unlock()
	if !isDue {
		return announcement.state
	}
	round := &release{service: s, recoveryVersion: barrier.recoveryVersion, deadline: now + releaseTimeout}
	round.done = func(_ int64, err error) {
		finishAnnouncement := func(state lease.AnnouncementState) {
			if err != nil {
				state = min(state, lease.AnnouncementRefused)
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			barrier.announcements[key] = recoveryAnnouncement{retryAt: now + barrierRetryDelay, state: state}
		}
		// A cell that refuses writes, as one with a sole voter does, still has its ends.
		s.endReleasedLeases(recovery, cellKeys, finishAnnouncement)
	}
	round.sendRound([]keyspace.Range{cellKeys}, lease.Arguments{Action: lease.ActionAnnounceRecovery}, round.finishRelease)
	return announcement.state
}

// endReleasedLeases ends the leases of recovery that have lost keys in cellKeys to an end that recovery lacks.
func (s *Service) endReleasedLeases(recovery lease.Recovery, cellKeys keyspace.Range, done func(lease.AnnouncementState)) {
	arguments := lease.Arguments{
		Action: lease.ActionListReleases, End: cellKeys.End, CellKeys: recovery.Keys, EndRevision: recovery.LostAfter,
	}
	read := s.newOperation(cutlinev1.OperationReadLeaseKeys, cellKeys.Start, &arguments, s.config.GetElapsed()+releaseTimeout)
	s.executeOperation(read, func(result *cutlinev1.Result) {
		reader := codec.NewReader(result.Row.GetValue())
		releases, dropped := leasing.ReadReleases(reader)
		if result.Error != nil || reader.Finish() != nil {
			done(lease.AnnouncementRefused)
			return
		}
		search := &droppedEndSearch{service: s, recovery: recovery, cellKeys: cellKeys, dropped: dropped}
		search.fail = func() { done(lease.AnnouncementPending) }
		continueCells := func() { done(lease.AnnouncementComplete) }
		if len(result.NextKey) > 0 {
			search.cellKeys.End = result.NextKey
			continueCells = func() { s.endReleasedLeases(recovery, keyspace.Range{Start: result.NextKey, End: cellKeys.End}, done) }
		}
		ends := make([]lease.Arguments, len(releases))
		for index, released := range releases {
			ends[index] = lease.Arguments{ID: released.ID, Action: lease.ActionRepeatEnd, EndRevision: released.EndRevision}
		}
		s.sendRemovals(ends, func() { search.searchLeases(recovery.Keys, continueCells) }, search.fail)
	})
}

// sendRemovals executes an OperationRemoveLease with each of removals. It then calls next, or fail if one has failed.
func (s *Service) sendRemovals(removals []lease.Arguments, next, fail func()) {
	if len(removals) == 0 {
		next()
		return
	}
	deadline := s.config.GetElapsed() + releaseTimeout
	operations := make([]*cutlinev1.Operation, min(len(removals), endBatchSize))
	for index := range operations {
		operations[index] = s.newOperation(cutlinev1.OperationRemoveLease, lease.BuildKey(removals[index].ID), &removals[index], deadline)
	}
	var hasFailed atomic.Bool
	recordResult := func(_ int, result *cutlinev1.Result) {
		if result.Error != nil {
			hasFailed.Store(true)
		}
	}
	s.executeOperations(operations, recordResult, func() {
		if hasFailed.Load() {
			fail()
		} else {
			s.sendRemovals(removals[len(operations):], next, fail)
		}
	})
}
