package replica

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// Attempt is one try of an operation on the local replica of a cell.
type Attempt struct {
	Cell directory.GroupID
	// Operation is validated and immutable. A write has a RequestId and a Deadline.
	Operation *cutlinev1.Operation
	// Done runs exactly once, on the loop that started the attempt and possibly inline, within about 2 s.
	// The result is valid only during the call, which may set its fields.
	//
	// UNAVAILABLE, OVERLOADED and NO_SPACE guarantee that this attempt never takes
	// effect. OUTCOME_UNKNOWN means that the write was proposed, and then leadership
	// changed, the attempt timed out, its deadline had passed or a renewal cannot be
	// confirmed. All other results are final.
	//
	// A list covers the part of [key, end) that the cell owns. NextKey is where to
	// continue, and is empty if [key, end) is exhausted.
	Done AttemptHandler

	// channel returns the result to the loop of a Writer. It is nil if Done runs where the attempt ends.
	channel *writeChannel
	// requestBytes is set while a queueUsage counts the attempt.
	requestBytes int
	// isUnconfirmedResolve replaces a successful result by OUTCOME_UNKNOWN for a Resolve on one disk, after which the home must keep its decision.
	isUnconfirmedResolve bool
	// lockWaitCount is how often the attempt has waited for a lock.
	lockWaitCount uint8
}

// AttemptHandler receives the result of an Attempt.
type AttemptHandler interface {
	FinishAttempt(result *cutlinev1.Result)
}

func (a *Attempt) finishWithResult(result *cutlinev1.Result) {
	if a.isUnconfirmedResolve && result.Error == nil {
		result = &cutlinev1.Result{Error: cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"cell %d has resolved the transaction on its only voter", a.Cell)}
	}
	if a.channel != nil {
		a.channel.addResult(a, result)
	} else {
		a.Done.FinishAttempt(result)
	}
}

func (a *Attempt) finishWithError(err *cutlinev1.Error) {
	a.finishWithResult(&cutlinev1.Result{Error: err})
}

// isExpired reports whether the cell would reject the write for its deadline, after replicating it.
func (a *Attempt) isExpired(clusterTime int64) bool {
	return a.Operation.Deadline != 0 && a.Operation.Deadline < clusterTime
}

// newDeadlineError is no refusal, because only the log knows the outcome of an earlier attempt.
func newDeadlineError(deadline, clusterTime int64) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"deadline %d had passed at cluster time %d; an earlier attempt may have taken effect", deadline, clusterTime)
}

// failAttempts finishes each attempt with its own copy of err.
func failAttempts(attempts []Attempt, err *cutlinev1.Error) {
	for index := range attempts {
		attempts[index].finishWithError(cloneError(err))
	}
}

// queueUsage measures the attempts of one kind that a cell has accepted and not yet
// finished.
type queueUsage struct {
	attemptCount, byteCount int
}

// The limits of each queueUsage. Each holds at least one full batch of a client.
const (
	maxWaitingAttempts = 4 * cutlinev1.MaxBatchOperations
	maxWaitingBytes    = 8 * cutlinev1.MaxBatchBytes
)

// getLimitFactor gives renewals a reserve above the limits of the queue and of the flush backlog. TTLs run while a
// cell is overloaded, so the writes of others would otherwise end the leases of connected holders. The steps that
// release locks get the same reserve.
func getLimitFactor(operation *cutlinev1.Operation) int {
	if operation.Type.IsRenewal() || operation.Type.IsCleanupStep() {
		return 2
	}
	return 1
}

func (u *queueUsage) isFull() bool { return u.reachesLimits(1) }

func (u *queueUsage) reachesLimits(factor int) bool {
	return u.attemptCount >= factor*maxWaitingAttempts || u.byteCount >= factor*maxWaitingBytes
}

// reserveAttempt counts attempt, or finishes it as OVERLOADED and returns false.
func (u *queueUsage) reserveAttempt(attempt *Attempt, kind string) bool {
	if u.reachesLimits(getLimitFactor(attempt.Operation)) {
		attempt.finishWithError(newOverloadedError("cell %d has %d waiting %s of %d bytes",
			attempt.Cell, u.attemptCount, kind, u.byteCount))
		return false
	}
	u.attemptCount++
	attempt.requestBytes = len(attempt.Operation.Key) + len(attempt.Operation.Value) + len(attempt.Operation.End)
	u.byteCount += attempt.requestBytes
	return true
}

func (u *queueUsage) releaseAttempt(attempt *Attempt) {
	u.attemptCount--
	u.byteCount -= attempt.requestBytes
}

// failAttempts releases attempts, and finishes them with err.
func (u *queueUsage) failAttempts(attempts []Attempt, err *cutlinev1.Error) {
	for index := range attempts {
		u.releaseAttempt(&attempts[index])
	}
	failAttempts(attempts, err)
}
