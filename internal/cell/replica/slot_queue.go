package replica

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// A leader proposes the transactions that need a revision slot in the order of their arrival, and no faster than their
// slots have revisions. Above that rate, revisions would outrun cluster time, and all etcd calls would wait for them.

const (
	// maxSlotLead is how long before the time of its revision a transaction may be proposed.
	maxSlotLead = 4096 * time.Microsecond
	// maxSlotBacklog is below the time after which a gateway avoids a node or repeats an attempt.
	maxSlotBacklog = time.Second
)

// slotQueue belongs to the consensus loop of its replica.
type slotQueue struct {
	// reservedUntil is the elapsed time until which the revisions of the class of the cell are reserved.
	reservedUntil time.Duration
	// classReservedUntil is the same for only the proposals with a whole class, which never wait in this queue.
	classReservedUntil time.Duration
	// While waiting is not empty, its first element has a reservation, and releaseSlotWaiters is scheduled or running.
	waiting []*txnProposal
}

// admitToSlot reports whether proposal may be proposed at once. Otherwise it is finished, or passed to acceptWrite later.
func (r *replica) admitToSlot(proposal *txnProposal) bool {
	if !r.assignSlot(proposal) {
		return false
	}
	if proposal.revisionSlot < directory.RevisionClassCount {
		return r.admitToClass(proposal)
	}
	// Waiters take the slot that the cell has at their turn, so the backlog depends on the current period.
	queue, period := &r.txns.slotQueue, getSlotPeriod(proposal.revisionSlot)
	backlog := time.Duration(len(queue.waiting)) * period
	// A transaction that times out in the queue would use a revision in vain. The other half is for its commit and response.
	if backlog >= min(maxSlotBacklog, cutlinev1.GetTimeout(proposal.attempt.Operation.TimeoutMs)/2) {
		newError := newOverloadedError
		if proposal.revisionSlot.IsProvisional() {
			// The gateway retries this refusal, and the root is about to assign a faster slot.
			newError = newUnavailableError
		}
		attempt := proposal.getAttempt()
		attempt.finishWithError(newError("cell %d has %d waiting etcd transactions, and writes one per %v", r.id, len(queue.waiting), period))
		return false
	}
	if len(queue.waiting) == 0 {
		delay := r.reserveSlotRevision(proposal.revisionSlot)
		if delay <= 0 {
			return true
		}
		r.loop.executor.PostAfter(delay, r.releaseSlotWaiters)
	}
	queue.waiting = append(queue.waiting, proposal)
	return false
}

// admitToClass limits proposals with a whole class, such as native leased puts, to the rate of that class, regardless of
// the waiters for the slot. It finishes proposal if it returns false, and the gateway retries that refusal.
func (r *replica) admitToClass(proposal *txnProposal) bool {
	queue, period, now := &r.txns.slotQueue, getSlotPeriod(proposal.revisionSlot), r.config.Clock.GetElapsed()
	reservedUntil := max(queue.classReservedUntil, now) + period
	if reservedUntil > now+maxSlotLead {
		attempt := proposal.getAttempt()
		attempt.finishWithError(newUnavailableError("cell %d writes leased keys at most once per %v", r.id, period))
		return false
	}
	queue.classReservedUntil = reservedUntil
	r.reserveSlotRevision(proposal.revisionSlot) // Both kinds raise the revision of the cell, so the waiters yield.
	return true
}

// assignSlot gives proposal the current slot of the cell, or finishes it and returns false.
func (r *replica) assignSlot(proposal *txnProposal) bool {
	slot, refusal := r.selectRevisionSlot(proposal.attempt.Operation)
	if refusal != nil {
		attempt := proposal.getAttempt()
		attempt.finishWithError(refusal)
		return false
	}
	proposal.revisionSlot = slot
	return true
}

// releaseSlotWaiters runs when the reservation of the first waiter is due.
func (r *replica) releaseSlotWaiters() {
	queue := &r.txns.slotQueue
	for isReserved := true; len(queue.waiting) > 0; isReserved = false {
		first := queue.waiting[0]
		attempt := first.getAttempt()
		switch {
		case r.isClosed.Load():
			attempt.finishWithError(r.newClosedError())
		case isReserved || !r.group.IsLeader():
			r.acceptWrite(&attempt)
		case r.assignSlot(first):
			if delay := r.reserveSlotRevision(first.revisionSlot); delay > 0 {
				r.loop.executor.PostAfter(delay, r.releaseSlotWaiters)
				return
			}
			r.acceptWrite(&attempt)
		}
		// A handler that starts another attempt inline must find the queue occupied, so first is removed last.
		queue.waiting[0] = nil
		queue.waiting = queue.waiting[1:]
	}
}

// reserveSlotRevision accounts for one proposal with slot, and returns the time until that may be proposed.
func (r *replica) reserveSlotRevision(slot directory.RevisionSlot) time.Duration {
	queue, period, now := &r.txns.slotQueue, getSlotPeriod(slot), r.config.Clock.GetElapsed()
	delay := max(queue.reservedUntil-now, 0)
	if period <= maxSlotLead {
		queue.reservedUntil = now + delay + period
		return delay - maxSlotLead
	}
	// The rounding to so long a period would itself be a lead. Half a period keeps the next reservation from the same revision.
	clusterTime, _ := r.config.Clock.GetClusterTime()
	delay = time.Duration(slot.AlignRevision(clusterTime+delay.Microseconds())-clusterTime) * time.Microsecond
	queue.reservedUntil = now + delay + period/2
	return delay - maxSlotLead
}
