package gateway

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/frontend/tracing"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/twophase"
)

const (
	// maxCoordinatedBytes bounds the transactions across key groups that one loop has in progress.
	maxCoordinatedBytes = 16 << 20
	// Above maxRepeatedBytes, a transaction gets no further attempt. Those of an unreachable cell would otherwise keep
	// all of maxCoordinatedBytes until their timeouts.
	maxRepeatedBytes = maxCoordinatedBytes / 2
	// maxVoteBytes bounds the votes that the coordinators of one loop hold. A request of a few bytes can get megabytes of
	// them, and keeps them until its slowest cell answers. An attempt with up to smallVoteBytes is exempt.
	maxVoteBytes   = 16 << 20
	smallVoteBytes = 2 << 10
	// The delay before another attempt is random. Its limit doubles from minAttemptDelay to maxAttemptDelay.
	minAttemptDelay = 2 * time.Millisecond
	maxAttemptDelay = 256 * time.Millisecond
)

// coordinatorPhase is the step for whose results a coordinator waits.
type coordinatorPhase uint8

const (
	// phaseProbing reads from a home that may be unreachable. Each Prepare would otherwise leave more keys in doubt.
	phaseProbing coordinatorPhase = iota
	phasePreparing
	phaseDeciding
	// phaseInquiring asks the home for the response of an earlier attempt, before a final failure.
	phaseInquiring
)

// coordinator commits one transaction across key groups, on the loop of its call. Package twophase has the protocol.
// Its steps are calls of their own, and only the Prepares pass admission.
type coordinator struct {
	front *FrontEnd
	call  *call
	// parts[0] is the home.
	parts  []coordinatedPart
	decide twophase.Decide
	// floor is a revision that the transaction must exceed.
	floor      int64
	delayLimit time.Duration
	// continueTask is finishPhase.
	continueTask func()
	claim        keyClaim
	// stepTimeout is the constant of that name, or slowStepTimeout after an attempt that was too slow for it.
	stepTimeout time.Duration
	// startTime is a cluster time.
	startTime int64
	// finalFailure is the result of the call unless the home has a response. It is set for phaseInquiring.
	finalFailure *cutlinev1.Error
	// isDetached is set once waitForHomeTime has answered the caller. call then has none, and gets no further attempt.
	isDetached bool

	attempt coordinatedAttempt
}

type coordinatedPart struct {
	key []byte
	// prepare is an encoded twophase.Prepare. The home has none.
	prepare []byte
}

// coordinatedAttempt is the state of a coordinator that each attempt starts anew.
type coordinatedAttempt struct {
	id    twophase.AttemptID
	phase coordinatorPhase
	home  *homeCell
	// pendingCount is the number of steps of phase without a result.
	pendingCount int
	// lockedKeys has the key of each part that may hold an intent.
	lockedKeys  [][]byte
	highestVote int64
	// lowestVote is 0 before the first vote.
	lowestVote int64
	// voteBytes is the size of coordinator.decide.Votes.
	voteBytes int
	// failure is why the attempt cannot commit, or nil. isFinal is set if another attempt should not follow.
	failure *cutlinev1.Error
	isFinal bool
	// conflictKey is that of the last recordConflict, or nil.
	conflictKey []byte
	// mayBeDecided is set once a Decide has had an unknown outcome. Only the home can then end the attempt.
	mayBeDecided bool
	// hasVoteAhead is set once the home has refused a Decide because its time is behind a vote.
	hasVoteAhead bool
	// preparedAt is the elapsed time at which the Prepares were sent.
	preparedAt time.Duration
	// answer is the result of the last Decide.
	answer *cutlinev1.Result
}

// repeatThroughLog reports whether it has given c to a coordinator, because c is a read-only transaction of one group
// that has waited in vain for a lock. Only the queue of the leader serves it between two consecutive holders.
func (c *call) repeatThroughLog(refusal *cutlinev1.Error) bool {
	isReadOnlyTxn := c.operation.Type == cutlinev1.OperationType_OPERATION_TYPE_READ_TXN
	if !isReadOnlyTxn || !refusal.IsKeyLocked() || c.scope != scopeOrigin {
		return false
	}
	c.front.deferTask(func() {
		request, _ := c.operation.DecodeTxn() // startTxn has validated it.
		c.front.openTurn()
		c.front.startCoordinator(c, twophase.NewUndividedPlan(request, c.key), 0)
	})
	return true
}

