package leases

import (
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// recoveryAnnouncement tells one cell of a recovery. Unlike a round of the barrier, it waits for no other cell.
type recoveryAnnouncement struct {
	// retryAt is an elapsed time.
	retryAt            time.Duration
	isBusy, isComplete bool
}

// AnnounceRecovery implements replica.ExpiryConfig.AnnounceRecovery.
func (s *Service) AnnounceRecovery(recoveryVersion uint64, ranges []keyspace.Range) (isComplete bool) {
	isComplete = true
	for _, part := range s.listParts(ranges) {
		cellKeys := s.config.Gateway.FindCellRange(part.Start)
		// The routes may have changed since listParts.
		isComplete = s.announceToCell(recoveryVersion, cellKeys) && cellKeys.Intersect(part).Equal(part) && isComplete
	}
	return isComplete
}

func (s *Service) announceToCell(recoveryVersion uint64, cellKeys keyspace.Range) (isComplete bool) {
	now, bounds := s.config.GetElapsed(), [2]string{string(cellKeys.Start), string(cellKeys.End)}
	s.mutex.Lock()
	barrier := s.getBarrier(recoveryVersion)
	announcement := barrier.announcements[bounds]
	isComplete = barrier.isComplete || announcement.isComplete
	isDue := !isComplete && !announcement.isBusy && now >= announcement.retryAt
	if isDue {
		barrier.announcements[bounds] = recoveryAnnouncement{isBusy: true}
	}
	s.mutex.Unlock()
	if !isDue {
		return isComplete
	}
	round := &release{service: s, recoveryVersion: barrier.recoveryVersion, deadline: now + releaseTimeout}
	round.done = func(_ int64, err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		barrier.announcements[bounds] = recoveryAnnouncement{retryAt: now + barrierRetryDelay, isComplete: err == nil}
	}
	round.sendRound([]keyspace.Range{cellKeys}, lease.Arguments{Action: lease.ActionAnnounceRecovery}, round.finishRelease)
	return false
}
