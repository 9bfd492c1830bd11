package feed

import (
	"slices"
	"time"
)

// A tail of a busy cell with a replica on this node is local. Instead of polling, it reads what the replica
// has applied at the start of each round of responses, so a response holds every change that was applied
// before it. The first round without a new position returns it to a long poll, which the next entry answers.

// localReadCost is the delay that each local tail adds to the next round of responses.
const localReadCost = 5 * time.Microsecond

// scheduleNextRead follows a successful poll.
func (t *tail) scheduleNextRead() {
	h := t.hub
	cell, isLocal := h.config.Gateway.FindLocalCell(t.members.getHull().Start, t.position)
	if !isLocal || t.isScheduled || t.key.replica != "" || t.key.withPrevious {
		t.schedulePoll()
		return
	}
	t.localCell = cell
	t.isScheduled = true
	h.localTails = append(h.localTails, t)
	h.responses.scheduleRound()
}

// readLocalTails starts a round of responses, and returns its cost. If that is not 0, another round follows.
func (h *Hub) readLocalTails() time.Duration {
	h.localTails = slices.DeleteFunc(h.localTails, func(t *tail) bool {
		if t.readAppliedPage() {
			return false
		}
		h.polls.addItem(t)
		return true
	})
	return time.Duration(len(h.localTails)) * localReadCost
}

// readAppliedPage reports whether it has raised the position of the members. A poll handles any failure.
func (t *tail) readAppliedPage() bool {
	if t.memberCount == 0 {
		return false
	}
	query := t.buildQuery()
	page, isRead := t.takeRemainder(&query)
	if !isRead {
		page, isRead = t.hub.config.Gateway.ReadAppliedChanges(t.localCell, &query)
	}
	if !isRead || page.Position <= query.After {
		t.pageBuffer = query.Buffer
		return false
	}
	return t.handlePage(&page, t.members) == nil
}
