package cell

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/twophase"
)

// stepHarness has two cells. The home has the keys below "m", and the part the others, where each "t/X/" is a group.
type stepHarness struct {
	t          *testing.T
	home, part *expiryHarness
	idCount    int
}

func newStepHarness(t *testing.T) *stepHarness {
	h := &stepHarness{t: t, home: newExpiryHarness(t), part: newExpiryHarness(t)}
	h.home.cell.keys.End = []byte("m")
	h.part.cell.keys.Start = []byte("m")
	return h
}

func (h *stepHarness) require(condition bool, format string, arguments ...any) {
	h.t.Helper()
	if !condition {
		h.t.Fatalf(format, arguments...)
	}
}

func (h *stepHarness) findOwner(key []byte) *expiryHarness {
	if h.home.cell.keys.Contains(key) {
		return h.home
	}
	return h.part
}

func (h *stepHarness) executeOperation(operation *cutlinev1.Operation) *cutlinev1.Result {
	owner := h.findOwner(operation.Key)
	if !operation.Type.IsWrite() {
		return owner.cell.Read(operation, cutlinev1.PageBytes, new(ResultBuffer)).Clone()
	}
	return owner.applyOperation(operation)
}

func (h *stepHarness) putKey(key, value string) *cutlinev1.Result {
	return h.executeOperation(&cutlinev1.Operation{Type: put, Key: []byte(key), Value: []byte(value)})
}

func (h *stepHarness) getKey(key string) *cutlinev1.Result {
	return h.executeOperation(&cutlinev1.Operation{Type: get, Key: []byte(key)})
}

// requireValue takes "" for an absent key.
func (h *stepHarness) requireValue(key, expected string) *cutlinev1.Row {
	h.t.Helper()
	result := h.getKey(key)
	h.require(result.Error == nil && string(result.Row.GetValue()) == expected, "key %q is %v; expected %q", key, result, expected)
	return result.Row
}

func (h *stepHarness) requireLocked(result *cutlinev1.Result) {
	h.t.Helper()
	h.require(result.Error.IsKeyLocked() && result.Revision == 0, "the result is %v; expected a locked key", result)
}

func (h *stepHarness) requireVerdict(result *cutlinev1.Result, expected twophase.Verdict) *cutlinev1.Result {
	h.t.Helper()
	h.require(result.Error == nil && twophase.Verdict(result.Counter) == expected, "the result is %v; expected verdict %d", result, expected)
	return result
}

func (h *stepHarness) newID() [cutlinev1.RequestIDBytes]byte {
	h.idCount++
	return [cutlinev1.RequestIDBytes]byte(fmt.Appendf(nil, "txn-%012d", h.idCount))
}

// stepAttempt sends the steps of one attempt, in the order that a test selects.
type stepAttempt struct {
	*stepHarness
	id          twophase.AttemptID
	request     *cutlinev1.Operation
	plan        *twophase.Plan
	votes       [][]byte
	highestVote int64
}

// startRequest returns the first attempt of txn, which is younger than all earlier requests.
func (h *stepHarness) startRequest(txn client.Txn) *stepAttempt {
	request, err := txn.BuildOperation()
	h.require(err == nil, "build the transaction: %v", err)
	requestID := h.newID()
	request.RequestId = requestID[:]
	request.Deadline = h.home.now + 10*second
	return h.startAttempt(request)
}

func (h *stepHarness) startAttempt(request *cutlinev1.Operation) *stepAttempt {
	decoded, _ := request.DecodeTxn()
	plan := new(twophase.Plan)
	err := plan.DivideRequest(h.part.cell.keyGroups, decoded, decoded.SelectHomeKey(request.End))
	h.require(err == nil, "divide the transaction: %v", err)
	return &stepAttempt{stepHarness: h, id: h.newID(), request: request, plan: plan, votes: make([][]byte, len(plan.Parts)-1)}
}

// startTransfer increments each of keys. The first is the home.
func (h *stepHarness) startTransfer(keys ...string) *stepAttempt {
	var txn client.Txn
	for _, key := range keys {
		txn.Then = append(txn.Then, client.OpIncrement(key, 1))
	}
	return h.startRequest(txn)
}

