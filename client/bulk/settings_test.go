package bulk

import (
	"context"
	"errors"
	"net"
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

	settings          *cutlinev1.GetSettingsResponse
	principals        []string
	setRuleError      error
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

func (n *scriptedNode) SetRule(context.Context, *cutlinev1.SetRuleRequest) (*cutlinev1.Rule, error) {
	return new(cutlinev1.Rule), n.setRuleError
}

func connectScriptedNodes(t *testing.T, nodes ...*scriptedNode) *client.Client {
	config := client.Config{UseGRPCStream: true}
	for _, node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		server := grpc.NewServer()
		cutlinev1.RegisterStoreServer(server, node)
		cutlinev1.RegisterBulkServer(server, node)
		cutlinev1.RegisterAccessServer(server, node)
		cutlinev1.RegisterPlacementServer(server, node)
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
		store := connectScriptedNodes(t, &scriptedNode{setRuleError: cutlinev1.Errorf(code, "the declaration has failed")})
		restorer := settingsRestorer{store: store, result: new(RestoreResult), deviations: new(deviationList)}
		err := restorer.setMissingRules(t.Context(), []Rule{{Prefix: []byte("t/"), GroupDepth: 2}}, []client.Rule{{Prefix: "t/", GroupDepth: 2}})
		if !errors.Is(err, expected) {
			t.Errorf("the error after a SetRule with %v is %v; expected %v", code, err, expected)
		}
	}
}
