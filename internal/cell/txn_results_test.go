package cell

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/twophase"
)

// runStepsWithBothRules also shows that the commands of release 0.4 keep their results.
func runStepsWithBothRules(t *testing.T, run func(h *stepHarness, hasCorrectedRules bool)) {
	for _, hasCorrectedRules := range []bool{false, true} {
		t.Run(fmt.Sprint("hasCorrectedRules=", hasCorrectedRules), func(t *testing.T) {
			h := newStepHarness(t)
			h.home.hasCorrectedRules, h.part.hasCorrectedRules = hasCorrectedRules, hasCorrectedRules
			run(h, hasCorrectedRules)
		})
	}
}

func TestCommittedPartRefusesRetry(t *testing.T) {
	runStepsWithBothRules(t, func(h *stepHarness, hasCorrectedRules bool) {
		first := h.startTransfer("a", "x").prepareParts()
		first.resolveParts(first.sendDecide())
		h.part.restartCell()
		expected := twophase.NoWrites
		if hasCorrectedRules {
			expected = twophase.AlreadyCommitted
		}
		h.requireVerdict(h.startAttempt(first.request).preparePart(1), expected)
		h.require(h.part.cell.HasIntents() != hasCorrectedRules, "the cell has the intents %v", h.part.cell.commits.ListIntents())
	})
}

func TestDecideReplacesRefusalOfKeyGroups(t *testing.T) {
	runStepsWithBothRules(t, func(h *stepHarness, hasCorrectedRules bool) {
		attempt := h.startTransfer("a", "b")
		sendTxn := func() *cutlinev1.Result {
			h.home.operation = attempt.request
			entry := AppendBoundedTxn(encodeEntry(h.home.now), attempt.request, NoCostLimit)
			EnableFingerprint(entry[len(encodeEntry(h.home.now)):])
			h.require(h.home.cell.Apply(entry, h.home) == nil, "the entry is malformed")
			return h.home.result
		}
		h.require(IsKeyGroupError(sendTxn().Error), "the transaction has the result %v", h.home.result)
		answer := attempt.prepareParts().sendDecide()
		h.require((answer.Error == nil) == hasCorrectedRules, "the Decide has the result %v", answer)
		attempt.resolveParts(answer)
		h.home.restartCell()
		h.require(sendTxn().Revision == answer.Revision, "the retry has the result %v; expected %v", h.home.result, answer)
		h.require(attempt.sendDecide().Revision == answer.Revision, "the repeated Decide has the result %v", h.home.result)
	})
}

func TestRowLimitCoversAllParts(t *testing.T) {
	runStepsWithBothRules(t, func(h *stepHarness, hasCorrectedRules bool) {
		for index := range cutlinev1.MaxTxnRows {
			h.putKey(fmt.Sprintf("t/%d/%d", index%2, index), "")
		}
		h.putKey("t/2/0", "")
		attempt := h.startRequest(client.Txn{Then: []client.Op{
			client.OpIncrement("a", 1), client.OpDeleteRange(client.Prefix("t/0/")), client.OpDeleteRange(client.Prefix("t/1/")),
			client.OpDeleteRange(client.Prefix("t/2/")),
		}})
		answer := attempt.prepareParts().sendDecide()
		isInvalid := answer.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID
		h.require(isInvalid == hasCorrectedRules, "the Decide has the error %v", answer.Error)
	})
}

func TestTTLOutsideHomeStartsAtRevisionOfTransaction(t *testing.T) {
	const ttl, resolveDelay = 3 * second, 900 * millisecond
	runStepsWithBothRules(t, func(h *stepHarness, hasCorrectedRules bool) {
		h.part.reportCommits()
		h.part.putSlowly("y", 60*second, 0)
		keptDeadline := h.getKey("y").Row.ExpiresAt
		attempt := h.startRequest(client.Txn{Then: []client.Op{
			client.OpIncrement("a", 1), client.OpPut("x", nil, client.WithTTL(ttl*time.Microsecond)), client.OpGet("x"),
			client.OpIncrement("y", 1), client.OpGet("y"),
		}}).prepareParts()
		h.home.now += 100 * millisecond
		answer := attempt.sendDecide()
		h.part.now += resolveDelay
		resolvedAt := h.part.now
		h.part.commitSlowly(0, func() { attempt.resolveParts(answer) })
		response, _ := answer.DecodeTxn()
		returned, stored := response.Results[2].Rows[0].ExpiresAt, h.getKey("x").Row.ExpiresAt
		isConsistent := returned == answer.Revision+ttl && stored == returned
		h.require(isConsistent == hasCorrectedRules, "revision %d has returned the deadline %d, and stored %d", answer.Revision, returned, stored)
		h.require(response.Results[4].Rows[0].ExpiresAt == keptDeadline, "the increment has returned %v", response.Results[4])
		// The home may have committed just before the Resolve, and the next leader has not timed it.
		h.part.reportCommits()
		h.part.restartCell()
		h.part.checkExpiryTime(h.part.measureExpiries(2*ttl), "x", resolvedAt+ttl, minGracePeriod)
	})
}

func TestListPassesNewLockWithoutRow(t *testing.T) {
	h := newStepHarness(t)
	h.putKey("t/1/a", "1")
	h.putKey("t/1/b", "1")
	h.putKey("z", "1")
	firstRevision := h.part.cell.GetRevision()
	h.startRequest(client.Txn{Then: []client.Op{
		client.OpIncrement("a", 1), client.OpDeleteRange(client.Prefix("t/1/")), client.OpPut("x", nil),
	}}).prepareParts()
	var keys []string
	for start := []byte("m"); start != nil; {
		page := h.part.cell.RepeatRead(&cutlinev1.Operation{Type: list, Key: start}, firstRevision, cutlinev1.PageBytes, new(ResultBuffer))
		h.require(page.Error == nil, "the page from %q has the error %v", start, page.Error)
		for _, row := range page.Rows {
			keys = append(keys, string(row.Key))
		}
		start = page.NextKey
	}
	h.require(fmt.Sprint(keys) == "[t/1/a t/1/b z]", "the list has the keys %q", keys)
}

// The gateway must not take this refusal for the result of an earlier attempt, which the other cell may have.
func TestRefusalOfDividedGroupIsKeyGroupError(t *testing.T) {
	h := newStepHarness(t)
	h.part.cell.keys.End = []byte("t/1/b")
	request, _ := client.Txn{Then: []client.Op{client.OpPut("t/1/a", nil), client.OpIncrement("t/1/b", 1)}}.BuildOperation()
	failure := h.part.applyOperation(request).Error
	h.require(IsKeyGroupError(failure), "the transaction has the error %v", failure)
}

func TestOnlyCorrectedHomeAcceptsVoteFromRegionThatIsBehind(t *testing.T) {
	for _, test := range []struct {
		hasCorrectedRules bool
		age               int64
		isAborted         bool
	}{{false, maxVoteAge + 100*millisecond, true}, {true, MaxVoteAge - 100*millisecond, false}, {true, MaxVoteAge + 100*millisecond, true}} {
		h := newStepHarness(t)
		h.home.hasCorrectedRules = test.hasCorrectedRules
		attempt := h.startTransfer("a", "x").prepareParts()
		h.home.now += test.age
		answer := attempt.sendDecide()
		h.require(answer.Error == nil && (twophase.Verdict(answer.Counter) == twophase.Aborted) == test.isAborted, "%+v has the answer %v", test, answer)
	}
}
