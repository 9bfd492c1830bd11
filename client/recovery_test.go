package client

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// recoveringNode answers each request for a recovery with the next of states, and with an error for state 0.
type recoveringNode struct {
	cutlinev1.UnimplementedPlacementServer
	states                      []cutlinev1.RecoveryState
	requestCount, acceptedCount atomic.Int64
}

func (n *recoveringNode) Recover(
	_ context.Context, request *cutlinev1.RecoverRequest,
) (*cutlinev1.RecoverResponse, error) {
	if request.AcceptDataLoss {
		n.acceptedCount.Add(1)
	}
	state := n.states[n.requestCount.Add(1)-1]
	if state == 0 {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "the root is restarting")
	}
	return &cutlinev1.RecoverResponse{Groups: []*cutlinev1.GroupRecovery{{Id: 2, State: state}}}, nil
}

func TestRecoverWaitsForRestartingSource(t *testing.T) {
	node := &recoveringNode{states: []cutlinev1.RecoveryState{
		cutlinev1.RecoveryState_RECOVERY_STATE_STARTING,
		cutlinev1.RecoveryState_RECOVERY_STATE_PLANNED,
		0,
		cutlinev1.RecoveryState_RECOVERY_STATE_RECOVERED,
	}}
	store := newTestClient(t, Config{Endpoints: []string{startNode(t, &fakeNode{placement: node}).address}})
	request := &cutlinev1.RecoverRequest{Target: &cutlinev1.RecoverRequest_Prefix{}, AcceptDataLoss: true}
	response, err := store.Recover(t.Context(), request)
	if err != nil || response.Groups[0].State != cutlinev1.RecoveryState_RECOVERY_STATE_RECOVERED {
		t.Fatalf("Recover returned {%v} and error %v", response, err)
	}
	if count := node.acceptedCount.Load(); count != 1 {
		t.Fatalf("%d requests accepted the loss of data; expected 1", count)
	}
}

func TestUnfinishedRecoveryReturnsItsGroups(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	node := &startingNode{onPoll: cancel}
	store := newTestClient(t, Config{Endpoints: []string{startNode(t, &fakeNode{placement: node}).address}})
	request := &cutlinev1.RecoverRequest{Target: &cutlinev1.RecoverRequest_Prefix{}, AcceptDataLoss: true}
	if response, err := store.Recover(ctx, request); !errors.Is(err, ErrOutcomeUnknown) || len(response.GetGroups()) != 1 {
		t.Fatalf("Recover returned {%v} and error %v", response, err)
	}
}

// startingNode has one group that never gets a leader.
type startingNode struct {
	cutlinev1.UnimplementedPlacementServer
	onPoll func()
}

func (n *startingNode) Recover(
	_ context.Context, request *cutlinev1.RecoverRequest,
) (*cutlinev1.RecoverResponse, error) {
	if !request.AcceptDataLoss {
		n.onPoll()
	}
	group := &cutlinev1.GroupRecovery{Id: 2, State: cutlinev1.RecoveryState_RECOVERY_STATE_STARTING}
	return &cutlinev1.RecoverResponse{Groups: []*cutlinev1.GroupRecovery{group}}, nil
}

// refusingNode refuses the first request for a recovery, and answers no later one.
type refusingNode struct {
	cutlinev1.UnimplementedPlacementServer
	requestCount atomic.Int64
	onRepetition func()
}

func (n *refusingNode) Recover(ctx context.Context, _ *cutlinev1.RecoverRequest) (*cutlinev1.RecoverResponse, error) {
	if n.requestCount.Add(1) == 1 {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "node n2 has not stored the pending recovery")
	}
	n.onRepetition()
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestInterruptedChangeReportsEarlierRefusal(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	store := newTestClient(t, Config{Endpoints: []string{startNode(t, &fakeNode{placement: &refusingNode{onRepetition: cancel}}).address}})
	_, err := store.Recover(ctx, &cutlinev1.RecoverRequest{Target: &cutlinev1.RecoverRequest_Prefix{}, AcceptDataLoss: true})
	if !errors.Is(err, ErrOutcomeUnknown) || !strings.Contains(err.Error(), "node n2") {
		t.Fatalf("Recover returned %v, expected an unknown outcome that names node n2", err)
	}
}