// startCoordinator takes over c, whose copied operation has plan. It does not retain plan.
func (f *FrontEnd) startCoordinator(c *call, plan *twophase.Plan, floor int64) {
	operation := c.operation
	// Two commits and the distance between regions must not look like the delay of a queue.
	c.isThrottleSample = false
	c.enterStage(tracing.StageTransaction, f.now)
	if f.txns.sizeBytes > maxCoordinatedBytes {
		c.failCall(ErrNodeOverloaded)
		return
	}
	if err := f.prepareWrite(c); err != nil {
		c.failCall(err)
		return
	}
	f.txns.sizeBytes += c.getSizeBytes()
	t := &coordinator{front: f, call: c, floor: max(floor, operation.AfterRevision), delayLimit: minAttemptDelay}
	t.stepTimeout, t.startTime = stepTimeout, f.clusterTime
	t.continueTask = t.finishPhase
	t.claim = newKeyClaim(plan)
	t.decide = twophase.Decide{
		RequestID:     [cutlinev1.RequestIDBytes]byte(c.operation.RequestId),
		RequestDigest: cell.GetRequestDigest(operation),
		IsReadOnly:    !operation.Type.IsWrite(),
		Votes:         make([][]byte, len(plan.Parts)-1),
	}
	for branch, indexes := range plan.PartIndexes {
		t.decide.PartIndexes[branch] = bytes.Clone(indexes)
	}
	t.parts = make([]coordinatedPart, len(plan.Parts))
	prepare := twophase.Prepare{RequestID: t.decide.RequestID, HomeKey: plan.Parts[0].Key}
	prepare.IsOnlyPrepare = len(t.parts) == 2
	for index, part := range plan.Parts {
		t.parts[index].key = bytes.Clone(part.Key)
		prepare.Part, _ = part.Request.MarshalVT() // It has no failing path.
		if index == 0 {
			t.decide.Part = prepare.Part
		} else {
			t.parts[index].prepare = prepare.Encode()
		}
	}
	t.startAttempt()
	f.countPhase()
}

// resetAttempt starts an attempt with a new ID.
func (t *coordinator) resetAttempt() {
	f := t.front
	f.openTurn()
	f.callCount++
	t.attempt = coordinatedAttempt{home: f.getHomeCell(t.parts[0].key)}
	binary.LittleEndian.PutUint64(t.attempt.id[:], f.requestIDPrefix)
	binary.LittleEndian.PutUint64(t.attempt.id[8:], f.callCount)
}

func (t *coordinator) startAttempt() {
	f := t.front
	t.resetAttempt()
	if !t.attempt.home.mayBeUnreachable(f.now) {
		f.txns.claims.acquireClaim(t)
		return
	}
	t.startPhase(phaseProbing, 1)
	t.startStep(cutlinev1.OperationType_OPERATION_TYPE_DESCRIBE_CELL, 0, nil, 0)
}

func (t *coordinator) startPhase(phase coordinatorPhase, stepCount int) {
	t.attempt.phase = phase
	t.attempt.pendingCount = stepCount
}

func (t *coordinator) startStep(stepType cutlinev1.OperationType, partIndex int, value []byte, afterRevision int64) {
	f, request := t.front, t.call.operation
	f.openTurn()
	f.txns.step = cutlinev1.Operation{
		Type: stepType, Key: t.parts[partIndex].key, Value: value, AfterRevision: afterRevision,
		RequestId: t.attempt.id[:], Deadline: request.Deadline, Principal: request.Principal,
	}
	if t.stepTimeout > stepTimeout {
		// The leader of a Prepare leaves its intent to this coordinator for as long.
		f.txns.step.TimeoutMs = uint32(t.stepTimeout.Milliseconds())
	}
	if stepType == cutlinev1.OperationPrepare {
		f.txns.step.SetTxnStartTime(t.startTime)
	}
	timeout := t.stepTimeout
	if stepType == cutlinev1.OperationPrepare && len(t.parts) == 2 {
		timeout = slowStepTimeout // No other part is locked meanwhile.
	}
	caller := Caller{Receiver: t, Tag: uint64(partIndex), Connection: t.call.caller.Connection}
	f.startStep(&f.txns.step, min(t.call.deadline-f.now, timeout), caller)
}

