package cell

import (
	"bytes"
	"fmt"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/twophase"
)

// This file applies the five commands of a transaction across key groups. Package twophase has the protocol.

// These are in microseconds.
const (
	// MaxVoteAge is how far the revision of a transaction may exceed that of a vote. It is also the time between the two
	// surveys of the recovery of a cell with cross-cell keys, so a lost interval includes each transaction with a vote of
	// its epoch. It leaves maxVoteAge for the commit of a Prepare at any permitted offset between regions.
	MaxVoteAge = clock.MaxSkew + maxVoteAge
	// maxVoteAge replaces it below directory.FeatureLevelCorrectedApply.
	maxVoteAge = 2_500_000
)

// CommitObserver is an Observer that also follows the transactions across key groups.
type CommitObserver interface {
	// HandleCommittedPart is called for each part with writes, and for the home of such a part.
	HandleCommittedPart(part *twophase.CommittedPart)
}

func reportCommittedPart(observer Observer, part twophase.CommittedPart) {
	if listener, isListening := observer.(CommitObserver); isListening {
		listener.HandleCommittedPart(&part)
	}
}

// applyCommitStep executes a command for which cutlinev1.OperationType.IsCommitStep holds.
func (c *Cell) applyCommitStep(write *command, entryTime int64, observer Observer) Outcome {
	if !c.keys.Contains(write.key) {
		return Outcome{revision: c.revision, code: codeNotOwned}
	}
	memory := acquireTxnMemory()
	defer memory.releaseMemory()
	var outcome Outcome
	var err error
	switch write.operationType {
	case cutlinev1.OperationPrepare:
		outcome, err = c.applyPrepare(memory, write, entryTime)
	case cutlinev1.OperationDecide:
		outcome, err = c.applyDecide(memory, write, entryTime, observer)
	case cutlinev1.OperationResolve:
		outcome, err = c.applyResolve(memory, write, observer)
	case cutlinev1.OperationSettle:
		outcome, err = c.applySettle(write)
	default:
		outcome, err = c.applyForget(write)
	}
	if err != nil {
		return Outcome{revision: c.revision, code: codeMalformedStep}
	}
	return outcome
}

// applyPrepare stores the intent of write, unless an earlier copy has, and votes.
func (c *Cell) applyPrepare(memory *txnMemory, write *command, entryTime int64) (Outcome, error) {
	intent := c.commits.FindIntent(write.request.ID, write.key)
	isNew := intent == nil
	var part *cutlinev1.TxnRequest
	if isNew {
		var err error
		intent, part, err = twophase.NewIntent(&cutlinev1.Operation{
			RequestId: write.request.ID[:], Deadline: write.request.Deadline,
			Key: write.key, Value: write.value, Principal: write.principal,
		}, c.revision, &memory.request)
		if err != nil {
			return Outcome{}, err
		}
		if c.hasCorrectedRules && c.results.hasOutcome(new(newCommitMarker(intent))) {
			return Outcome{revision: c.revision, detail: int64(twophase.AlreadyCommitted)}, nil
		}
		if !intent.IsWithin(c.keys) {
			// The coordinator has divided the request by earlier key groups.
			return c.reportAbort(write.key), nil
		}
		if lock, isLocked := c.commits.FindConflict(intent.Locks...); isLocked {
			older, mustAbort := c.commits.FindOlderConflict(intent.Priority, intent.Locks)
			if mustAbort && !intent.IsOnlyPrepare {
				return c.reportAbort(older.Key), nil
			}
			return c.reportLock(lock), nil
		}
	} else {
		part = intent.DecodePart(&memory.request)
	}
	vote, excess := c.computeVote(memory, intent, part, write.costLimit, entryTime)
	if excess.IsOverCostLimit() {
		return excess, nil
	}
	if isNew {
		c.commits.AddIntent(intent)
	}
	c.unstoredPayload = vote
	return Outcome{revision: c.revision, code: codeUnstoredResponse}, nil
}

