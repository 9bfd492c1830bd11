package replica

import (
	"bytes"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/twophase"
)

// Shared locks overlap, and the Prepares of a contended key follow each other directly, so a key may never be unlocked.
// A write that has found a lock, and a key that is due, therefore reserve their keys. The leader proposes no new Prepare
// for them until the write has run. Reservations affect no safety property.

const (
	// reservationTimeout outlasts one wait for a lock, the delay of the gateway and the commit of the next attempt.
	reservationTimeout = time.Second
	// maxReservationCount bounds the work for each Prepare.
	maxReservationCount = 256
	// maxReservedBytes bounds the keys of the reservations that precede a new one.
	maxReservedBytes = 4 * cutlinev1.MaxTxnBytes
)

// reservation gives one write, or an expiry, the next turn on keys.
type reservation struct {
	// keys is a single key for an expiry.
	keys     keyspace.Set
	keyBytes int
	// requestID is that of the first waiting write, and is empty for an expiry.
	requestID []byte
	// admitsWriters is set for a Prepare or a Decide, which competes with other writers by its priority.
	admitsWriters bool
	// priority is that of such a step.
	priority  twophase.Priority
	timeoutAt time.Duration
	// createdAt is a cluster time.
	createdAt int64
}

func (v *reservation) overlapsAccess(access cutlinev1.TxnAccess) bool {
	return v.keys.Overlaps(twophase.GetKeys(access))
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

// getStepPriority takes a valid Prepare or Decide.
func getStepPriority(step *cutlinev1.Operation) twophase.Priority {
	if step.Type == cutlinev1.OperationPrepare {
		prepare, _ := twophase.DecodePrepare(step.Value)
		return twophase.Priority{Deadline: step.Deadline, RequestID: prepare.RequestID}
	}
	decide, _ := twophase.DecodeDecide(step.Value)
	return twophase.Priority{Deadline: step.Deadline, RequestID: decide.RequestID}
}

// listWrittenKeys returns the keys that write needs unlocked at once. They may alias write.
func (r *replica) listWrittenKeys(write *cutlinev1.Operation) (written []cutlinev1.TxnAccess) {
	switch {
	case write.Type == cutlinev1.OperationReleaseKeys:
		for _, key := range r.cell.ListReleasedKeys(write) {
			written = append(written, cutlinev1.TxnAccess{Key: key, IsWrite: true})
		}
	case write.Type.IsRowWrite():
		for rows := cutlinev1.NewRowReader(write.Value); rows.ReadRow(); {
			written = append(written, cutlinev1.TxnAccess{Key: bytes.Clone(rows.Row.Key), IsWrite: true})
		}
	default:
		written = slices.DeleteFunc(listAccesses(write), func(access cutlinev1.TxnAccess) bool { return !access.IsWrite })
	}
	return written
}

// reserveWrittenKeys follows an attempt of write that has found lock. It reserves all keys of write, because one wait
// for each of them would outlast its timeout. The reservations of write accumulate until it runs.
func (r *replica) reserveWrittenKeys(write *cutlinev1.Operation, lock twophase.Lock) {
	isStep := write.Type.IsCommitStep()
	// An intent in doubt would outlast the write, and its shared locks must not exclude other readers meanwhile.
	if isStep && lock.IsExclusive || r.isInDoubt(lock.Holder) {
		return
	}
	ranges := []keyspace.Range{keyspace.NewKeyRange(lock.Key)}
	for _, access := range r.listWrittenKeys(write) {
		if other, isLocked := r.cell.GetCommitState().FindConflict(access); isLocked && r.isInDoubt(other.Holder) {
			return
		}
		ranges = append(ranges, twophase.GetKeys(cutlinev1.TxnAccess{Key: bytes.Clone(access.Key), End: bytes.Clone(access.End)}))
	}
	added := reservation{keys: keyspace.NewSet(ranges), requestID: write.RequestId, admitsWriters: isStep}
	added.createdAt, _ = r.config.Clock.GetClusterTime()
	if isStep {
		added.priority = getStepPriority(write)
	}
	r.txns.locks.addReservation(added, r.config.Clock.GetElapsed())
}

func (r *replica) isInDoubt(holder *twophase.Intent) bool {
	return holder.Revision < r.cell.GetRevision()-InDoubtAge.Microseconds()
}

// addReservation also extends the earlier reservations of the same write. It does not retain added.requestID.
func (q *lockQueue) addReservation(added reservation, now time.Duration) {
	added.timeoutAt = now + reservationTimeout
	exists, reservedBytes := false, 0
	for index := range q.reservations {
		existing := &q.reservations[index]
		isEqual := existing.keys.Equal(added.keys) && existing.admitsWriters == added.admitsWriters && existing.isExpiry() == added.isExpiry()
		if !added.isExpiry() && bytes.Equal(existing.requestID, added.requestID) || added.isExpiry() && isEqual {
			existing.timeoutAt = added.timeoutAt
		}
		exists = exists || isEqual
		reservedBytes += existing.keyBytes
	}
	if !exists && len(q.reservations) < maxReservationCount && reservedBytes < maxReservedBytes {
		for _, keys := range added.keys {
			added.keyBytes += len(keys.Start) + len(keys.End)
		}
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
		return existing.timeoutAt <= now || existing.isExpiry() && !r.cell.IsKeyDue(existing.keys[0].Start, clusterTime)
	})
	if !isValid || !r.leadsExpiries() {
		return
	}
	for _, key := range r.cell.ListLockedDueKeys(clusterTime, maxReservationCount/2) {
		access := cutlinev1.TxnAccess{Key: key, IsWrite: true}
		if lock, _ := r.cell.GetCommitState().FindConflict(access); !r.isInDoubt(lock.Holder) {
			queue.addReservation(reservation{keys: keyspace.Set{keyspace.NewKeyRange(key)}, createdAt: clusterTime}, now)
		}
	}
}

