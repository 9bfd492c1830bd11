package root

import "github.com/muralto/cutline/internal/root/state"

// A node abandons a pending recovery of cells once the result of a barrier, the change of GetCommittedDirectory, lacks
// it. The leader therefore proposes no recovery that was prepared before a barrier, however long its call was delayed.

// preparedIndexWord is the word of the ID of a recovery in which the preparing replica puts its State.Index. Earlier
// releases leave a random number there, which passes the check, and do not check it.
const preparedIndexWord = 1

// recoveryOrder is what a replica knows of the barriers in its log.
type recoveryOrder struct {
	// barrierIndex is at least the State.Index of the last applied barrier.
	barrierIndex uint64
	// proposedBarrier is the ID of the last barrier that this leader has proposed, until it is applied.
	proposedBarrier *state.RequestID
	// leadershipChangeCount counts the calls of HandleLeadershipChange.
	leadershipChangeCount uint64
}

func (o *recoveryOrder) handleLeadershipChange() {
	o.proposedBarrier = nil
	o.leadershipChangeCount++
}

func (o *recoveryOrder) handleAppliedBarrier(id state.RequestID, index uint64) {
	o.barrierIndex = index
	if o.proposedBarrier != nil && *o.proposedBarrier == id {
		o.proposedBarrier = nil
	}
}

// commitRecovery is proposeChange for a recovery of cells on a leader, which first applies the barriers of earlier terms.
func (m *machine) commitRecovery(incoming *request, change *state.Change) {
	order := &m.recoveryOrder
	changeCount := order.leadershipChangeCount
	m.confirmRead(incoming, func() {
		switch preparedIndex := change.ID[preparedIndexWord]; {
		case m.isClosed || order.leadershipChangeCount != changeCount:
			incoming.sendError(newUnavailable("the root leader has changed"))
		case order.proposedBarrier != nil || preparedIndex < order.barrierIndex:
			incoming.sendError(newUnavailable(
				"a node may have abandoned the recovery since it was prepared at root index %d; repeat the command", preparedIndex))
		default:
			m.proposeChange(incoming, change)
		}
	})
}