// newPartTransaction returns the evaluation of a part whose writes get revision.
func (c *Cell) newPartTransaction(memory *txnMemory, principal uint32, revision, costLimit int64) transaction {
	return transaction{
		cell: c, memory: memory, principal: principal, revision: revision, costLimit: costLimit,
		hasLeaseFields: true, seesReservedRows: true, showsMovedDeadlines: true,
	}
}

// computeVote returns the encoded vote of intent, or an outcome that is over costLimit.
func (c *Cell) computeVote(
	memory *txnMemory, intent *twophase.Intent, part *cutlinev1.TxnRequest, costLimit, entryTime int64,
) ([]byte, Outcome) {
	vote := twophase.Vote{Key: intent.Key, Revision: intent.Revision}
	conditions := c.newPartTransaction(memory, intent.Principal, intent.Revision, costLimit)
	conditions.votesTTLs = c.hasCorrectedRules
	var conditionFailure *cutlinev1.Error
	vote.AreConditionsMet, conditionFailure = conditions.evaluateConditions(part)
	for branch := range twophase.BranchCount {
		pending, failure := conditions, conditionFailure
		var response cutlinev1.TxnResponse
		if failure == nil {
			response.Results, failure = pending.executeOperations(branch.ListOperations(part))
		}
		if failure == errCostLimit {
			return nil, pending.estimateExcess(entryTime)
		}
		if size := response.SizeVT(); size > cutlinev1.MaxTxnBytes {
			response.Results = nil
			failure = newResponseSizeError(size)
		}
		if pending.addCost(response.SizeVT()) != nil {
			return nil, pending.estimateExcess(entryTime)
		}
		conditions.cost = pending.cost
		voted := &vote.Branches[branch]
		voted.HasWrites = len(pending.writes.versions) > 0
		if c.hasCorrectedRules {
			voted.VisitedRowCount = pending.visitedRowCount
		}
		voted.Response, _ = response.MarshalVT() // It has no failing path.
		voted.Failure, _ = failure.MarshalVT()
	}
	return vote.Encode(), Outcome{}
}

// applyDecide executes the attempt of write, unless the request has a result or the attempt is aborted.
func (c *Cell) applyDecide(memory *txnMemory, write *command, entryTime int64, observer Observer) (Outcome, error) {
	decide, err := twophase.DecodeDecide(write.value)
	if err != nil {
		return Outcome{}, err
	}
	// This is also the key of the request as a transaction of one group, in case the groups change between attempts.
	request := RequestKey{ID: decide.RequestID, Deadline: write.request.Deadline}
	request.fingerprint = fingerprint{uint8(cutlinev1.OperationType_OPERATION_TYPE_TXN), decide.RequestDigest}
	stored, isRetry, isReplaceable := c.findTxnOutcome(&request)
	if isReplaceable && c.hasCorrectedRules {
		request = deriveRequestKey(request, replacedRefusalSeed)
	} else if isRetry && !decide.IsReadOnly {
		return c.limitStoredOutcome(write, stored, entryTime), nil
	}
	marker := newAbortMarker(write.request.ID, request.Deadline)
	if _, isAborted := c.results.findOutcome(&marker); isAborted {
		return c.reportAbort(write.key), nil
	}
	home, err := decodeHomePart(memory, decide)
	if err != nil {
		return Outcome{}, err
	}
	outcome, mayExecute := c.checkHomeKeys(write, &home)
	if mayExecute {
		outcome = c.executeHomePart(memory, write, &home, &request, entryTime, observer)
	}
	if outcome.code == codeAborted || outcome.code == codeLeaseRejection {
		c.results.addOutcome(&marker, Outcome{revision: c.revision})
	}
	return outcome, nil
}

// newAbortMarker returns the key of the result that prevents each later Decide of attempt.
func newAbortMarker(attempt twophase.AttemptID, deadline int64) RequestKey {
	marker := RequestKey{ID: attempt, Deadline: deadline}
	marker.fingerprint.operationType = uint8(cutlinev1.OperationSettle)
	return marker
}