// findBlockedKey returns a key of accesses, those of a Prepare, that v keeps from being locked, or nil. It does not return
// a key of v, which may be that of another principal.
func (v *reservation) findBlockedKey(accesses []cutlinev1.TxnAccess) []byte {
	isOwnWrite := func(access cutlinev1.TxnAccess) bool { return access.IsWrite && v.overlapsAccess(access) }
	blocked := slices.IndexFunc(accesses, v.overlapsAccess)
	if blocked < 0 || v.admitsWriters && slices.ContainsFunc(accesses, isOwnWrite) {
		return nil
	}
	return accesses[blocked].Key
}

// findReservedKey returns a key that the Prepare with accesses must not lock now, or nil.
func (q *lockQueue) findReservedKey(accesses []cutlinev1.TxnAccess) []byte {
	for index := range q.reservations {
		if key := q.reservations[index].findBlockedKey(accesses); key != nil {
			return key
		}
	}
	return nil
}

// isWaiterBlocked reports whether waiter is a Prepare that yieldToReservation would keep waiting.
func (r *replica) isWaiterBlocked(waiter *lockWaiter) bool {
	q := &r.txns.locks
	if !waiter.isPrepare || waiter.mayHoldLocks && waiter.lock.Holder != nil || len(q.reservations) == 0 {
		return false
	}
	if waiter.accesses == nil {
		waiter.accesses = listAccesses(waiter.Operation)
	}
	return q.findReservedKey(waiter.accesses) != nil &&
		(!waiter.mayHoldLocks || r.selectReservedKeyAction(waiter.Operation, waiter.accesses) == waitForReservation)
}

// reservedKeyAction is what a leader does with a Prepare that would lock a reserved key.
type reservedKeyAction uint8

const (
	waitForReservation reservedKeyAction = iota
	passReservation
	abortForConflict
	abortForReservation
)

