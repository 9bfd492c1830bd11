package replica

import (
	"bytes"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/twophase"
)

// Shared locks overlap, and the Prepares of a contended key follow each other directly, so a key may never be unlocked.
// A write that has found a lock, and a key that is due, therefore reserve the key. The leader proposes no new Prepare
// for it until the write has run. Reservations affect no safety property.

const (
	// reservationTimeout outlasts one wait for a lock, the delay of the gateway and the commit of the next attempt.
	reservationTimeout = time.Second
	// maxReservationCount bounds the work for each Prepare.
	maxReservationCount = 256
)

// reservation gives one write, or an expiry, the next turn on keys.
type reservation struct {
	keys cutlinev1.TxnAccess
	// requestID is that of the first waiting write, and is empty for an expiry.
	requestID []byte
	// admitsWriters is set for a Prepare or a Decide, which competes with other writers by its priority.
	admitsWriters bool
	timeoutAt     time.Duration
}

func (v *reservation) blocksAccess(access cutlinev1.TxnAccess) bool {
	if v.admitsWriters && access.IsWrite {
		return false
	}
	return v.keys.Contains(access.Key) || access.Contains(v.keys.Key)
}

// listAccesses returns those of a transaction or of the part of a step, and otherwise nil.
func listAccesses(operation *cutlinev1.Operation) []cutlinev1.TxnAccess {
	encoded := operation.Value
	if operation.Type == cutlinev1.OperationPrepare || operation.Type == cutlinev1.OperationDecide {
		encoded = twophase.GetPart(operation)
	} else if !operation.Type.IsTxn() {
		return nil
	}
	_, accesses, _ := twophase.DecodePart(encoded, nil) // Apply refuses an invalid one.
	return accesses
}

// reserveLockedKey follows an attempt of write that has found lock. The reservations of write accumulate until it runs.
func (r *replica) reserveLockedKey(write *cutlinev1.Operation, lock twophase.Lock) {
	isStep := write.Type.IsCommitStep()
	// An intent in doubt would outlast the write, and its shared locks must not exclude other readers meanwhile.
	if isStep && lock.IsExclusive || r.isInDoubt(lock.Holder) {
		return
	}
	added := reservation{keys: cutlinev1.TxnAccess{Key: lock.Key}, requestID: write.RequestId, admitsWriters: isStep}
	for _, access := range listAccesses(write) {
		if access.IsWrite && len(access.End) > 0 && access.Contains(lock.Key) {
			added.keys = cutlinev1.TxnAccess{Key: bytes.Clone(access.Key), End: bytes.Clone(access.End)}
		}
	}
	r.txns.locks.addReservation(added, r.config.Clock.GetElapsed())
}

func (r *replica) isInDoubt(holder *twophase.Intent) bool {
	return holder.Revision < r.cell.GetRevision()-InDoubtAge.Microseconds()
}

// addReservation also extends the earlier reservations of the same write. It does not retain added.requestID.
func (q *lockQueue) addReservation(added reservation, now time.Duration) {
	added.timeoutAt = now + reservationTimeout
	exists := false
	for index := range q.reservations {
		existing := &q.reservations[index]
		isEqual := bytes.Equal(existing.keys.Key, added.keys.Key) && bytes.Equal(existing.keys.End, added.keys.End) &&
			existing.admitsWriters == added.admitsWriters && existing.isExpiry() == added.isExpiry()
		if !added.isExpiry() && bytes.Equal(existing.requestID, added.requestID) || added.isExpiry() && isEqual {
			existing.timeoutAt = added.timeoutAt
		}
		exists = exists || isEqual
	}
	if !exists && len(q.reservations) < maxReservationCount {
		added.requestID = bytes.Clone(added.requestID)
		q.reservations = append(q.reservations, added)
	}
}

func (v *reservation) isExpiry() bool { return len(v.requestID) == 0 }

func (q *lockQueue) removeReservations(matches func(reservation) bool) {
	previousCount := len(q.reservations)
	q.reservations = slices.DeleteFunc(q.reservations, matches)
	q.hasReleasedReservation = q.hasReleasedReservation || len(q.reservations) < previousCount
}

// releaseReservations follows an attempt of write that has found no lock.
func (q *lockQueue) releaseReservations(write *cutlinev1.Operation) {
	q.removeReservations(func(existing reservation) bool {
		return !existing.isExpiry() && bytes.Equal(existing.requestID, write.RequestId)
	})
}

// updateReservations ends the reservations that have timed out or whose key has expired, and reserves the locked keys
// that are due.
func (r *replica) updateReservations(now time.Duration) {
	queue := &r.txns.locks
	clusterTime, isValid := r.config.Clock.GetClusterTime()
	queue.removeReservations(func(existing reservation) bool {
		return existing.timeoutAt <= now || existing.isExpiry() && !r.cell.IsKeyDue(existing.keys.Key, clusterTime)
	})
	if !isValid || !r.leadsExpiries() {
		return
	}
	for _, key := range r.cell.ListLockedDueKeys(clusterTime, maxReservationCount/2) {
		access := cutlinev1.TxnAccess{Key: key, IsWrite: true}
		if lock, _ := r.cell.GetCommitState().FindConflict(access); !r.isInDoubt(lock.Holder) {
			queue.addReservation(reservation{keys: access}, now)
		}
	}
}

// findReservedKey returns a key that the Prepare with accesses must not lock now, or nil.
func (q *lockQueue) findReservedKey(accesses []cutlinev1.TxnAccess) []byte {
	for index := range q.reservations {
		existing := &q.reservations[index]
		isOwnWrite := func(access cutlinev1.TxnAccess) bool { return access.IsWrite && access.Contains(existing.keys.Key) }
		if existing.admitsWriters && slices.ContainsFunc(accesses, isOwnWrite) {
			continue
		}
		if blocked := slices.IndexFunc(accesses, existing.blocksAccess); blocked >= 0 {
			// The reserved key may be that of another principal.
			return accesses[blocked].Key
		}
	}
	return nil
}

// isWaiterBlocked reports whether waiter is a Prepare that yieldToReservation would keep waiting.
func (q *lockQueue) isWaiterBlocked(waiter *lockWaiter) bool {
	if !waiter.isPrepare || waiter.mayHoldLocks || len(q.reservations) == 0 {
		return false
	}
	if waiter.accesses == nil {
		waiter.accesses = listAccesses(waiter.Operation)
	}
	return q.findReservedKey(waiter.accesses) != nil
}

// yieldToReservation reports whether it has taken over attempt, a Prepare, because it would lock a reserved key. It lets
// a repeated Prepare pass. It aborts one whose transaction may hold other locks, which could otherwise deadlock.
func (r *replica) yieldToReservation(attempt *Attempt) bool {
	step := attempt.Operation
	if _, isAdmitted := attempt.Done.(*txnProposal); isAdmitted || len(r.txns.locks.reservations) == 0 {
		return false
	}
	var id twophase.AttemptID
	copy(id[:], step.RequestId)
	key := r.txns.locks.findReservedKey(listAccesses(step))
	if key == nil || r.cell.GetCommitState().FindIntent(id, step.Key) != nil {
		return false
	}
	if prepare, _ := twophase.DecodePrepare(step.Value); prepare.IsOnlyPrepare {
		r.addLockWaiter(*attempt, twophase.Lock{Key: bytes.Clone(key)})
	} else {
		attempt.finishWithResult(&cutlinev1.Result{Counter: int64(twophase.Aborted), NextKey: bytes.Clone(key)})
	}
	return true
}
