package bulk

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// scriptedNode answers with its fields.
type scriptedNode struct {
	cutlinev1.UnimplementedStoreServer
	cutlinev1.UnimplementedBulkServer
	cutlinev1.UnimplementedAccessServer
	cutlinev1.UnimplementedPlacementServer
	cutlinev1.UnimplementedClusterServer
	cutlinev1.UnimplementedLeasesServer

	settings          *cutlinev1.GetSettingsResponse
	principals        []string
	setRuleError      error
	handleRule        func(*cutlinev1.SetRuleRequest) error
	writeError        *cutlinev1.Error
	settingsCallCount *atomic.Int64
}

func (n *scriptedNode) Stream(stream cutlinev1.Store_StreamServer) error {
	var results []*cutlinev1.Result
	for {
		// Recv reports the end of the stream.
		_ = stream.Send(&cutlinev1.BatchResponse{ClusterId: "cluster", ClusterTime: time.Now().UnixMicro(), Results: results})
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		results = nil
		for _, operation := range request.Operations {
			results = append(results, &cutlinev1.Result{Id: operation.Id, Counter: 1, Error: n.writeError})
		}
	}
}

// GetSettings answers the first call of all nodes that share n.settingsCallCount as an isolated node does.
func (n *scriptedNode) GetSettings(context.Context, *cutlinev1.GetSettingsRequest) (*cutlinev1.GetSettingsResponse, error) {
	if n.settingsCallCount.Add(1) == 1 {
		n.settings, n.principals = new(cutlinev1.GetSettingsResponse), nil
	}
	return n.settings, nil
}

func (n *scriptedNode) ListAccess(context.Context, *cutlinev1.ListAccessRequest) (*cutlinev1.ListAccessResponse, error) {
	return &cutlinev1.ListAccessResponse{IsAdmin: true, Principals: n.principals}, nil
}

func (n *scriptedNode) SetRule(_ context.Context, request *cutlinev1.SetRuleRequest) (*cutlinev1.Rule, error) {
	if n.handleRule != nil {
		return &cutlinev1.Rule{CrossCell: true, QuotaBytes: 1, ReplicaCount: request.GetReplicaCount()}, n.handleRule(request)
	}
	return new(cutlinev1.Rule), n.setRuleError
}

type emptyNamespaces struct {
	cutlinev1.UnimplementedNamespacesServer
}

func (emptyNamespaces) ListNamespaces(context.Context, *cutlinev1.ListNamespacesRequest) (*cutlinev1.ListNamespacesResponse, error) {
	return new(cutlinev1.ListNamespacesResponse), nil
}

// fakeServer is a scriptedNode, or a type that embeds one.
type fakeServer interface {
	cutlinev1.StoreServer
	cutlinev1.BulkServer
	cutlinev1.AccessServer
	cutlinev1.PlacementServer
	cutlinev1.ClusterServer
	cutlinev1.LeasesServer
}

func connectScriptedNodes(t *testing.T, nodes ...fakeServer) *client.Client {
	config := client.Config{UseGRPCStream: true}
	for _, node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		server := grpc.NewServer()
		cutlinev1.RegisterStoreServer(server, node)
		cutlinev1.RegisterBulkServer(server, node)
		cutlinev1.RegisterAccessServer(server, node)
		cutlinev1.RegisterPlacementServer(server, node)
		cutlinev1.RegisterClusterServer(server, node)
		cutlinev1.RegisterLeasesServer(server, node)
		cutlinev1.RegisterNamespacesServer(server, emptyNamespaces{})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		config.Endpoints = append(config.Endpoints, listener.Addr().String())
	}
	store, err := client.New(config)
	requireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func TestBackupTakesSettingsFromEndpointThatReachesRoot(t *testing.T) {
	for isConfirmed, expectedOmissionCount := range map[bool]int{true: 0, false: 1} {
		callCount := new(atomic.Int64)
		newNode := func() *scriptedNode {
			return &scriptedNode{settingsCallCount: callCount, principals: []string{"tenant"}, settings: &cutlinev1.GetSettingsResponse{
				Confirmed: isConfirmed, Schedules: &cutlinev1.ListPinSchedulesResponse{Schedules: []*cutlinev1.PinSchedule{{Name: "daily"}}},
			}}
		}
		var manifest Manifest
		requireNoError(t, manifest.fetchSettings(t.Context(), connectScriptedNodes(t, newNode(), newNode())))
		settings := manifest.Settings
		if len(settings.PinSchedules) != 1 || len(settings.Principals) != 1 || len(settings.Omissions) != expectedOmissionCount {
			t.Errorf("the settings are %+v; expected those of the second node, and %d omissions", settings, expectedOmissionCount)
		}
	}
}

func TestRepeatedRestoreConfirmsDeclaredKeyGroups(t *testing.T) {
	for code, expected := range map[cutlinev1.ErrorCode]error{
		cutlinev1.ErrorCode_ERROR_CODE_INVALID: client.ErrInvalid, cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED: nil,
	} {
		store := connectScriptedNodes(t, &scriptedNode{
			setRuleError: cutlinev1.Errorf(code, "the declaration has failed"), settingsCallCount: new(atomic.Int64),
		})
		restorer := settingsRestorer{store: store, result: new(RestoreResult), deviations: new(deviationList)}
		err := restorer.setMissingRules(t.Context(), []Rule{{Prefix: []byte("t/"), GroupDepth: 2}}, []client.Rule{{Prefix: "t/", GroupDepth: 2}})
		if !errors.Is(err, expected) {
			t.Errorf("the error after a SetRule with %v is %v; expected %v", code, err, expected)
		}
	}
}

