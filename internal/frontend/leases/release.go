package leases

import (
	"cmp"
	"slices"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/clock"
)

// releaseTimeout is short, because the leader starts a failed release again.
const releaseTimeout = 2 * time.Second

// maxRemovalLead, in microseconds, is below the lead at which an after_revision would delay the removal of a lease.
const maxRemovalLead = 500_000

// ReleaseLease implements replica.ExpiryConfig.ReleaseLease.
func (s *Service) ReleaseLease(id int64, ended lease.Lease, recoveryVersion uint64) (cellCount int) {
	s.mutex.Lock()
	isInProgress := s.releaseCounts[id] > 0
	s.mutex.Unlock()
	if isInProgress {
		return 0
	}
	parts := s.listParts(ended.ListRanges())
	r := s.newRelease(id, ended, recoveryVersion, s.config.GetElapsed()+releaseTimeout)
	r.weight = len(parts)
	admitted := slices.DeleteFunc(slices.Clone(parts), func(part keyspace.Range) bool { return !s.limiter.hasCapacity(part.Start) })
	isComplete := len(admitted) == len(parts) && s.limiter.hasCapacity(lease.BuildKey(id))
	recordProgress := func(_ int64, err error) { s.limiter.setFinished(r, r.finishedParts, err != nil || !isComplete) }
	if isComplete {
		r.registerRelease(recordProgress)
		r.releaseAllParts()
	} else if !ended.IsFence {
		// The keys in the available cells do not wait for the other cells.
		admitted = slices.DeleteFunc(admitted, func(part keyspace.Range) bool { return s.limiter.isFinished(r, part) })
		if len(admitted) > 0 {
			r.registerRelease(recordProgress)
			r.startRound(admitted, false, r.finishRelease)
		}
	}
	return len(parts)
}

// listParts returns one range for each cell that the ascending ranges overlap, which spans their keys in that cell.
// One command can therefore delete all keys of a key group.
func (s *Service) listParts(ranges []keyspace.Range) (parts []keyspace.Range) {
	for _, keys := range ranges {
		divided := keys.Divide(s.config.Gateway.ListBoundaries(keys))
		if len(parts) > 0 {
			last := &parts[len(parts)-1]
			between := keyspace.Range{Start: last.Start, End: keyspace.GetSuccessor(keys.Start)}
			if len(s.config.Gateway.ListBoundaries(between)) == 0 {
				last.End, divided = divided[0].End, divided[1:]
			}
		}
		parts = append(parts, divided...)
	}
	return parts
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
	// weight is that of each operation in the releaseLimiter, or 0 if that does not count them.
	weight int
	// isRevocation is set if a caller waits for the release.
	isRevocation bool

	mutex sync.Mutex
	// revision is the highest of the steps so far, and lowestRevision the lowest, or 0 before the first.
	revision, lowestRevision int64
	pendingCount             int
	err                      error
	// finishedParts have completed a round other than the fence round.
	finishedParts []keyspace.Range
	// hasProgress is set once such a round has completed a batch that the next release need not repeat.
	hasProgress bool
}

// startRelease calls done with a revision at or above that of every deletion.
//
// The key of a lock is among the keys, and the next holder can start as soon as it is deleted. If one
// round did everything, a delayed write of the former holder could then still reach a cell that the round
// has not. A lease that is a fence therefore gets a first round that only closes all its cells.
func (r *release) startRelease(done func(int64, error)) {
	if len(r.ended.ListRanges()) == 0 {
		done(r.ended.EndRevision, nil) // Its cell has removed it already.
		return
	}
	r.registerRelease(done)
	r.releaseAllParts()
}

func (s *Service) newRelease(id int64, ended lease.Lease, recoveryVersion uint64, deadline time.Duration) *release {
	return &release{
		service: s, id: id, ended: ended, recoveryVersion: recoveryVersion, deadline: deadline,
		revision: ended.EndRevision,
	}
}

// registerRelease counts r as in progress until it calls done.
func (r *release) registerRelease(done func(int64, error)) {
	r.service.addReleaseCount(r.id, 1)
	r.done = func(revision int64, err error) {
		r.service.addReleaseCount(r.id, -1)
		done(revision, err)
	}
}

