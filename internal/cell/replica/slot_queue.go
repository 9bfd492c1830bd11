package replica

import (
	"time"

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
	// While waiting is not empty, its first element has a reservation, and releaseSlotWaiters is scheduled or running.
	waiting []slotWaiter
	// backlog is the sum of the periods of waiting.
	backlog time.Duration
}

type slotWaiter struct {
	proposal *txnProposal
	period   time.Duration
}

// admitToSlot reports whether proposal may be proposed at once. Otherwise it is finished, or passed to acceptWrite later.
func (r *replica) admitToSlot(proposal *txnProposal) bool {
	if !r.assignSlot(proposal) {
		return false
	}
	queue, period := &r.txns.slotQueue, getSlotPeriod(proposal.revisionSlot)
	if queue.backlog >= maxSlotBacklog {
		newError := newOverloadedError
		if r.getRevisionAssignment().class == 0 {
			// The gateway retries this refusal, and the root is about to assign a faster slot.
			newError = newUnavailableError
		}
		attempt := proposal.getAttempt()
		attempt.finishWithError(newError("cell %d has %d waiting etcd transactions and leased puts, and writes one per %v",
			r.id, len(queue.waiting), period))
		return false
	}
	if len(queue.waiting) == 0 {
		delay := r.reserveSlotRevision(proposal.revisionSlot)
		if delay <= 0 {
			return true
		}
		r.loop.executor.PostAfter(delay, r.releaseSlotWaiters)
	}
	queue.waiting, queue.backlog = append(queue.waiting, slotWaiter{proposal, period}), queue.backlog+period
	return false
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
		attempt := first.proposal.getAttempt()
		switch {
		case r.isClosed.Load():
			attempt.finishWithError(r.newClosedError())
		case isReserved || !r.group.IsLeader():
			r.acceptWrite(&attempt)
		case r.assignSlot(first.proposal):
			if delay := r.reserveSlotRevision(first.proposal.revisionSlot); delay > 0 {
				r.loop.executor.PostAfter(delay, r.releaseSlotWaiters)
				return
			}
			r.acceptWrite(&attempt)
		}
		// A handler that starts another attempt inline must find the queue occupied, so first is removed last.
		queue.waiting[0] = slotWaiter{}
		queue.waiting, queue.backlog = queue.waiting[1:], queue.backlog-first.period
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
