package gateway

import (
	"bytes"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
)

// splitRequest asks the replicas of a cell in turn, until one has applied the split.
type splitRequest struct {
	gateway      *Gateway
	authorID     uint32
	key          []byte
	deadline     time.Duration
	attemptCount int
	isSent       bool
	// needsConfirmation is set while the routes have had key as a boundary from the start. A merge may have removed it,
	// and an automatic one must not do so later.
	needsConfirmation bool
	done              func(*directory.Cell, *cutlinev1.Error)
}

// SplitCell makes key the first key of a cell, and returns that cell. It succeeds if key already
// is one, and does not need the root. After OUTCOME_UNKNOWN the split may still take effect.
// authorID is directory.Split.AuthorID.
func (g *Gateway) SplitCell(
	authorID uint32, key []byte, timeout time.Duration, done func(*directory.Cell, *cutlinev1.Error),
) {
	if err := cutlinev1.ValidateKey(key); err != nil {
		done(nil, err)
		return
	}
	deadline := g.config.Clock.GetElapsed() + timeout
	request := &splitRequest{gateway: g, authorID: authorID, key: key, deadline: deadline, done: done}
	routes := g.routes.Load()
	request.needsConfirmation = bytes.Equal(routes.findRoute(key).cell.Range.Start, key)
	request.startAttempt()
}

func (r *splitRequest) startAttempt() {
	g := r.gateway
	owner := g.routes.Load().findRoute(r.key)
	if bytes.Equal(owner.cell.Range.Start, r.key) && !r.needsConfirmation {
		r.done(owner.cell, nil)
		return
	}
	if r.attemptCount > 0 {
		g.lookUpRoute(owner, r.key)
	}
	target := g.selectVoter(owner.cell, r.attemptCount)
	if target == 0 {
		r.finishAttempt(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no node of cell %d is reachable", owner.cell.ID))
		return
	}
	r.isSent = true
	endpoint := g.config.Endpoint
	timeout := min(replicaTimeout, r.deadline-g.config.Clock.GetElapsed())
	method, payload := peer.MethodSplit, r.key
	if r.authorID != 0 {
		method, payload = peer.MethodAuthoredSplit, append(codec.AppendUint(nil, uint64(r.authorID)), r.key...)
	}
	// After one round, a voter that is down for this node is asked through another, because it may be the leader.
	voters := owner.cell.Membership.Voters
	destination := voters[r.attemptCount%len(voters)].GetNode()
	if roundCount := r.attemptCount / len(voters); roundCount > 0 && destination != target {
		relay := findVoter(owner.cell, roundCount, func(node directory.NodeID) bool { return node != g.self && endpoint.IsLive(node) })
		if relay != 0 {
			relayed := peer.EncodeRelayRequest(destination, method, payload, timeout)
			endpoint.Call(relay, peer.MethodRelay, relayed, timeout, r.finishAttempt)
			return
		}
	}
	endpoint.Call(target, method, payload, timeout, r.finishAttempt)
}

func (r *splitRequest) finishAttempt(hint []byte, err error) {
	g := r.gateway
	if err == nil {
		// The look-up of the next attempt removes the route of an absorbed cell.
		r.needsConfirmation = g.addRouteAnswer(r.key, hint) != 0
	} else if refusal := cutlinev1.FindError(err); refusal.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID {
		r.done(nil, refusal)
		return
	}
	r.attemptCount++
	switch delay := getRetryDelay(r.attemptCount); {
	case g.config.Clock.GetElapsed()+delay < r.deadline:
		g.config.Loop.PostAfter(delay, r.startAttempt)
	case r.isSent:
		r.done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the split at key %q was not confirmed before the timeout; the last attempt: %v", r.key, err))
	default:
		r.done(nil, cutlinev1.ConvertError(err))
	}
}

func (g *Gateway) serveSplit(from directory.NodeID, key []byte, respond func([]byte, error)) {
	g.requestLocalSplit(from, 0, key, respond)
}

func (g *Gateway) serveAuthoredSplit(from directory.NodeID, payload []byte, respond func([]byte, error)) {
	reader := codec.NewReader(payload)
	authorID, key := uint32(reader.ReadUint()), reader.ReadRest()
	if err := reader.Finish(); err != nil {
		respond(nil, err)
		return
	}
	g.requestLocalSplit(from, authorID, key, respond)
}

func (g *Gateway) requestLocalSplit(from directory.NodeID, authorID uint32, key []byte, respond func([]byte, error)) {
	g.config.Replicas.RequestSplit(g.routes.Load().findRoute(key).cell.ID, authorID, key, func(refusal *cutlinev1.Error) {
		if refusal != nil {
			respond(nil, refusal)
		} else {
			g.serveRoute(from, key, respond)
		}
	})
}
