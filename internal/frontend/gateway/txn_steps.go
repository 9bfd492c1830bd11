package gateway

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/twophase"
)

const (
	// stepTimeout is how long one call of a step is retried. A leader takes over the intents at about that age.
	stepTimeout = time.Second
	// slowStepTimeout replaces it for a cell that commits more slowly, and for the steps of a leader.
	slowStepTimeout = 3 * time.Second
	// A home gets one Forget for each forgetInterval, or for each maxForgetCount decisions.
	forgetInterval = 50 * time.Millisecond
	maxForgetCount = 4096
	// maxHomeSilence is how long a home may leave all Decides unanswered before it counts as unreachable.
	maxHomeSilence = 500 * time.Millisecond
	// The coordinators of a loop need about 0.25 ms for maxUnsentPhaseCount phases.
	maxUnsentPhaseCount = 128
)

// coordination is what the transactions across key groups of one FrontEnd share.
type coordination struct {
	// sizeBytes is the size of the calls that have a coordinator.
	sizeBytes int
	// voteBytes is the sum of coordinatedAttempt.voteBytes.
	voteBytes int
	homes     map[directory.GroupID]*homeCell
	claims    claimTable
	// phaseCount counts the calls of countPhase in the turn that began at the elapsed time turnTime.
	phaseCount int
	turnTime   time.Duration
	// These are scratch memory, for the duration of one startTxn or one startStep.
	request       cutlinev1.TxnBuffer
	step          cutlinev1.Operation
	encodedDecide []byte
	plan          twophase.Plan
}

// homeCell is what a FrontEnd knows about a cell as the home of transactions.
type homeCell struct {
	// pendingCount Decides are in progress, and the cell has answered none since the elapsed time silentSince.
	pendingCount int
	silentSince  time.Duration
	// hasFailed is set if the last call has ended without an answer.
	hasFailed bool
	// resolved waits for the next Forget, which goes to resolvedKey.
	resolved    twophase.Forget
	resolvedKey []byte
}

func (f *FrontEnd) getHomeCell(homeKey []byte) *homeCell {
	id := f.gateway.routes.Load().findRoute(homeKey).cellID
	if f.txns.homes == nil {
		f.txns.homes = make(map[directory.GroupID]*homeCell)
	}
	home := f.txns.homes[id]
	if home == nil {
		home = new(homeCell)
		f.txns.homes[id] = home
	}
	return home
}

func (h *homeCell) mayBeUnreachable(now time.Duration) bool {
	return h.hasFailed || h.pendingCount > 0 && now-h.silentSince > maxHomeSilence
}

func (h *homeCell) startDecide(now time.Duration) {
	if h.pendingCount == 0 {
		h.silentSince = now
	}
	h.pendingCount++
}

// recordResult takes the error, which may be nil, of a call of the cell.
func (h *homeCell) recordResult(failure *cutlinev1.Error, now time.Duration) {
	code := failure.GetCode()
	h.hasFailed = code == codeUnknown || code == codeUnavailable && !failure.IsKeyLocked() && !isVoteAhead(failure)
	if !h.hasFailed {
		h.silentSince = now
	}
}

func isVoteAhead(failure *cutlinev1.Error) bool {
	return failure.GetReason() == cutlinev1.ErrorReason_ERROR_REASON_VOTE_AHEAD
}

// startStep executes an operation that this node has built. It does not retain operation.
func (f *FrontEnd) startStep(operation *cutlinev1.Operation, timeout time.Duration, caller Caller) {
	c := f.newCall(0, timeout)
	c.caller = caller
	f.admitCall(c, operation)
}

// countPhase follows the start of the steps of a phase, and sends those of a long turn before its end. The transactions
// of a busy client would otherwise pass each stage as one batch, while the other stages are idle.
func (f *FrontEnd) countPhase() {
	if f.txns.turnTime != f.now {
		f.txns.turnTime = f.now
		f.txns.phaseCount = 0
	}
	f.txns.phaseCount++
	if f.txns.phaseCount%maxUnsentPhaseCount == 0 {
		f.writer.SubmitWrites()
		f.sendRequests()
		f.port.Flush()
	}
}

// deferTask runs task later in the turn. A Receiver starts further steps in it.
func (f *FrontEnd) deferTask(task func()) { f.port.GetLoop().Defer(task) }

// ignoreResult is the caller of a step that a leader repeats if it fails.
var ignoreResult = Caller{Receiver: resultCallback(func(*cutlinev1.Result) {})}

// resolveParts resolves the intents at decision.PartKeys. If the attempt has committed and all of them confirm, it
// then removes the decision. done may be nil.
func (f *FrontEnd) resolveParts(decision *twophase.Decision, timeout time.Duration, done func()) {
	_, mayForget := decision.Verdict.GetBranch()
	remainingCount := len(decision.PartKeys)
	handleResult := resultCallback(func(result *cutlinev1.Result) {
		mayForget = mayForget && result.Error == nil
		remainingCount--
		if remainingCount == 0 && mayForget {
			f.forgetDecision(decision)
		}
		if remainingCount == 0 && done != nil {
			done()
		}
	})
	for _, key := range decision.PartKeys {
		f.startStep(decision.BuildOperation(key), timeout, Caller{Receiver: handleResult})
	}
}

// forgetDecision adds decision to the next Forget of its home.
func (f *FrontEnd) forgetDecision(decision *twophase.Decision) {
	home := f.getHomeCell(decision.HomeKey)
	home.resolved = append(home.resolved, decision.Attempt)
	home.resolvedKey = decision.HomeKey
	switch len(home.resolved) {
	case 1:
		f.port.GetLoop().PostAfter(forgetInterval, func() { f.sendForget(home) })
	case maxForgetCount:
		f.deferTask(func() { f.sendForget(home) })
	}
}

func (f *FrontEnd) sendForget(home *homeCell) {
	if len(home.resolved) > 0 {
		operation := home.resolved.BuildOperation(home.resolvedKey)
		home.resolved = nil
		f.startStep(operation, stepTimeout, ignoreResult)
	}
}

// runOnFrontEnd posts task to one of the client loops.
func (g *Gateway) runOnFrontEnd(task func(*FrontEnd)) {
	f := g.frontEnds[g.submissionCount.Add(1)%uint64(len(g.frontEnds))]
	f.port.GetLoop().Post(func() { task(f) })
}

// SettleIntent implements replica.TxnCleanup.
func (g *Gateway) SettleIntent(intent *twophase.Intent, done func()) {
	g.runOnFrontEnd(func(f *FrontEnd) {
		handleVerdict := resultCallback(func(answer *cutlinev1.Result) {
			if answer.Error != nil {
				done()
				return
			}
			resolve := twophase.NewResolve(intent.Attempt, answer)
			caller := Caller{Receiver: resultCallback(func(*cutlinev1.Result) { done() })}
			// Without a decision, the next Settle would return a revision that is just as far ahead of this leader.
			timeout := stepTimeout + clock.GetRevisionWait(resolve.Revision, g.GetClusterTime())
			f.deferTask(func() { f.startStep(resolve.BuildOperation(intent.Key), timeout, caller) })
		})
		f.startStep(intent.BuildSettle(), slowStepTimeout, Caller{Receiver: handleVerdict})
	})
}

// CompleteDecision implements replica.TxnCleanup.
func (g *Gateway) CompleteDecision(decision *twophase.Decision, done func()) {
	g.runOnFrontEnd(func(f *FrontEnd) { f.resolveParts(decision, slowStepTimeout, done) })
}
