package leases

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// A recovery can lose the key of a lock, or the record of the cells to which its holder has sent writes. No release
// then fences that holder. Instead, a barrier of two rounds precedes any change of a lock in a recovered cell.
//
//  1. Each cell of leases learns of the recovery. From then on, only nodes that know it can check a fence, and they
//     refuse an earlier lease with keys in a recovered cell.
//  2. Every cell rejects the lease checks from before the first round.
//
// The first round has no substitute. The second is complete at the latest once all those writes have timed out.

const (
	barrierRetryDelay = 500 * time.Millisecond
	// maxCheckAge exceeds the time from a lease check to the deadline of its write.
	maxCheckAge = cutlinev1.MaxTimeout + 10*time.Second
)

// recoveryBarrier is guarded by Service.mutex.
type recoveryBarrier struct {
	recoveryVersion uint64
	// announcedRevision is 0 until the first round is complete. It is then above every earlier lease check.
	announcedRevision int64
	// announcedAt and retryAt are elapsed times.
	announcedAt, retryAt time.Duration
	isBusy, isComplete   bool
}

// getBarrier returns the barrier of recoveryVersion, or that of a later one. The caller holds s.mutex.
func (s *Service) getBarrier(recoveryVersion uint64) *recoveryBarrier {
	if s.barrier == nil || s.barrier.recoveryVersion < recoveryVersion {
		s.barrier = &recoveryBarrier{recoveryVersion: recoveryVersion}
	}
	return s.barrier
}

// AdvanceBarrier implements replica.ExpiryConfig.AdvanceBarrier.
func (s *Service) AdvanceBarrier(recoveryVersion uint64) (isComplete bool) {
	now := s.config.GetElapsed()
	s.mutex.Lock()
	barrier := s.getBarrier(recoveryVersion)
	announcedRevision := barrier.announcedRevision
	isComplete = barrier.isComplete || barrier.hasTimedOut(now)
	isRoundDue := !isComplete && !barrier.isBusy && now >= barrier.retryAt
	barrier.isBusy = barrier.isBusy || isRoundDue
	s.mutex.Unlock()
	if isRoundDue {
		s.startBarrierRound(barrier, announcedRevision)
	}
	return isComplete
}

func (b *recoveryBarrier) hasTimedOut(now time.Duration) bool {
	return b.announcedRevision != 0 && now >= b.announcedAt+maxCheckAge
}

func (s *Service) startBarrierRound(barrier *recoveryBarrier, announcedRevision int64) {
	keys, action := lease.Keys, lease.ActionAnnounceRecovery
	if announcedRevision != 0 {
		keys, action = keyspace.Range{}, lease.ActionRejectEarlierChecks
	}
	round := &release{
		service: s, recoveryVersion: barrier.recoveryVersion, revision: announcedRevision,
		deadline: s.config.GetElapsed() + releaseTimeout,
		done:     func(revision int64, err error) { s.finishBarrierRound(barrier, revision, err) },
	}
	arguments := lease.Arguments{Action: action, EndRevision: announcedRevision}
	round.sendRound([]keyspace.Range{keys}, arguments, round.finishRelease)
}

func (s *Service) finishBarrierRound(barrier *recoveryBarrier, revision int64, err error) {
	now := s.config.GetElapsed()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	barrier.isBusy = false
	switch {
	case err != nil:
		barrier.retryAt = now + barrierRetryDelay
	case barrier.announcedRevision == 0:
		barrier.announcedRevision, barrier.announcedAt = revision, now
	default:
		barrier.isComplete = true
	}
}

// mayHaveLostLock reports whether a cell with keys of the lease in row was recovered after its first key. row is
// that of the result of an attachment.
func mayHaveLostLock(cluster *directory.Directory, row *cutlinev1.Row) bool {
	if cluster.RecoveryVersion == 0 {
		return false
	}
	stored := lease.Decode(row.GetValue())
	for _, keys := range stored.ListRanges() {
		if cluster.FindLostThrough(keys) >= max(stored.FirstKeyRevision, row.GetCreateRevision()) {
			return true
		}
	}
	return false
}