// selectReservedKeyAction takes step, a Prepare with accesses, whose transaction may hold locks in other groups.
//
// The reserving write may itself wait for the holder of a lock. If step waits for that write, it keeps its other locks
// meanwhile, and further writes and transactions wait for those. With an older holder, that chain can be a cycle. With a
// younger one, it grows by a commit for each transaction in it, until the steps time out. So step passes such a
// reservation if its transaction has started first.
func (r *replica) selectReservedKeyAction(step *cutlinev1.Operation, accesses []cutlinev1.TxnAccess) reservedKeyAction {
	priority := getStepPriority(step)
	isOlder := func(lock twophase.Lock) bool { return !priority.IsOlderThan(lock.Holder.Priority) }
	switch {
	case r.conflictsWithOlderTxn(priority, accesses):
		return abortForConflict
	case !r.isReservedBehindLock(accesses, func(twophase.Lock) bool { return true }):
		return waitForReservation
	case r.txns.locks.precedesReservations(step, accesses):
		return passReservation
	case r.isReservedBehindLock(accesses, isOlder):
		return abortForReservation
	default:
		return waitForReservation
	}
}

// conflictsWithOlderTxn reports whether wait-die aborts a Prepare with priority and accesses, because of a lock or of the
// reservation of another step.
func (r *replica) conflictsWithOlderTxn(priority twophase.Priority, accesses []cutlinev1.TxnAccess) bool {
	_, hasOlderHolder := r.cell.GetCommitState().FindOlderConflict(priority, accesses)
	return hasOlderHolder || slices.ContainsFunc(r.txns.locks.reservations, func(existing reservation) bool {
		return existing.admitsWriters && !priority.IsOlderThan(existing.priority) && existing.findBlockedKey(accesses) != nil
	})
}

// isReservedBehindLock reports whether a Prepare with accesses would wait for a write that itself waits for a lock that
// matches.
func (r *replica) isReservedBehindLock(accesses []cutlinev1.TxnAccess, matches func(twophase.Lock) bool) bool {
	return slices.ContainsFunc(r.txns.locks.reservations, func(existing reservation) bool {
		return existing.findBlockedKey(accesses) != nil && slices.ContainsFunc(existing.keys, func(keys keyspace.Range) bool {
			_, isLocked := r.cell.GetCommitState().FindLock(keys, matches)
			return isLocked
		})
	})
}

// precedesReservations reports whether the transaction of step, a Prepare with accesses, has started before each
// reservation of its keys. Finitely many have, so they starve no write.
func (q *lockQueue) precedesReservations(step *cutlinev1.Operation, accesses []cutlinev1.TxnAccess) bool {
	return !slices.ContainsFunc(q.reservations, func(existing reservation) bool {
		return !step.HasTxnStartedBefore(existing.createdAt) && existing.findBlockedKey(accesses) != nil
	})
}

// yieldToReservation reports whether it has taken over attempt, a Prepare, because it would lock a reserved key. It lets
// a repeated Prepare pass.
func (r *replica) yieldToReservation(attempt *Attempt) bool {
	step := attempt.Operation
	if _, isAdmitted := attempt.Done.(*txnProposal); isAdmitted || len(r.txns.locks.reservations) == 0 {
		return false
	}
	var id twophase.AttemptID
	copy(id[:], step.RequestId)
	accesses := listAccesses(step)
	key := r.txns.locks.findReservedKey(accesses)
	if key == nil || r.cell.GetCommitState().FindIntent(id, step.Key) != nil {
		return false
	}
	action := waitForReservation
	if prepare, _ := twophase.DecodePrepare(step.Value); !prepare.IsOnlyPrepare {
		action = r.selectReservedKeyAction(step, accesses)
	}
	abort := &cutlinev1.Result{Counter: int64(twophase.Aborted), NextKey: bytes.Clone(key)}
	switch action {
	case passReservation:
		return false
	case waitForReservation:
		r.addLockWaiter(*attempt, twophase.Lock{Key: abort.NextKey})
	case abortForConflict:
		attempt.finishWithResult(abort)
	case abortForReservation:
		abort.Row = &cutlinev1.Row{Key: abort.NextKey}
		attempt.finishWithResult(abort)
	}
	return true
}
