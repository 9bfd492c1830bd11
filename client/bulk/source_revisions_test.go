package bulk

import (
	"context"
	"errors"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

func (n *scriptedNode) BeginRestore(_ context.Context, request *cutlinev1.BeginRestoreRequest) (*cutlinev1.BeginRestoreResponse, error) {
	if request.IsQuery {
		return n.restoreQuery, nil
	}
	return &cutlinev1.BeginRestoreResponse{Revision: time.Now().UnixMicro()}, nil
}

func (n *scriptedNode) ListPins(context.Context, *cutlinev1.ListPinsRequest) (*cutlinev1.ListPinsResponse, error) {
	return new(cutlinev1.ListPinsResponse), nil
}

func TestRestoreReportsUnconfirmedExpiry(t *testing.T) {
	manifest := &Manifest{ClusterID: "source", HighestRevision: 100}
	for name, test := range map[string]struct {
		restoreQuery *cutlinev1.BeginRestoreResponse
		isResumed    bool
		expected     error
	}{
		"pin created after ListPins":     {&cutlinev1.BeginRestoreResponse{Revision: 50, HasCheckedNodes: true}, false, client.ErrConditionFailed},
		"node that ignores checks_nodes": {&cutlinev1.BeginRestoreResponse{Revision: 200}, true, client.ErrInvalid},
	} {
		t.Run(name, func(t *testing.T) {
			store := connectScriptedNodes(t, &scriptedNode{restoreQuery: test.restoreQuery})
			restorer, options := settingsRestorer{store: store, result: new(RestoreResult)}, RestoreOptions{Resume: test.isResumed}
			if err := restorer.prepareExpiry(t.Context(), manifest, options); !errors.Is(err, test.expected) {
				t.Errorf("the error is %v; expected %v", err, test.expected)
			}
			options.AllowSourceRevisions = true
			requireNoError(t, restorer.prepareExpiry(t.Context(), manifest, options))
			if len(restorer.result.Omissions) != 1 || restorer.needsExpiry {
				t.Errorf("the omissions are %q, and needsExpiry is %t; expected one, and false", restorer.result.Omissions, restorer.needsExpiry)
			}
		})
	}
}

func TestResumedRestoreKeepsExpiryOfConcurrentAttempt(t *testing.T) {
	manifest := &Manifest{ClusterID: "source", HighestRevision: 100}
	store := connectScriptedNodes(t, &scriptedNode{restoreQuery: &cutlinev1.BeginRestoreResponse{Revision: 200, HasCheckedNodes: true}})
	restorer := settingsRestorer{store: store, result: new(RestoreResult), needsExpiry: true}
	requireNoError(t, restorer.expireAfterRules(t.Context(), manifest, RestoreOptions{Resume: true}))
	if restorer.hasEffect || restorer.startRevision != 200 {
		t.Errorf("hasEffect is %t, and startRevision is %d; expected false and 200", restorer.hasEffect, restorer.startRevision)
	}
}