// homePart is a decoded twophase.Decide.
type homePart struct {
	twophase.Decide
	request  *cutlinev1.TxnRequest
	accesses []cutlinev1.TxnAccess
	votes    []twophase.Vote
}

func decodeHomePart(memory *txnMemory, decide twophase.Decide) (home homePart, err error) {
	home = homePart{Decide: decide, votes: memory.votes.allocateSlice(len(decide.Votes))}
	for index, encoded := range decide.Votes {
		home.votes[index], err = twophase.DecodeVote(encoded)
		if err != nil {
			return home, err
		}
	}
	home.request, home.accesses, err = twophase.DecodePart(decide.Part, &memory.request)
	return home, err
}

// checkHomeKeys returns the outcome of a Decide whose keys are locked or in another cell, or with a stale vote.
func (c *Cell) checkHomeKeys(write *command, home *homePart) (outcome Outcome, mayExecute bool) {
	accesses := home.accesses
	if !twophase.IncludesAccesses(c.keys, accesses) || slices.ContainsFunc(home.votes, c.isVoteStale) {
		return c.reportAbort(write.key), false
	}
	lock, isLocked := c.commits.FindConflict(accesses...)
	if !isLocked {
		return Outcome{}, true
	}
	priority := twophase.Priority{Deadline: write.request.Deadline, RequestID: home.RequestID}
	if older, mustAbort := c.commits.FindOlderConflict(priority, accesses); mustAbort && len(home.votes) > 0 {
		return c.reportAbort(older.Key), false
	}
	return c.reportLock(lock), false
}

// isVoteStale reports whether a recovery may have lost the intent of vote, or the abort marker that has released it.
// A transaction above the lost interval would then be acknowledged, and lack that part.
func (c *Cell) isVoteStale(vote twophase.Vote) bool {
	maxAge := int64(maxVoteAge)
	if c.hasCorrectedRules {
		maxAge = MaxVoteAge
	}
	return c.precedesLoss(vote.Revision) || c.revision > vote.Revision+maxAge
}

// executeHomePart selects the branch, applies the writes of the home, and stores the response and the decision.
func (c *Cell) executeHomePart(
	memory *txnMemory, write *command, home *homePart, request *RequestKey, entryTime int64, observer Observer,
) Outcome {
	pending := c.newPartTransaction(memory, write.principal, c.revision, write.costLimit)
	response, failure := pending.evaluateHomePart(home)
	if home.IsReadOnly {
		request = nil
	}
	outcome := pending.finishCommand(request, response, failure, entryTime, observer)
	if outcome.code != codeTxnExecuted {
		return outcome
	}
	branch := selectBranch(response.Succeeded)
	var partKeys [][]byte
	for _, vote := range home.votes {
		if vote.Branches[branch].HasWrites {
			partKeys = append(partKeys, bytes.Clone(vote.Key))
		}
	}
	if len(partKeys) > 0 {
		verdict := twophase.NewCommitVerdict(branch)
		homeKey := bytes.Clone(write.key)
		c.commits.AddDecision(&twophase.Decision{
			Resolve: twophase.Resolve{Attempt: write.request.ID, Verdict: verdict, Revision: c.revision},
			HomeKey: homeKey, PartKeys: partKeys,
		})
		reportCommittedPart(observer, twophase.CommittedPart{Revision: c.revision, Key: homeKey, HomeKey: homeKey, PartKeys: partKeys})
	}
	return outcome
}

func selectBranch(areConditionsMet bool) twophase.Branch {
	if areConditionsMet {
		return twophase.SuccessBranch
	}
	return twophase.FailureBranch
}

