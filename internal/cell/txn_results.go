package cell

import (
	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/twophase"
)

// This file has the results that a transaction across key groups stores besides its first one. Only commands with
// hasCorrectedRules store them.

// Each seed derives the ID of one kind of result from the ID of its request. Checkpoints store those IDs.
const (
	replacedRefusalSeed = 1 + iota
	commitMarkerSeed
)

func deriveRequestKey(request RequestKey, seed uint64) RequestKey {
	request.ID = xxh3.Hash128Seed(request.ID[:], seed).Bytes()
	return request
}

// newCommitMarker returns the key of the result which shows that the cell has applied a part of the request of intent.
// A recovery of the home can lose the response, and a retry would then apply that part again.
func newCommitMarker(intent *twophase.Intent) RequestKey {
	request := RequestKey{ID: intent.Priority.RequestID, Deadline: intent.Priority.Deadline}
	request.fingerprint = fingerprint{uint8(cutlinev1.OperationResolve), xxh3.Hash(intent.HomeKey)}
	return deriveRequestKey(request, commitMarkerSeed)
}

// addCommitMarker follows the commit of intent. After the deadline of its request, no Prepare executes.
func (c *Cell) addCommitMarker(intent *twophase.Intent) {
	if marker := newCommitMarker(intent); c.revision <= marker.Deadline && !c.results.hasOutcome(&marker) {
		c.results.addOutcome(&marker, Outcome{revision: c.revision})
	}
}

// findTxnOutcome is resultSet.findOutcome for any request, which may be a transaction.
//
// A refusal because of the key groups holds for each copy of the TXN command, but a Decide of the same request may still
// execute. isReplaceable is set for such a refusal, until that Decide has stored its result under replacedRefusalSeed.
func (c *Cell) findTxnOutcome(request *RequestKey) (outcome Outcome, isFound, isReplaceable bool) {
	outcome, isFound = c.results.findOutcome(request)
	if outcome.code != codeTxnFailed || !IsKeyGroupError(decodeFailure(c.results.getPayload(request.Deadline, outcome))) {
		return outcome, isFound, false
	}
	if replacement, isReplaced := c.results.findOutcome(new(deriveRequestKey(*request, replacedRefusalSeed))); isReplaced {
		return replacement, true, false
	}
	return outcome, true, true
}
