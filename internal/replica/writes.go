package replica

import (
	"fmt"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/multiraft"
)

const (
	// targetEntryBytes is the size at which further writes go into another entry.
	targetEntryBytes = 2 << 20
	proposalTimeout  = 1500 * time.Millisecond
	// advanceInterval is the longest time for which a leader proposes nothing.
	advanceInterval = time.Second
)

// writeQueue holds the writes of a cell from their arrival to their result.
type writeQueue struct {
	usage queueUsage
	// unproposed waits for the next Flush.
	unproposed []Attempt
	// proposals are in proposal order, and may start with finished ones.
	proposals []proposal
	// newestWaiters holds the last unfinished attempt of each proposed request.
	newestWaiters map[cell.RequestKey]*waiter
	// advanceAt is the elapsed time at which an advance entry is due.
	advanceAt time.Duration
}

// proposal holds the attempts of one entry.
type proposal struct {
	timeoutAt time.Duration
	// waiters starts at the first attempt that is not known to be finished.
	waiters []waiter
}

// waiter is a proposed attempt. It is zero once it is finished.
type waiter struct {
	Attempt
	// previous is an earlier attempt of the same request, or nil.
	previous *waiter
}

func (w *waiter) isWaiting() bool { return w != nil && w.Done != nil }

func (r *replica) acceptWrite(attempt *Attempt) {
	if err := r.checkWrite(attempt.Operation); err != nil {
		attempt.finishWithError(err)
	} else if r.writes.usage.reserveAttempt(attempt, "writes") {
		r.writes.unproposed = append(r.writes.unproposed, *attempt)
		r.group.RequestFlush()
	}
}

// checkWrite applies the checks that must not be part of Apply, because their
// results differ between replicas.
func (r *replica) checkWrite(operation *cutlinev1.Operation) *cutlinev1.Error {
	if !r.group.IsLeader() {
		return r.convertGroupError(multiraft.ErrNotLeader)
	}
	if operation.Type == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE || operation.Type == cell.CommandSetKeyGroups {
		return nil
	}
	if r.config.CheckGrowth != nil {
		if err := r.config.CheckGrowth(); err != nil && operation.CanGrow() {
			return cloneError(err)
		}
	}
	return r.checkFlushBacklog()
}

func (r *replica) isAdvanceDue() bool {
	return r.group.IsLeader() && r.config.Clock.GetElapsed() >= r.writes.advanceAt
}

// proposeWrites proposes the writes that have arrived, or else an advance entry if
// one is due.
func (r *replica) proposeWrites() {
	remaining := r.writes.unproposed
	if len(remaining) == 0 && !r.isAdvanceDue() {
		return
	}
	for {
		proposedCount, err := r.proposeEntry(remaining)
		if err != nil {
			r.writes.usage.failAttempts(remaining, err)
			break
		}
		if remaining = remaining[proposedCount:]; len(remaining) == 0 {
			break
		}
	}
	clear(r.writes.unproposed)
	r.writes.unproposed = r.writes.unproposed[:0]
}

// proposeEntry proposes one entry with a prefix of attempts, and returns its length.
func (r *replica) proposeEntry(attempts []Attempt) (proposedCount int, refusal *cutlinev1.Error) {
	entryTime, isValid := r.config.Clock.GetClusterTime()
	if !isValid {
		return 0, newUnavailableError("the leader of cell %d has not yet validated its clock", r.id)
	}
	entry := cell.AppendEntryHeader(r.loop.entryBuffer[:0], entryTime)
	for ; proposedCount < len(attempts) && len(entry) < targetEntryBytes; proposedCount++ {
		entry = cell.AppendCommand(entry, attempts[proposedCount].Operation)
	}
	r.loop.entryBuffer = entry
	if err := r.group.Propose(entry); err != nil {
		return 0, r.convertGroupError(err)
	}
	now := r.config.Clock.GetElapsed()
	// Idle cells advance in the same second of cluster time, so they share messages, fsyncs and cuts.
	r.writes.advanceAt = now + advanceInterval - time.Duration(entryTime)*time.Microsecond%advanceInterval
	r.writes.addProposal(attempts[:proposedCount], now+proposalTimeout)
	return proposedCount, nil
}

func (q *writeQueue) addProposal(attempts []Attempt, timeoutAt time.Duration) {
	waiters := make([]waiter, len(attempts))
	for index, attempt := range attempts {
		request := cell.GetRequestKey(attempt.Operation)
		waiters[index] = waiter{Attempt: attempt, previous: q.newestWaiters[request]}
		q.newestWaiters[request] = &waiters[index]
	}
	q.proposals = append(q.proposals, proposal{timeoutAt: timeoutAt, waiters: waiters})
}

// HandleOutcome implements cell.Observer. The outcome is committed, so it answers
// every waiting attempt of request, whichever entry carried it.
func (r *replica) HandleOutcome(request *cell.RequestKey, outcome cell.Outcome) {
	current := r.writes.newestWaiters[*request]
	if current == nil {
		return
	}
	delete(r.writes.newestWaiters, *request)
	for current.isWaiting() {
		previous := current.previous
		r.writes.finishWaiter(current, r.cell.BuildResult(outcome, current.Operation, &r.loop.results))
		current = previous
	}
}

func (q *writeQueue) finishWaiter(finished *waiter, result *cutlinev1.Result) {
	attempt := finished.Attempt
	*finished = waiter{}
	q.usage.releaseAttempt(&attempt)
	attempt.Done.FinishAttempt(result)
}

// expireProposals drops the leading proposals that are finished, and fails the
// attempts whose timeout is at or before now. cause completes their error message.
func (q *writeQueue) expireProposals(now time.Duration, cause string) {
	for ; len(q.proposals) > 0; q.proposals = q.proposals[1:] {
		oldest := &q.proposals[0]
		for ; len(oldest.waiters) > 0; oldest.waiters = oldest.waiters[1:] {
			current := &oldest.waiters[0]
			if !current.isWaiting() {
				continue
			}
			if oldest.timeoutAt > now {
				return
			}
			if request := cell.GetRequestKey(current.Operation); q.newestWaiters[request] == current {
				delete(q.newestWaiters, request)
			}
			q.finishWaiter(current, &cutlinev1.Result{Error: &cutlinev1.Error{
				Code:    cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
				Message: fmt.Sprintf("the write was proposed to cell %d, but %s", current.Cell, cause),
			}})
		}
		*oldest = proposal{}
	}
}