func (a *stepAttempt) preparePart(index int) *cutlinev1.Result {
	prepare := twophase.Prepare{
		RequestID: [cutlinev1.RequestIDBytes]byte(a.request.RequestId),
		HomeKey:   a.plan.Parts[0].Key, IsOnlyPrepare: len(a.votes) == 1,
	}
	prepare.Part, _ = a.plan.Parts[index].Request.MarshalVT()
	result := a.executeOperation(&cutlinev1.Operation{
		Type: cutlinev1.OperationPrepare, Key: a.plan.Parts[index].Key, Value: prepare.Encode(),
		RequestId: a.id[:], Deadline: a.request.Deadline,
	})
	if vote, err := twophase.DecodeVote(result.Row.GetValue()); err == nil {
		a.votes[index-1] = result.Row.Value
		a.highestVote = max(a.highestVote, vote.Revision)
	}
	return result
}

func (a *stepAttempt) prepareParts() *stepAttempt {
	a.t.Helper()
	for index := range a.votes {
		a.requireVerdict(a.preparePart(index+1), twophase.NoWrites)
	}
	return a
}

func (a *stepAttempt) sendDecide() *cutlinev1.Result {
	decide := twophase.Decide{
		RequestID: [cutlinev1.RequestIDBytes]byte(a.request.RequestId), RequestDigest: GetRequestDigest(a.request),
		IsReadOnly: !a.request.Type.IsWrite(), PartIndexes: a.plan.PartIndexes, Votes: a.votes,
	}
	decide.Part, _ = a.plan.Parts[0].Request.MarshalVT()
	return a.executeOperation(&cutlinev1.Operation{
		Type: cutlinev1.OperationDecide, Key: a.plan.Parts[0].Key, Value: decide.AppendEncoding(nil),
		RequestId: a.id[:], Deadline: a.request.Deadline, AfterRevision: a.highestVote,
	})
}

func (a *stepAttempt) sendSettle() *cutlinev1.Result {
	intent := twophase.Intent{Attempt: a.id, HomeKey: a.plan.Parts[0].Key, Revision: a.highestVote}
	intent.Priority.Deadline = a.request.Deadline
	return a.executeOperation(intent.BuildSettle())
}

func (a *stepAttempt) resolveParts(answer *cutlinev1.Result) {
	resolve := twophase.NewResolve(a.id, answer)
	for _, part := range a.plan.Parts[1:] {
		a.requireVerdict(a.executeOperation(resolve.BuildOperation(part.Key)), twophase.NoWrites)
	}
}

// continueAsChild splits the cell of h at key, and replaces it by the child. It returns the parent, or nil if the split
// is rejected.
func (h *expiryHarness) continueAsChild(key string) (parent *Cell) {
	split := directory.Split{Key: []byte(key), Child: directory.FirstChildID}
	split.Membership.Voters = []directory.ReplicaID{1}
	_, state, err := h.cell.ApplySplit(EncodeSplitEntry(h.now, split))
	if err != nil || state == nil {
		return nil
	}
	divider := h.cell.NewDivider(state.Range, 1)
	divider.SetState(state)
	for isCaughtUp := false; !isCaughtUp; {
		isCaughtUp = divider.CopyBatch()
	}
	parent = h.cell
	h.cell = divider.Finish()
	return parent
}

func TestStepsCommitAtOneRevision(t *testing.T) {
	for _, partLead := range []int64{-second, second} {
		h := newStepHarness(t)
		h.part.now += partLead
		previous := h.putKey("t/1/old", "old")
		attempt := h.startRequest(client.Txn{
			If: []client.Condition{client.KeyAbsent("x")},
			Then: []client.Op{
				client.OpPut("x", []byte("new")), client.OpIncrement("a", 5), client.OpGet("x"),
				client.OpDeleteRange(client.Prefix("t/1/")),
			},
		}).prepareParts()
		h.part.restartCell()
		answer := h.requireVerdict(attempt.sendDecide(), twophase.CommitSuccess)
		h.home.restartCell()
		h.require(h.part.cell.GetResolvedRevision(keyspace.Range{}) < answer.Revision, "the part is resolved before its Resolve")
		attempt.resolveParts(attempt.sendSettle())

		response, _ := answer.DecodeTxn()
		readBack := response.Results[2].Rows[0]
		revisions := []int64{readBack.Revision, readBack.CreateRevision, h.requireValue("a", "5").Revision, h.requireValue("x", "new").Revision}
		h.require(slices.Equal(slices.Compact(revisions), []int64{answer.Revision}), "the revisions are %v; expected %d", revisions, answer.Revision)
		h.require(answer.Revision > previous.Revision, "revision %d follows %d", answer.Revision, previous.Revision)
		h.require(response.Results[1].Counter == 5 && response.Results[3].Count == 1, "the response is %v", response)
		h.requireValue("t/1/old", "")
		next := h.putKey("x", "next")
		h.require(next.Revision > answer.Revision, "revision %d follows %d", next.Revision, answer.Revision)
	}
}