func (t *coordinator) prepareParts() {
	t.attempt.preparedAt = t.front.now
	if len(t.parts) == 1 {
		t.sendDecide()
		return
	}
	t.startPhase(phasePreparing, len(t.parts)-1)
	for index := 1; index < len(t.parts); index++ {
		t.startStep(cutlinev1.OperationPrepare, index, t.parts[index].prepare, 0)
	}
}

func (t *coordinator) sendDecide() {
	value := t.decide.AppendEncoding(t.front.txns.encodedDecide)
	t.front.txns.encodedDecide = emptyBuffer(value, maxRetainedBytes)
	if len(value) > cutlinev1.MaxCommitStepBytes {
		t.attempt.recordFailure(newDecideSizeError(len(value)))
		t.abortAttempt()
		return
	}
	t.startPhase(phaseDeciding, 1)
	t.attempt.home.startDecide(t.front.now)
	t.startStep(cutlinev1.OperationDecide, 0, value, max(t.floor, t.attempt.highestVote))
}

func newDecideSizeError(sizeBytes int) *cutlinev1.Error {
	const format = "the home's part and the results of both branches in the other groups have at least %d bytes; " +
		"the limit is %d"
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, sizeBytes, cutlinev1.MaxTxnBytes)
}

// FinishOperation implements Receiver for the step of the part at index tag.
func (t *coordinator) FinishOperation(tag uint64, result *cutlinev1.Result) {
	attempt := &t.attempt
	switch {
	case attempt.phase == phaseDeciding || attempt.phase == phaseInquiring:
		attempt.answer = result.CloneVT()
	case attempt.phase == phasePreparing:
		t.recordVote(int(tag), result)
	case result.Error != nil:
		attempt.recordFailure(result.Error)
	}
	if attempt.failure != nil {
		t.releaseVotes()
	}
	attempt.pendingCount--
	if attempt.pendingCount == 0 {
		t.front.deferTask(t.continueTask)
	}
}

func (t *coordinator) recordVote(partIndex int, result *cutlinev1.Result) {
	attempt := &t.attempt
	if twophase.Verdict(result.Counter) == twophase.Aborted {
		attempt.recordConflict(result.NextKey)
		if result.Row != nil {
			// The other coordinators of the key need not take turns for a reservation.
			attempt.conflictKey = nil
		}
		return
	}
	if twophase.Verdict(result.Counter) == twophase.AlreadyCommitted {
		attempt.isFinal = true
		attempt.failure = cutlinev1.Errorf(codeUnknown, "an earlier attempt of the transaction has committed, but its "+
			"home does not return the response; a recovery of the home may have kept only a part of it")
		return
	}
	if code := result.Error.GetCode(); code == codeUnknown {
		t.stepTimeout = slowStepTimeout
	} else if code == codeUnavailable && !result.Error.IsKeyLocked() {
		// The other parts must not stay locked for longer than necessary while this one is unreachable.
		t.stepTimeout = stepTimeout
	}
	if result.Error == nil || result.Error.Code == codeUnknown {
		attempt.lockedKeys = append(attempt.lockedKeys, t.parts[partIndex].key)
	}
	if result.Error != nil {
		attempt.recordFailure(result.Error)
		return
	}
	vote, err := twophase.DecodeVote(result.Row.GetValue())
	if err != nil {
		attempt.recordFailure(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL, "decode a vote: %v", err))
		return
	}
	attempt.highestVote = max(attempt.highestVote, vote.Revision)
	attempt.lowestVote = min(cmp.Or(attempt.lowestVote, vote.Revision), vote.Revision)
	t.storeVote(partIndex, result.Row.Value)
}

// storeVote copies encoded, or fails the attempt if that exceeds a limit.
func (t *coordinator) storeVote(partIndex int, encoded []byte) {
	attempt, txns := &t.attempt, &t.front.txns
	attemptBytes := attempt.voteBytes + len(encoded)
	switch {
	case attempt.failure != nil:
	case attemptBytes > cutlinev1.MaxCommitStepBytes:
		attempt.recordFailure(newDecideSizeError(attemptBytes))
	case attemptBytes > smallVoteBytes && txns.voteBytes+len(encoded) > maxVoteBytes:
		const format = "transactions across key groups hold %d bytes of votes on this node; the limit is %d"
		const code = cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED
		attempt.recordFailure(cutlinev1.Errorf(code, format, txns.voteBytes, maxVoteBytes))
	default:
		t.decide.Votes[partIndex-1] = bytes.Clone(encoded)
		attempt.voteBytes = attemptBytes
		txns.voteBytes += len(encoded)
	}
}