// evaluateHomePart returns the response of the whole transaction, or the error of its first operation that fails.
func (t *transaction) evaluateHomePart(home *homePart) (*cutlinev1.TxnResponse, *cutlinev1.Error) {
	if failure := t.acceptLeaseChecks(home.request); failure != nil {
		return nil, failure
	}
	areConditionsMet, failure := t.evaluateConditions(home.request)
	if failure != nil {
		return nil, failure
	}
	for _, vote := range home.votes {
		areConditionsMet = areConditionsMet && vote.AreConditionsMet
	}
	branch := selectBranch(areConditionsMet)
	parts := make([]partResults, 1, 2) // A constant capacity keeps two parts on the stack.
	parts[0].results, parts[0].failure = t.executeOperations(branch.ListOperations(home.request))
	if parts[0].failure == errCostLimit {
		return nil, errCostLimit
	}
	votedRowCount := 0
	for index := range home.votes {
		parts = append(parts, decodePartResults(&home.votes[index], branch, t.revision))
		votedRowCount += home.votes[index].Branches[branch].VisitedRowCount
	}
	response := &cutlinev1.TxnResponse{Succeeded: areConditionsMet}
	response.Results, failure = t.mergePartResults(parts, home.PartIndexes[branch])
	if failure != nil {
		return nil, failure
	}
	if t.visitedRowCount+votedRowCount > cutlinev1.MaxTxnRows {
		return nil, newRowLimitError()
	}
	if size := response.SizeVT(); size > cutlinev1.MaxTxnBytes {
		return nil, newResponseSizeError(size)
	}
	return response, nil
}

// partResults holds the results of the operations of a part that precede failure, which may be nil.
type partResults struct {
	results []*cutlinev1.TxnResult
	failure *cutlinev1.Error
}

// decodePartResults gives the rows that the part has written the revision of the transaction, and starts their
// TTLs there.
func decodePartResults(vote *twophase.Vote, branch twophase.Branch, revision int64) (decoded partResults) {
	var response cutlinev1.TxnResponse
	err := response.UnmarshalVTUnsafe(vote.Branches[branch].Response)
	if encoded := vote.Branches[branch].Failure; err == nil && len(encoded) > 0 {
		decoded.failure = new(cutlinev1.Error)
		err = decoded.failure.UnmarshalVT(encoded)
	}
	if err != nil {
		return partResults{failure: newInvalidError("the vote of key %q is malformed", vote.Key)}
	}
	for _, result := range response.Results {
		for _, row := range result.Rows {
			if row.Revision == vote.Revision {
				row.Revision = revision
			}
			if row.CreateRevision == vote.Revision {
				row.CreateRevision = revision
			}
			if row.ExpiresAt < 0 && row.Revision == revision {
				row.ExpiresAt = min(revision-row.ExpiresAt, maxTime)
			}
		}
	}
	decoded.results = response.Results
	return decoded
}

// mergePartResults takes the next result of the part at each of partIndexes. It fails if any part has failed.
func (t *transaction) mergePartResults(
	parts []partResults, partIndexes []byte,
) ([]*cutlinev1.TxnResult, *cutlinev1.Error) {
	merged := t.memory.resultPointers.allocateSlice(len(partIndexes))[:0]
	for _, index := range partIndexes {
		if int(index) >= len(parts) || len(parts[index].results) == 0 && parts[index].failure == nil {
			return nil, newInvalidError("part %d has no result for operation %d", index, len(merged))
		}
		part := &parts[index]
		if len(part.results) == 0 {
			return nil, part.failure
		}
		merged = append(merged, part.results[0])
		part.results = part.results[1:]
	}
	// A part without operations in the branch may have failed in its conditions.
	for _, part := range parts {
		if part.failure != nil {
			return nil, part.failure
		}
	}
	return merged, nil
}