func TestStepsSelectOneBranchOrFail(t *testing.T) {
	h := newStepHarness(t)
	attempt := h.startRequest(client.Txn{
		If:   []client.Condition{client.KeyExists("y")},
		Then: []client.Op{newPutOp("a"), newPutOp("x")}, Else: []client.Op{client.OpPut("x", []byte("else"))},
	}).prepareParts()
	attempt.resolveParts(h.requireVerdict(attempt.sendDecide(), twophase.CommitFailure))
	h.requireValue("a", "")
	h.requireValue("x", "else")

	attempt = h.startRequest(client.Txn{HomeKey: "a", Then: []client.Op{
		newPutOp("x"), client.OpIncrement("y", 2, client.WithMax(1)), client.OpIncrement("a", 2, client.WithMax(0)),
	}}).prepareParts()
	answer := attempt.sendDecide()
	h.require(strings.Contains(answer.Error.GetMessage(), `counter "y"`), "the result is %v; expected the first failure", answer)
	attempt.resolveParts(answer)
	h.requireValue("x", "else")
}

func TestStepsAbortStaysFinal(t *testing.T) {
	for name, abort := range map[string]func(*stepHarness) *stepAttempt{
		"settle": func(h *stepHarness) *stepAttempt {
			attempt := h.startTransfer("b", "x").prepareParts()
			attempt.resolveParts(h.requireVerdict(attempt.sendSettle(), twophase.NoWrites))
			return attempt
		},
		"conflict": func(h *stepHarness) *stepAttempt {
			older := h.startTransfer("y", "b").prepareParts()
			attempt := h.startTransfer("b", "x").prepareParts()
			attempt.resolveParts(h.requireVerdict(attempt.sendDecide(), twophase.Aborted))
			older.resolveParts(older.sendSettle())
			return attempt
		},
		"marker in a lost interval": func(h *stepHarness) *stepAttempt {
			attempt := h.startTransfer("b", "x").prepareParts()
			attempt.resolveParts(&cutlinev1.Result{})
			h.require(h.home.cell.Apply(EncodeLossEntry(h.home.now+second), h.home) == nil, "the loss entry failed")
			h.home.now += 2 * second
			return attempt
		},
		"intent in a lost interval": func(h *stepHarness) *stepAttempt {
			attempt := h.startTransfer("b", "x").prepareParts()
			attempt.resolveParts(&cutlinev1.Result{})
			h.home.now += 3 * second
			return attempt
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newStepHarness(t)
			attempt := abort(h)
			h.home.restartCell()
			h.home.continueAsChild("b")
			h.requireVerdict(attempt.sendDecide(), twophase.Aborted)
			h.requireValue("b", "")
			h.requireValue("x", "")
		})
	}
}

func TestStepsTakeEffectAtMostOnce(t *testing.T) {
	h := newStepHarness(t)
	attempt := h.startTransfer("a", "x").prepareParts()
	firstVote := attempt.votes[0]
	h.require(bytes.Equal(attempt.preparePart(1).Row.GetValue(), firstVote), "a repeated Prepare has another vote")
	answer := h.requireVerdict(attempt.sendDecide(), twophase.CommitSuccess)
	h.require(attempt.sendDecide().String() == answer.String(), "a repeated Decide has another result")
	attempt.resolveParts(answer)
	// A delayed copy of the Prepare arrives before the Forget.
	attempt.prepareParts().resolveParts(h.requireVerdict(attempt.sendSettle(), twophase.CommitSuccess))

	retry := h.startAttempt(attempt.request).prepareParts()
	repeated := h.requireVerdict(retry.sendDecide(), twophase.NoWrites)
	h.require(repeated.Revision == answer.Revision && bytes.Equal(repeated.Row.Value, answer.Row.Value), "the retry has %v", repeated)
	retry.resolveParts(repeated)
	h.require(h.executeOperation(attempt.request).Revision == answer.Revision, "a retry as one group lacks the stored result")
	h.requireValue("a", "1")
	h.requireValue("x", "1")
}

