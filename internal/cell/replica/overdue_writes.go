package replica

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/cell"
)

// A proposed write whose attempt has timed out is still in the log, and still costs replication and
// apply. If the timeout returned its credit, or if its retry were proposed again, a slow cell would
// gain a further copy of its backlog with each timeout, and never catch up.

// overdueWrite is such a write. It holds its credit until it is applied, or the leadership changes.
type overdueWrite struct {
	request      cell.RequestKey
	requestBytes int
	entryTime    int64
	isReleased   bool
	// retry is a later attempt that waits for the outcome. Its Done is nil if there is none.
	retry waiter
}

// overdueWrites holds the overdue writes of one cell. Its zero value is empty.
type overdueWrites struct {
	byRequest map[cell.RequestKey]*overdueWrite
	// ordered also has those that were applied since the last expireRetries.
	ordered []*overdueWrite
}

// keepCredit takes over the credit of expired, whose attempt the caller finishes.
func (q *writeQueue) keepCredit(expired *waiter) {
	overdue := &q.overdue
	if overdue.byRequest[expired.request] != nil {
		q.usage.releaseAttempt(&expired.Attempt)
		return
	}
	if overdue.byRequest == nil {
		overdue.byRequest = make(map[cell.RequestKey]*overdueWrite)
	}
	added := &overdueWrite{request: expired.request, requestBytes: expired.requestBytes, entryTime: expired.entryTime}
	overdue.byRequest[added.request] = added
	overdue.ordered = append(overdue.ordered, added)
}

// attachRetry makes attempt wait for the overdue write of the same request, and reports whether there is one.
func (r *replica) attachRetry(attempt *Attempt) bool {
	// The commands of the replica itself have no request ID, so equal keys do not make them retries.
	if len(r.writes.overdue.byRequest) == 0 || len(attempt.Operation.RequestId) == 0 {
		return false
	}
	write := r.writes.overdue.byRequest[cell.GetRequestKey(attempt.Operation)]
	if write == nil {
		return false
	}
	write.failRetry("a later attempt now waits for it")
	write.retry = waiter{Attempt: *attempt, timeoutAt: r.config.Clock.GetElapsed() + proposalTimeout}
	return true
}

// finishOverdueWrite does nothing unless request is overdue.
func (r *replica) finishOverdueWrite(request *cell.RequestKey, outcome cell.Outcome) {
	write := r.writes.overdue.byRequest[*request]
	if write == nil || r.isRefusalOfOtherEntry(outcome, write.entryTime) {
		return
	}
	r.writes.releaseOverdueWrite(write)
	if retry := write.retry; retry.Done != nil {
		write.retry = waiter{}
		retry.finishWithResult(r.cell.BuildResult(outcome, retry.Operation, &r.loop.results))
	}
}

func (q *writeQueue) releaseOverdueWrite(write *overdueWrite) {
	write.isReleased = true
	delete(q.overdue.byRequest, write.request)
	q.usage.releaseAttempt(&Attempt{requestBytes: write.requestBytes})
}

func (w *overdueWrite) failRetry(cause string) {
	if retry := w.retry; retry.Done != nil {
		w.retry = waiter{}
		retry.finishAsUnknown(cause)
	}
}

// expireRetries fails the retries whose timeout is at or before now.
func (o *overdueWrites) expireRetries(now time.Duration) {
	o.ordered = slices.DeleteFunc(o.ordered, func(write *overdueWrite) bool { return write.isReleased })
	for _, write := range o.ordered {
		if write.retry.timeoutAt <= now {
			write.failRetry(timeoutCause)
		}
	}
	if len(o.ordered) == 0 {
		*o = overdueWrites{}
	}
}

// abandonOverdueWrites returns all credits, and fails all retries.
func (q *writeQueue) abandonOverdueWrites(cause string) {
	for _, write := range q.overdue.ordered {
		if !write.isReleased {
			q.releaseOverdueWrite(write)
			write.failRetry(cause)
		}
	}
	q.overdue = overdueWrites{}
}
