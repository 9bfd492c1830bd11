package gateway

import (
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
)

// A read that goes to the leader of its cell needs no quorum round there. This node samples the terms of the other
// voters meanwhile, and checks the leader's claim with them. multiraft.LeaderClaim has the safety argument.

// claimedResult is a result that is valid only if the claim of leader is confirmed.
type claimedResult struct {
	leader  directory.NodeID
	claim   multiraft.LeaderClaim
	encoded []byte
}

// heldResult is a claimed result that has arrived before the terms.
type heldResult struct {
	call    *call
	encoded []byte
}

// queryTerms starts the query for an attempt of c on the replica of node. It returns the zero TermQuery if that
// replica should run the quorum round.
func (f *FrontEnd) queryTerms(c *call, node directory.NodeID) multiraft.TermQuery {
	isFirstRead := !c.operation.Type.IsWrite() && c.failureCount == 0 && !c.needsQuorumRound
	isRegionalLeader := c.route.remoteNodes == nil && node == directory.NodeID(c.route.leaderHint.Load())
	if !isFirstRead || !isRegionalLeader || c.route.hasLocalMember {
		return multiraft.TermQuery{}
	}
	return f.confirmer.QueryTerms(c.route.cellID, c.route.cell.Membership.Voters, node)
}

// checkClaim ends attempt with claimed, once its claim is confirmed.
func (f *FrontEnd) checkClaim(attempt forwardedAttempt, claimed claimedResult) {
	c := attempt.call
	if !attempt.query.IsActive() {
		c.abandonAttempt("made a claim that was not requested")
		return
	}
	switch attempt.query.CheckClaim(claimed.claim, claimed.leader) {
	case multiraft.VerdictConfirmed:
		f.finishForwarded(c, claimed.encoded)
	case multiraft.VerdictRejected:
		f.repeatWithQuorumRound(c)
	case multiraft.VerdictPending:
		held := f.memory.heldResults.takeValue()
		held.call = c
		held.encoded = append(held.encoded, claimed.encoded...)
		f.confirmer.AwaitVerdict(attempt.query, claimed.claim, claimed.leader, held)
	}
}

// HandleVerdict implements multiraft.ClaimWaiter.
func (h *heldResult) HandleVerdict(verdict multiraft.Verdict) {
	f := h.call.front
	if verdict == multiraft.VerdictConfirmed {
		f.finishForwarded(h.call, h.encoded)
	} else {
		f.repeatWithQuorumRound(h.call)
	}
	*h = heldResult{encoded: emptyBuffer(h.encoded, maxRetainedBytes)}
	f.memory.heldResults.releaseValue(h)
}

func (f *FrontEnd) repeatWithQuorumRound(c *call) {
	c.needsQuorumRound = true
	// The queried voters may be those of an earlier membership.
	f.gateway.lookUpRoute(c.route, c.key)
	f.restartCall(c)
}