// applyResolve removes an intent, and applies its branch if the attempt has committed.
func (c *Cell) applyResolve(memory *txnMemory, write *command, observer Observer) (Outcome, error) {
	resolve, err := twophase.DecodeResolve(write.value)
	if err != nil {
		return Outcome{}, err
	}
	intent := c.commits.FindIntent(resolve.Attempt, write.key)
	if intent == nil {
		return Outcome{revision: c.revision}, nil
	}
	c.commits.RemoveIntent(intent)
	c.resolvedCount++
	if branch, isCommit := resolve.Verdict.GetBranch(); isCommit && intent.Revision < resolve.Revision {
		pending := c.newPartTransaction(memory, intent.Principal, resolve.Revision, NoCostLimit)
		if c.hasCorrectedRules {
			c.addCommitMarker(intent)
			pending.resolveDelay = c.revision - resolve.Revision
		}
		_, failure := pending.executeOperations(branch.ListOperations(intent.DecodePart(&memory.request)))
		if failure == nil {
			if len(pending.writes.versions) > 0 {
				reportCommittedPart(observer, twophase.CommittedPart{
					Revision: resolve.Revision, Key: bytes.Clone(intent.Key), HomeKey: bytes.Clone(intent.HomeKey),
				})
			}
			pending.commitWrites(observer)
		} else if len(c.lostIntervals) == 0 {
			// Only a recovery can keep a Prepare whose vote was not the one that the home received.
			panic(fmt.Sprintf("the part at key %q, prepared at revision %d and committed at %d, fails: %v",
				intent.Key, intent.Revision, resolve.Revision, failure))
		}
	}
	return Outcome{revision: c.revision}, nil
}

// applySettle returns the decision of an attempt, or else aborts it.
func (c *Cell) applySettle(write *command) (Outcome, error) {
	settle, err := twophase.DecodeSettle(write.value)
	if err != nil {
		return Outcome{}, err
	}
	if decision := c.commits.FindDecision(settle.Attempt); decision != nil {
		return Outcome{revision: decision.Revision, detail: int64(decision.Verdict)}, nil
	}
	marker := newAbortMarker(settle.Attempt, settle.Deadline)
	if _, exists := c.results.findOutcome(&marker); !exists && c.revision <= settle.Deadline {
		c.results.addOutcome(&marker, Outcome{revision: c.revision})
	}
	return Outcome{revision: c.revision, detail: int64(twophase.NoWrites)}, nil
}

func (c *Cell) applyForget(write *command) (Outcome, error) {
	attempts, err := twophase.DecodeForget(write.value)
	if err != nil {
		return Outcome{}, err
	}
	for _, attempt := range attempts {
		c.commits.RemoveDecision(attempt)
	}
	return Outcome{revision: c.revision}, nil
}

// reportAbort returns the outcome of a step whose attempt cannot continue because of key.
func (c *Cell) reportAbort(key []byte) Outcome {
	c.unstoredPayload = bytes.Clone(key)
	return Outcome{revision: c.revision, code: codeAborted}
}

// buildStepResult is BuildResult for a Prepare or a Decide.
func (c *Cell) buildStepResult(outcome Outcome, step *cutlinev1.Operation, buffer *ResultBuffer) *cutlinev1.Result {
	switch outcome.code {
	case codeAborted:
		result := buffer.startResult(outcome.revision)
		result.Counter = int64(twophase.Aborted)
		result.NextKey = c.unstoredPayload
		return result
	case codeUnstoredResponse:
		return buffer.buildTxnResult(outcome.revision, c.unstoredPayload)
	case codeUnstoredFailure:
		return newErrorResult(decodeFailure(c.unstoredPayload), outcome.revision)
	}
	result := c.buildRequestResult(outcome, step, buffer)
	if decision := c.commits.FindDecision(twophase.AttemptID(step.RequestId)); decision != nil && result.Error == nil {
		result.Counter = int64(decision.Verdict)
	}
	return result
}

// GetRequestDigest returns the twophase.Decide.RequestDigest of the TXN operation.
func GetRequestDigest(operation *cutlinev1.Operation) uint64 {
	return computeOperationFingerprint(operation).digest
}