// GetStatus reports one node in the region r00.
func (n *scriptedNode) GetStatus(context.Context, *cutlinev1.GetStatusRequest) (*cutlinev1.Status, error) {
	return &cutlinev1.Status{Nodes: []*cutlinev1.NodeStatus{{Region: "r00"}}}, nil
}

// newRuleRestorer returns a restorer whose node answers with handleRule, and a function that lists the requests so far.
func newRuleRestorer(
	t *testing.T, handleRule func(index int, request *cutlinev1.SetRuleRequest) error,
) (*settingsRestorer, func() []*cutlinev1.SetRuleRequest) {
	var mutex sync.Mutex
	var requests []*cutlinev1.SetRuleRequest
	node := &scriptedNode{settingsCallCount: new(atomic.Int64), handleRule: func(request *cutlinev1.SetRuleRequest) error {
		mutex.Lock()
		defer mutex.Unlock()
		requests = append(requests, request)
		return handleRule(len(requests)-1, request)
	}}
	restorer := &settingsRestorer{store: connectScriptedNodes(t, node), result: new(RestoreResult), deviations: new(deviationList)}
	return restorer, func() []*cutlinev1.SetRuleRequest {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(requests)
	}
}

func TestAttemptsOfRestoredRuleShareChangeID(t *testing.T) {
	restorer, listRequests := newRuleRestorer(t, func(index int, _ *cutlinev1.SetRuleRequest) error {
		if index == 1 {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the root has not answered")
		}
		return nil
	})
	requireNoError(t, restorer.setRule(t.Context(), Rule{Prefix: []byte("t/"), RetentionMs: 5, CrossCell: true}))
	requests := listRequests()
	if len(requests) != 3 || requests[0].RetentionMs != nil || requests[1].ChangeId == nil ||
		!bytes.Equal(requests[1].ChangeId.Random, requests[2].ChangeId.GetRandom()) {
		t.Errorf("the requests are %v; expected the declaration, and two with the retention and one ID", requests)
	}
}

func TestLiveClusterGetsQuotaAfterRows(t *testing.T) {
	restorer, listRequests := newRuleRestorer(t, func(int, *cutlinev1.SetRuleRequest) error { return nil })
	restorer.isLive = true
	requireNoError(t, restorer.setMissingRules(t.Context(), []Rule{{Prefix: []byte("t/"), QuotaBytes: 7}}, nil))
	earlyCount := len(listRequests())
	requireNoError(t, restorer.restoreQuotas(t.Context()))
	if requests := listRequests(); earlyCount != 0 || len(requests) != 1 || requests[0].GetQuotaBytes() != 7 {
		t.Errorf("the requests are %v, of which %d precede the rows; expected one, after them", requests, earlyCount)
	}
}

func TestRuleOfEarlierBackupFallsBackToThreeReplicas(t *testing.T) {
	restorer, _ := newRuleRestorer(t, func(_ int, request *cutlinev1.SetRuleRequest) error {
		if request.GetReplicaCount() != 3 {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the region has too few zones")
		}
		return nil
	})
	requireNoError(t, restorer.setMissingRules(t.Context(), []Rule{{Prefix: []byte("t/"), Region: "r00"}}, nil))
	if err := restorer.deviations.buildError(); !errors.Is(err, ErrInexactRestore) {
		t.Errorf("the report is %v; expected ErrInexactRestore", err)
	}
}

func TestBackupWaitsForRootAndReportsItsAbsence(t *testing.T) {
	for timeout, isIncomplete := range map[time.Duration]bool{0: true, time.Minute: false} {
		node := new(electingNode)
		var manifest Manifest
		requireNoError(t, manifest.fetchConfirmedSettings(t.Context(), connectScriptedNodes(t, node), timeout))
		if manifest.IsIncomplete != isIncomplete || (len(manifest.Omissions) > 0) != isIncomplete {
			t.Errorf("with timeout %v, IsIncomplete is %t with %q; expected %t", timeout, manifest.IsIncomplete, manifest.Omissions, isIncomplete)
		}
	}
}

// electingNode reaches a majority of the root from its second call on.
type electingNode struct {
	scriptedNode
	callCount atomic.Int64
}

func (n *electingNode) GetSettings(context.Context, *cutlinev1.GetSettingsRequest) (*cutlinev1.GetSettingsResponse, error) {
	return &cutlinev1.GetSettingsResponse{Confirmed: n.callCount.Add(1) > 1, Schedules: new(cutlinev1.ListPinSchedulesResponse)}, nil
}

func TestInnerPrefixKeepsRetentionBelowRaisedOuterRule(t *testing.T) {
	restorer, listRequests := newRuleRestorer(t, func(int, *cutlinev1.SetRuleRequest) error { return nil })
	restorer.isLive = true
	rules := []Rule{
		{Prefix: []byte("app/"), RetentionMs: (720 * time.Hour).Milliseconds()},
		{Prefix: []byte("app/inner/"), RetentionMs: time.Minute.Milliseconds()},
	}
	listed := []client.Rule{{Retention: time.Hour, Inherited: []string{"retention_ms"}}}
	requireNoError(t, restorer.setMissingRules(t.Context(), rules, listed))
	requests := listRequests()
	if len(requests) != 2 || requests[1].GetRetentionMs() != uint64(time.Hour.Milliseconds()) {
		t.Errorf("the requests are %v; expected the second to set a retention of 1h", requests)
	}
}