// releaseVotes requires that the attempt sends no further Decide.
func (t *coordinator) releaseVotes() {
	clear(t.decide.Votes)
	t.front.txns.voteBytes -= t.attempt.voteBytes
	t.attempt.voteBytes = 0
}

// recordConflict takes the borrowed key because of which a cell has aborted the attempt.
func (a *coordinatedAttempt) recordConflict(key []byte) {
	const format = "the transaction was aborted, because key %.200q was locked or another of its cells was slow"
	conflict := cutlinev1.Errorf(codeUnavailable, format, key)
	conflict.Reason = cutlinev1.ErrorReason_ERROR_REASON_KEY_LOCKED
	a.conflictKey = bytes.Clone(key)
	a.recordFailure(conflict)
}

// recordFailure takes the borrowed error of a step, after which no Decide of the attempt can execute. Even an unknown
// outcome is therefore a refusal. It has no revision, which would tell the client about its earlier attempts.
func (a *coordinatedAttempt) recordFailure(failure *cutlinev1.Error) {
	if a.isFinal {
		return
	}
	a.failure = failure.CloneVT()
	a.failure.Revision = 0
	if failure.Code == codeUnknown {
		a.failure = cutlinev1.Errorf(codeUnavailable, "the transaction was aborted, because a cell did not answer in time")
	}
	a.isFinal = a.failure.Code != codeUnavailable
}

// finishPhase follows the last result of a phase.
func (t *coordinator) finishPhase() {
	attempt := &t.attempt
	t.front.openTurn()
	if attempt.phase == phaseProbing {
		attempt.home.recordResult(attempt.failure, t.front.now)
	}
	switch {
	case attempt.phase == phaseDeciding:
		t.handleAnswer(attempt.answer)
	case attempt.phase == phaseInquiring:
		t.handleInquiryAnswer(attempt.answer)
	case attempt.failure != nil:
		t.abortAttempt()
	case attempt.phase == phaseProbing:
		t.front.txns.claims.acquireClaim(t)
	default:
		t.sendDecide()
	}
	t.front.countPhase()
}

// handleAnswer takes the result of a Decide.
func (t *coordinator) handleAnswer(answer *cutlinev1.Result) {
	attempt := &t.attempt
	attempt.home.pendingCount--
	attempt.home.recordResult(answer.Error, t.front.now)
	isUnknown := answer.Error.GetCode() == codeUnknown
	if isUnknown {
		t.stepTimeout = slowStepTimeout
	}
	attempt.mayBeDecided = attempt.mayBeDecided || isUnknown
	attempt.hasVoteAhead = attempt.hasVoteAhead || isVoteAhead(answer.Error)
	switch {
	case twophase.Verdict(answer.Counter) == twophase.Aborted:
		if t.front.now-attempt.preparedAt >= stepTimeout {
			// The leader of an intent may have aborted the attempt.
			t.stepTimeout = slowStepTimeout
		}
		attempt.recordConflict(answer.NextKey)
		t.abortAttempt()
	case answer.Revision != 0 && !isUnknown:
		t.resolveIntents(twophase.NewResolve(attempt.id, answer))
		answer.Counter = 0
		t.finishCall(answer)
	case attempt.hasVoteAhead && (isUnknown || isVoteAhead(answer.Error)) && t.waitForHomeTime():
	case !attempt.mayBeDecided || t.decide.IsReadOnly:
		attempt.recordFailure(answer.Error)
		t.abortAttempt()
	case !t.scheduleRetry(t.sendDecide):
		// The leaders of the intents will ask the home.
		t.finishCall(newFailure(codeUnknown, "the home of the transaction may have committed it: %s", answer.Error.Message))
	}
}