func TestStepsKeepDecisionUntilForget(t *testing.T) {
	h := newStepHarness(t)
	attempt := h.startTransfer("b", "x").prepareParts()
	attempt.sendDecide()
	h.home.now += 1000 * second
	h.putKey("c", "later")
	h.require(h.home.continueAsChild("b").commits.IsEmpty(), "the parent keeps the decision")
	h.require(h.part.continueAsChild("x").commits.IsEmpty(), "the parent keeps the intent")
	h.require(attempt.sendDecide().Error.GetCode() == outcomeUnknown, "a Decide after its deadline has a verdict")
	attempt.resolveParts(h.requireVerdict(attempt.sendSettle(), twophase.CommitSuccess))
	h.requireValue("x", "1")
	h.executeOperation(twophase.Forget{attempt.id}.BuildOperation([]byte("b")))
	h.require(h.home.cell.commits.IsEmpty() && h.part.cell.commits.IsEmpty(), "state remains after the Forget")
}

func TestStepsWaitOnlyForYoungerHolders(t *testing.T) {
	h := newStepHarness(t)
	olderHome, older := h.startTransfer("x", "c").prepareParts(), h.startTransfer("a", "x", "y")
	h.startTransfer("b", "x").prepareParts()
	h.requireLocked(older.preparePart(1))
	h.requireLocked(olderHome.sendDecide())
	h.requireVerdict(h.startTransfer("a", "x", "y").preparePart(1), twophase.Aborted)
	h.requireVerdict(h.startTransfer("x", "d").prepareParts().sendDecide(), twophase.Aborted)
	// This one is younger too, but holds no other lock.
	h.requireLocked(h.startTransfer("a", "x").preparePart(1))
}

func TestStepsOfReadOnlyTxnShareLocks(t *testing.T) {
	h := newStepHarness(t)
	h.home.now += second
	h.putKey("x", "1")
	read := client.Txn{Then: []client.Op{client.OpGet("a"), client.OpGet("x")}}
	first, other := h.startRequest(read).prepareParts(), h.startRequest(read).prepareParts()
	h.requireValue("x", "1")
	other.resolveParts(&cutlinev1.Result{})
	h.requireLocked(h.putKey("x", "2"))
	answer := h.requireVerdict(first.sendDecide(), twophase.NoWrites)
	h.require(h.home.cell.GetTxnResultBytes() == 0 && h.home.cell.commits.IsEmpty(), "the home stores a read-only transaction")
	first.resolveParts(first.sendSettle())
	next := h.putKey("x", "2")
	h.require(next.Revision > answer.Revision, "revision %d follows the read at %d", next.Revision, answer.Revision)
}

func TestStepsRejectSplitInsideIntent(t *testing.T) {
	h := newStepHarness(t)
	attempt := h.startTransfer("a", "t/1/a", "t/1/z").prepareParts()
	late := h.startTransfer("a", "t/1/z", "t/1/a")
	h.part.applyOperation(NewKeyGroupsOperation(keyspace.KeyGroups{Version: 2}))
	h.require(h.part.continueAsChild("t/1/m") == nil, "a split has divided an intent")
	attempt.resolveParts(attempt.sendDecide())
	h.require(h.part.continueAsChild("t/1/m") != nil, "the split is rejected after the Resolve")
	h.requireVerdict(late.preparePart(1), twophase.Aborted)
}

