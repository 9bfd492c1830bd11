package leases

import (
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

const (
	// maxReleaseCount bounds the ended leases that the leaders of a node release at once.
	maxReleaseCount = 1024
	// releaseTimeout is short, because the leader starts a failed release again.
	releaseTimeout = 2 * time.Second
)

// ReleaseLease implements replica.ExpiryConfig.ReleaseLease.
func (s *Service) ReleaseLease(id int64, ended lease.Lease, recoveryVersion uint64) bool {
	s.mutex.Lock()
	isInProgress := s.releaseCounts[id] > 0
	isFull := len(s.releaseCounts) >= maxReleaseCount
	s.mutex.Unlock()
	if !isInProgress && !isFull {
		s.startRelease(id, ended, recoveryVersion, s.config.GetElapsed()+releaseTimeout, func(int64, error) {})
	}
	return !isFull
}

func (s *Service) addReleaseCount(id int64, delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseCounts[id] += delta
	if s.releaseCounts[id] == 0 {
		delete(s.releaseCounts, id)
	}
}

// release deletes the keys of an ended lease, and then the lease. Each step is idempotent, so any number
// of nodes may release one lease at the same time.
type release struct {
	service *Service
	id      int64
	ended   lease.Lease
	// recoveryVersion is the lease.Arguments.RecoveryVersion of all steps.
	recoveryVersion uint64
	deadline        time.Duration
	done            func(revision int64, err error)

	mutex sync.Mutex
	// revision is the highest of the steps so far.
	revision     int64
	pendingCount int
	err          error
}

// startRelease calls done with a revision at or above that of every deletion.
//
// The key of a lock is among the keys, and the next holder can start as soon as it is deleted. If one
// round did everything, a delayed write of the former holder could then still reach a cell that the round
// has not. A lease that is a fence therefore gets a first round that only closes all its cells.
func (s *Service) startRelease(
	id int64, ended lease.Lease, recoveryVersion uint64, deadline time.Duration, done func(int64, error),
) {
	if len(ended.ListRanges()) == 0 {
		done(ended.EndRevision, nil) // Its cell has removed it already.
		return
	}
	s.addReleaseCount(id, 1)
	r := &release{
		service: s, id: id, ended: ended, recoveryVersion: recoveryVersion, deadline: deadline,
		revision: ended.EndRevision,
		done: func(revision int64, err error) {
			s.addReleaseCount(id, -1)
			done(revision, err)
		},
	}
	deleteKeys := func() { r.startRound(false, r.removeLease) }
	if ended.IsFence {
		r.startRound(true, deleteKeys)
	} else {
		deleteKeys()
	}
}

func (r *release) startRound(isFence bool, next func()) {
	r.sendRound(r.ended.ListRanges(), lease.Arguments{
		ID: r.id, EndRevision: r.ended.EndRevision, IsExpired: r.ended.IsExpired, IsFence: isFence,
	}, next)
}

// sendRound sends a release with arguments to each cell of ranges, and calls next if all succeed.
func (r *release) sendRound(ranges []keyspace.Range, arguments lease.Arguments, next func()) {
	var parts []keyspace.Range
	for _, keys := range ranges {
		parts = append(parts, keys.Divide(r.service.config.Gateway.ListBoundaries(keys))...)
	}
	if len(parts) == 0 {
		next()
		return
	}
	r.pendingCount = len(parts)
	// With this after_revision, a snapshot as of a time has no deletion without the fenced writes.
	afterRevision := r.revision
	for _, part := range parts {
		partArguments := arguments
		partArguments.End, partArguments.RecoveryVersion = part.End, r.recoveryVersion
		r.releaseFrom(part.Start, &partArguments, afterRevision, next)
	}
}

// releaseFrom follows the cells of a part, so it needs no current directory.
func (r *release) releaseFrom(key []byte, arguments *lease.Arguments, afterRevision int64, next func()) {
	operation := r.service.newOperation(cutlinev1.OperationReleaseKeys, key, arguments, r.deadline)
	operation.AfterRevision = afterRevision
	operation.Principal = r.ended.Revoker
	r.service.executeOperation(operation, func(result *cutlinev1.Result) {
		r.observeRevision(result.Revision)
		if result.Error == nil && len(result.NextKey) > 0 {
			r.releaseFrom(result.NextKey, arguments, afterRevision, next)
			return
		}
		switch isLast := r.finishPart(result); {
		case !isLast:
		case r.err != nil:
			r.finishRelease()
		default:
			next()
		}
	})
}

func (r *release) observeRevision(revision int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.revision = max(r.revision, revision)
}

func (r *release) finishPart(result *cutlinev1.Result) (isLast bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if result.Error != nil {
		r.err = result.Error
	}
	r.pendingCount--
	return r.pendingCount == 0
}

// removeLease ignores a failure, because the keys are gone and the leader of the lease repeats the rest.
func (r *release) removeLease() {
	arguments := lease.Arguments{ID: r.id, EndRevision: r.ended.EndRevision}
	operation := r.service.newOperation(cutlinev1.OperationRemoveLease, lease.BuildKey(r.id), &arguments, r.deadline)
	r.service.executeOperation(operation, func(*cutlinev1.Result) { r.finishRelease() })
}

func (r *release) finishRelease() { r.done(r.revision, r.err) }