func (r *release) releaseAllParts() {
	ended := &r.ended
	ranges := ended.ListRanges()
	deleteKeys := func() { r.startRound(ranges, false, r.removeLease) }
	if ended.IsFence {
		r.startRound(ranges, true, func() {
			if !r.isRevocation {
				// The fence round of the next release would return a revision that is just as far ahead.
				r.deadline += clock.GetRevisionWait(r.revision, min(r.lowestRevision, r.service.config.Gateway.GetClusterTime()))
			}
			deleteKeys()
		})
	} else {
		deleteKeys()
	}
}

func (r *release) executeOperation(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
	if r.weight == 0 {
		r.service.executeOperation(operation, done)
		return
	}
	finishOperation := r.service.limiter.startOperation(operation.Key, r.weight)
	r.service.executeOperation(operation, func(result *cutlinev1.Result) {
		// A cell that reports a locked key has answered, and can release the keys of other leases.
		finishOperation(result.Error != nil && !result.Error.IsKeyLocked())
		done(result)
	})
}

func (r *release) startRound(ranges []keyspace.Range, isFence bool, next func()) {
	r.sendRound(ranges, lease.Arguments{
		ID: r.id, EndRevision: r.ended.EndRevision, IsExpired: r.ended.IsExpired, IsFence: isFence, Lifetime: r.ended.Lifetime,
	}, next)
}

// sendRound sends a release with arguments to each cell of ranges, and calls next if all succeed.
func (r *release) sendRound(ranges []keyspace.Range, arguments lease.Arguments, next func()) {
	parts := r.service.listParts(ranges)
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
		r.releaseFrom(part, part.Start, &partArguments, afterRevision, next)
	}
}

// releaseFrom follows the cells of a part, so it needs no current directory.
func (r *release) releaseFrom(part keyspace.Range, key []byte, arguments *lease.Arguments, afterRevision int64, next func()) {
	operation := r.service.newOperation(cutlinev1.OperationReleaseKeys, key, arguments, r.deadline)
	operation.AfterRevision = afterRevision
	operation.Principal = r.ended.Revoker
	r.executeOperation(operation, func(result *cutlinev1.Result) {
		r.observeRevision(result.Revision)
		if result.Error == nil && len(result.NextKey) > 0 {
			r.recordBatch(arguments.IsFence)
			// The gateway may answer an operation after its timeout, and the caller has to learn of the progress in time.
			if !r.isRevocation || r.service.config.GetElapsed() < r.deadline {
				r.releaseFrom(part, result.NextKey, arguments, afterRevision, next)
				return
			}
			result.Error = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the timeout of the call has passed")
		}
		switch isLast := r.finishPart(part, arguments.IsFence, result); {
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
	r.lowestRevision = min(cmp.Or(r.lowestRevision, revision), revision)
}

func (r *release) recordBatch(isFence bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasProgress = r.hasProgress || !isFence
}

func (r *release) finishPart(part keyspace.Range, isFence bool, result *cutlinev1.Result) (isLast bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if result.Error != nil {
		r.err = result.Error
	} else if !isFence {
		r.finishedParts = append(r.finishedParts, part)
	}
	r.pendingCount--
	return r.pendingCount == 0
}

// removeLease ignores a failure, because the keys are gone and the leader of the lease repeats the rest.
func (r *release) removeLease() {
	arguments := lease.Arguments{ID: r.id, EndRevision: r.ended.EndRevision}
	operation := r.service.newOperation(cutlinev1.OperationRemoveLease, lease.BuildKey(r.id), &arguments, r.deadline)
	if r.revision-r.ended.EndRevision > maxRemovalLead {
		// A continued revocation that finds the lease removed returns a revision of its cell, which must cover the deletions.
		operation.AfterRevision = min(r.revision, r.service.config.Gateway.GetClusterTime()+maxRemovalLead)
	}
	r.executeOperation(operation, func(*cutlinev1.Result) { r.finishRelease() })
}

func (r *release) finishRelease() { r.done(r.revision, r.err) }