// waitForHomeTime reports whether it has scheduled another Decide. The wait can exceed each attempt of a client, whose
// next one would start it anew with later votes. So a write continues after its call, and that attempt finds its response.
func (t *coordinator) waitForHomeTime() bool {
	if t.scheduleRetry(t.sendDecide) {
		return true
	}
	f, answered := t.front, t.call
	if t.isDetached || t.decide.IsReadOnly {
		return false
	}
	detached := f.newCall(0, t.attempt.preparedAt+time.Duration(cell.MaxVoteAge)*time.Microsecond-f.now)
	detached.caller, detached.operation, detached.route, detached.isThrottleSample = ignoreResult, answered.operation, answered.route, false
	f.memory.copyOperation(detached)
	f.txns.sizeBytes += detached.getSizeBytes() - answered.getSizeBytes()
	t.call, t.isDetached = detached, true
	answered.finishCall(newFailure(codeUnknown, "the home of the transaction commits it once its time reaches that of a vote"), multiraft.LeaderClaim{})
	return t.scheduleRetry(t.sendDecide)
}

// abortAttempt requires that no Decide of the attempt can have an effect, or be reported to the client.
func (t *coordinator) abortAttempt() {
	t.releaseVotes()
	t.resolveIntents(twophase.Resolve{Attempt: t.attempt.id, Verdict: twophase.Aborted})
	t.front.txns.claims.releaseClaim(t, t.attempt.conflictKey)
	if t.isDetached {
		t.finishCall(&cutlinev1.Result{Error: t.attempt.failure})
		return
	}
	// A caller repeats an overloaded request anyway, and an inquiry would add to the load.
	if t.attempt.isFinal && !t.decide.IsReadOnly && t.attempt.failure.Code != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
		t.finalFailure = t.attempt.failure
		t.sendInquiry()
		return
	}
	if t.attempt.isFinal || t.front.txns.sizeBytes > maxRepeatedBytes || !t.scheduleRetry(t.startAttempt) {
		t.finishCall(&cutlinev1.Result{Error: t.attempt.failure})
	}
}

// sendInquiry precedes a final failure. An earlier attempt may have committed, and only the home has its response.
func (t *coordinator) sendInquiry() {
	t.resetAttempt()
	t.stepTimeout = slowStepTimeout
	t.startPhase(phaseInquiring, 1)
	t.startStep(cutlinev1.OperationDecide, 0, t.decide.NewInquiry(t.parts[0].key).AppendEncoding(nil), 0)
}

func (t *coordinator) handleInquiryAnswer(answer *cutlinev1.Result) {
	code := answer.Error.GetCode()
	switch {
	case twophase.Verdict(answer.Counter) == twophase.Aborted:
		t.finishCall(&cutlinev1.Result{Error: t.finalFailure})
	case code != codeUnknown && !code.IsRefusal():
		t.finishCall(answer)
	case t.front.txns.sizeBytes <= maxRepeatedBytes && t.scheduleRetry(t.sendInquiry):
	case t.finalFailure.Code == cutlinev1.ErrorCode_ERROR_CODE_INVALID:
		t.finishCall(newFailure(codeUnavailable, "the home of the transaction did not answer: %s", answer.Error.Message))
	default:
		t.finishCall(&cutlinev1.Result{Error: t.finalFailure})
	}
}

func (t *coordinator) resolveIntents(resolve twophase.Resolve) {
	decision := &twophase.Decision{Resolve: resolve, HomeKey: t.parts[0].key, PartKeys: t.attempt.lockedKeys}
	// A Resolve waits for the time of the home, on this node and at its part.
	wait := clock.GetRevisionWait(resolve.Revision, min(t.front.clusterTime, t.attempt.lowestVote))
	t.front.resolveParts(decision, stepTimeout+wait, nil)
}

// scheduleRetry runs task after a delay, or returns false if the call has no time for that.
func (t *coordinator) scheduleRetry(task func()) bool {
	f := t.front
	delay := t.delayLimit * (1 + time.Duration(hashCall(f.now, f.callCount))) >> 8
	t.delayLimit = min(2*t.delayLimit, maxAttemptDelay)
	if f.now+delay+retryInterval >= t.call.deadline || f.clusterTime > t.call.operation.Deadline {
		return false
	}
	f.port.GetLoop().PostAfter(delay, func() {
		f.openTurn()
		task()
	})
	return true
}

func (t *coordinator) finishCall(result *cutlinev1.Result) {
	t.releaseVotes()
	t.front.txns.claims.releaseClaim(t, nil)
	t.front.txns.sizeBytes -= t.call.getSizeBytes()
	t.call.finishCall(result, multiraft.LeaderClaim{})
}