func TestStepsOverCostLimitHaveNoEffect(t *testing.T) {
	h := newStepHarness(t)
	h.putKey("x", strings.Repeat("v", 1000))
	part, _ := client.Txn{Then: []client.Op{client.OpGet("x")}}.BuildOperation()
	prepare := &cutlinev1.Operation{Type: cutlinev1.OperationPrepare, Key: part.Key, Deadline: distantDeadline}
	prepare.Value = (&twophase.Prepare{Part: part.Value}).Encode()
	observer := &harness{t: t, records: map[string]record.Record{}}
	h.require(h.part.cell.Apply(AppendBoundedTxn(encodeEntry(1), prepare, 999), observer) == nil, "Apply failed")
	h.require(observer.outcomes[0].IsOverCostLimit() && !h.part.cell.HasIntents(), "the outcome is %+v", observer.outcomes[0])
}

func TestStepsWithMalformedValuesHaveNoEffect(t *testing.T) {
	h := newStepHarness(t)
	for stepType := cutlinev1.OperationPrepare; stepType.IsCommitStep(); stepType++ {
		result := h.executeOperation(&cutlinev1.Operation{Type: stepType, Key: []byte("x"), Value: []byte("short")})
		h.require(result.Error.GetCode() == invalid && h.part.cell.commits.IsEmpty(), "type %d has the result %v", stepType, result)
	}
}

// BenchmarkTwoPhaseApply applies the three commands of a transaction with an increment and a put, among 200 intents.
func BenchmarkTwoPhaseApply(b *testing.B) {
	const batchSize = 200
	subject, observer := newExpiryHarness(b).cell, historyDiscarder{}
	var prepares, decides, resolves []*cutlinev1.Operation
	var attempts twophase.Forget
	applyEntry := func(entryTime int64, steps []*cutlinev1.Operation) {
		b.StopTimer()
		entry := encodeEntry(entryTime)
		for _, step := range steps {
			step.Deadline = entryTime + second
			if step.Type.HasCostLimit() {
				entry = AppendBoundedTxn(entry, step, NoCostLimit)
			} else {
				entry = AppendCommand(entry, step)
			}
		}
		b.StartTimer()
		if err := subject.Apply(entry, observer); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportAllocs()
	for count, now := 0, int64(second); count < b.N; count += batchSize {
		b.StopTimer()
		prepares, decides, resolves, attempts = nil, nil, nil, nil
		for index := range batchSize {
			id := twophase.AttemptID(fmt.Appendf(nil, "%016d", count+index))
			home, _ := client.Txn{Then: []client.Op{client.OpIncrement(fmt.Sprint("a/", index), 1)}}.BuildOperation()
			part, _ := client.Txn{Then: []client.Op{client.OpPut(fmt.Sprint("x/", index), make([]byte, 100))}}.BuildOperation()
			vote := twophase.Vote{Key: part.Key, Revision: now, AreConditionsMet: true}
			vote.Branches[0].HasWrites = true
			vote.Branches[0].Response, _ = (&cutlinev1.TxnResponse{Results: []*cutlinev1.TxnResult{{}}}).MarshalVT()
			prepare := twophase.Prepare{HomeKey: home.Key, Part: part.Value}
			decide := twophase.Decide{RequestID: id, Part: home.Value, Votes: [][]byte{vote.Encode()}}
			decide.RequestID[0] = 'r'
			decide.PartIndexes[0] = []byte{0, 1}
			resolve := twophase.Resolve{Attempt: id, Verdict: twophase.CommitSuccess, Revision: now + second}
			prepares = append(prepares, &cutlinev1.Operation{Type: cutlinev1.OperationPrepare, Key: part.Key, Value: prepare.Encode(), RequestId: id[:]})
			decides = append(decides, &cutlinev1.Operation{Type: cutlinev1.OperationDecide, Key: home.Key, Value: decide.AppendEncoding(nil), RequestId: id[:]})
			resolves = append(resolves, resolve.BuildOperation(part.Key))
			attempts = append(attempts, id)
		}
		applyEntry(now, prepares)
		applyEntry(now+second, decides)
		applyEntry(now+2*second, append(resolves, attempts.BuildOperation([]byte("a"))))
		now += 3 * second
	}
	if row := subject.Read(&cutlinev1.Operation{Type: get, Key: []byte("x/0")}, 1, new(ResultBuffer)).Row; row == nil {
		b.Fatal("no transaction has committed")
	}
}

type historyDiscarder struct{}

func (historyDiscarder) HandleVersion(*record.Record) {}

func (historyDiscarder) HandleOutcome(*RequestKey, Outcome) {}
