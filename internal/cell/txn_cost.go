package cell

import cutlinev1 "github.com/muralto/cutline/api/cutline/v1"

// A transaction of a few bytes can return 2 MiB, visit 10,000 rows or copy 128 MiB of values, and
// only Apply can tell which. Its command therefore carries a cost limit, which the leader has
// reserved. A transaction that exceeds the limit has no effect and leaves no result, so the leader
// can propose it again with a higher one.
//
// The cost is the size of the result, plus the keys and values that the transaction copies from the
// table into new versions, plus the constants below. Every replica must compute the same cost, so
// a change of this definition needs a new command type.
const (
	// rowCost is the cost of each stored row in a range.
	rowCost = 32
	// pendingWriteCost is the cost of comparing an earlier write of the transaction with a range.
	pendingWriteCost = 8
	// NoCostLimit is above the cost of every valid transaction.
	NoCostLimit = 1 << 30
	// costLimitFactor raises the limit of a transaction that was aborted before its cost was known.
	costLimitFactor = 16
)

// errCostLimit aborts the evaluation of a transaction. It reaches no client.
var errCostLimit = new(cutlinev1.Error)

// addCost returns errCostLimit if the transaction must not go on.
func (t *transaction) addCost(cost int) *cutlinev1.Error {
	t.cost += int64(cost)
	if t.cost > t.costLimit {
		return errCostLimit
	}
	return nil
}

// estimateExcess returns the outcome of a transaction that was aborted before its whole cost was known.
func (t *transaction) estimateExcess(entryTime int64) Outcome {
	estimate := min(max(2*t.cost, costLimitFactor*t.costLimit), NoCostLimit)
	return Outcome{revision: entryTime, detail: estimate, code: codeOverCostLimit}
}

// CostExcess describes a transaction that has exceeded the cost limit of its command.
type CostExcess struct {
	// EntryTime is the time in the entry of the command.
	EntryTime int64
	// Cost is exact, or an estimate if the evaluation was aborted.
	Cost int64
	// IsStored is set if the cost is that of returning the stored result of an earlier attempt.
	IsStored bool
}

// IsOverCostLimit reports whether GetCostExcess applies to o.
func (o Outcome) IsOverCostLimit() bool {
	return o.code == codeOverCostLimit || o.code == codeStoredResultOverCostLimit
}

// GetCostExcess requires IsOverCostLimit.
func (o Outcome) GetCostExcess() CostExcess {
	return CostExcess{EntryTime: o.revision, Cost: o.detail, IsStored: o.code == codeStoredResultOverCostLimit}
}

// GetTxnCost returns the cost of the last READ_TXN that was evaluated into b.
func (b *ResultBuffer) GetTxnCost() int64 { return b.txnCost }

// limitStoredOutcome returns the outcome of a retry. Without the limit, a batch of small retries
// could make the leader send gigabytes.
func (c *Cell) limitStoredOutcome(retry *command, stored Outcome, entryTime int64) Outcome {
	if !stored.code.hasPayload() || !retry.operationType.HasCostLimit() {
		return stored
	}
	if cost := int64(len(c.results.getPayload(retry.request.Deadline, stored))); cost > retry.costLimit {
		return Outcome{revision: entryTime, detail: cost, code: codeStoredResultOverCostLimit}
	}
	return stored
}
