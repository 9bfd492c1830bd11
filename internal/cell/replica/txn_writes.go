package replica

import (
	"math"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/twophase"
)

// A leader proposes a transaction with a small cost limit, which it reserves in the account of its
// node. If Apply finds that the transaction needs more, the leader reserves that and proposes it
// again, or refuses it. journal/transaction-costs.md has the alternatives.

const (
	// The first cost limit is baseCostLimit, plus the size of the request up to maxRequestCost, plus
	// a sixteenth of what is left of spareCostBytes. The last saves most second proposals at low load.
	baseCostLimit  = 2 << 10
	maxRequestCost = 64 << 10
	spareCostBytes = 4 << 20
	// maxRaisedCost bounds the raised limits that are in the logs, and so the time for which other
	// writes wait behind them. One transaction alone may exceed it.
	maxRaisedCost = 16 << 20
	// maxProposalCount ends an attempt whose cost keeps growing.
	maxProposalCount = 8
)

// txnState is the part of a replica that tracks transactions.
type txnState struct {
	// proposed is in the order of the log. A proposal stays in it after its attempt has timed out,
	// because its entry can still add a result.
	proposed []*txnProposal
	// storedBytes is what the account counts for the results in the cell.
	storedBytes int64

	locks                          lockQueue
	intentCleanup, decisionCleanup cleanupSchedule
	// deferredCleanups has the elapsed time until which an attempt is left to its coordinator.
	deferredCleanups map[twophase.AttemptID]time.Duration
}

// txnProposal is one proposal of an attempt, and replaces its Done.
type txnProposal struct {
	owner         *replica
	attempt       Attempt
	costLimit     int64
	reservation   txnReservation
	proposalCount int
	request       cell.RequestKey
	entryTime     int64
	isReleased    bool
	// excess is set if the command has exceeded costLimit.
	excess cell.CostExcess
}

// admitTxn reserves the first cost limit of attempt. It returns false if attempt is finished.
func (r *replica) admitTxn(attempt *Attempt) bool {
	if _, isAdmitted := attempt.Done.(*txnProposal); isAdmitted {
		return true
	}
	proposal := &txnProposal{owner: r, attempt: *attempt, proposalCount: 1}
	spareBytes := max(0, spareCostBytes-r.manager.proposedCost.Load()) / 16
	if r.manager.txnAccount.isHalfFull(r.manager.config.Accounts.GetBudgetBytes()) {
		// Otherwise large results would need no raised limit, and would take the other half too.
		spareBytes = 0
	}
	proposal.costLimit = baseCostLimit + int64(min(len(attempt.Operation.Value), maxRequestCost)) + spareBytes
	proposal.reservation = txnReservation{principal: attempt.Operation.Principal, resultBytes: proposal.costLimit}
	*attempt = proposal.getAttempt()
	return proposal.reserveCost()
}

// reserveCost finishes the attempt if it returns false.
func (p *txnProposal) reserveCost() bool {
	manager := p.owner.manager
	if refusal := manager.txnAccount.reserveCost(p.reservation, manager.config.Accounts.GetBudgetBytes()); refusal != nil {
		p.attempt.finishWithError(refusal)
		return false
	}
	manager.proposedCost.Add(p.costLimit)
	return true
}

func (p *txnProposal) releaseCost() {
	if !p.isReleased {
		p.isReleased = true
		p.owner.manager.txnAccount.releaseCost(p.reservation)
		p.owner.manager.proposedCost.Add(-p.costLimit)
	}
}

// getAttempt returns the attempt of the client with p as its handler, which runs on the consensus loop.
func (p *txnProposal) getAttempt() Attempt {
	return Attempt{Cell: p.attempt.Cell, Operation: p.attempt.Operation, Done: p}
}

// FinishAttempt implements AttemptHandler.
func (p *txnProposal) FinishAttempt(result *cutlinev1.Result) {
	if p.entryTime == 0 || result.Error.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		p.releaseCost()
	}
	if p.excess.Cost == 0 || p.proposalCount == maxProposalCount {
		p.attempt.finishWithResult(result)
		return
	}
	next := &txnProposal{owner: p.owner, attempt: p.attempt, proposalCount: p.proposalCount + 1}
	// The margin covers the writes that are applied in between.
	next.costLimit = p.excess.Cost + p.excess.Cost/8
	next.reservation = txnReservation{principal: p.reservation.principal, raisedCost: next.costLimit}
	// A stored result needs no further memory, so its retry succeeds even if the account is full.
	if !p.excess.IsStored {
		next.reservation.resultBytes = min(next.costLimit, cutlinev1.MaxTxnBytes)
	}
	if next.reserveCost() {
		repeated := next.getAttempt()
		p.owner.acceptWrite(&repeated)
	}
}

// appendTxn appends the command of attempt, which admitTxn has accepted, to entry.
func (r *replica) appendTxn(entry []byte, attempt *Attempt, entryTime int64) []byte {
	proposal := attempt.Done.(*txnProposal)
	proposal.request = cell.GetRequestKey(attempt.Operation)
	proposal.entryTime = entryTime
	r.txns.dropReleased()
	r.txns.proposed = append(r.txns.proposed, proposal)
	return cell.AppendBoundedTxn(entry, attempt.Operation, proposal.costLimit)
}

func (s *txnState) dropReleased() {
	for len(s.proposed) > 0 && s.proposed[0].isReleased {
		s.proposed[0] = nil
		s.proposed = s.proposed[1:]
	}
}

// settleTxn replaces the reservation of an applied command by the size of its result. It returns
// false for an excess that belongs to the command of an earlier leadership. That must answer no
// attempt, because the attempt's own command is still in the log and may take effect.
func (r *replica) settleTxn(request *cell.RequestKey, outcome cell.Outcome) bool {
	r.txns.dropReleased()
	if len(r.txns.proposed) == 0 || r.txns.proposed[0].request != *request {
		return !outcome.IsOverCostLimit()
	}
	oldest := r.txns.proposed[0]
	if r.isRefusalOfOtherEntry(outcome, oldest.entryTime) {
		return true
	}
	if outcome.IsOverCostLimit() {
		if outcome.GetCostExcess().EntryTime != oldest.entryTime {
			return false
		}
		oldest.excess = outcome.GetCostExcess()
	}
	r.publishTxnResultBytes()
	oldest.releaseCost()
	return true
}

// abandonTxns releases the reservations of entries that this replica may never apply, and ends all waits for locks.
func (r *replica) abandonTxns() {
	r.txns.locks.expireWaiters(math.MaxInt64)
	r.txns.locks.reservations = nil
	for _, proposal := range r.txns.proposed {
		proposal.releaseCost()
	}
	r.txns.proposed = nil
	r.publishTxnResultBytes()
}

func (r *replica) publishTxnResultBytes() {
	r.cell.DrainTxnResultChanges(func(principal uint32, changeBytes int64) {
		r.manager.txnAccount.releaseCost(txnReservation{principal: principal, resultBytes: -changeBytes})
		r.txns.storedBytes += changeBytes
	})
	storedBytes := r.cell.GetTxnResultBytes()
	r.manager.txnAccount.releaseCost(txnReservation{resultBytes: r.txns.storedBytes - storedBytes})
	r.txns.storedBytes = storedBytes
}
