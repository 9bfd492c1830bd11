package bulk

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// fullNamespaceNode has one emptied namespace, whose load fails.
type fullNamespaceNode struct {
	cutlinev1.UnimplementedNamespacesServer
}

func (fullNamespaceNode) ListNamespaces(context.Context, *cutlinev1.ListNamespacesRequest) (*cutlinev1.ListNamespacesResponse, error) {
	listed := &cutlinev1.Namespace{Name: "remote", Prefix: keyspace.BuildNamespacePrefix("r02", 1)}
	return &cutlinev1.ListNamespacesResponse{Namespaces: []*cutlinev1.Namespace{listed}}, nil
}

func (fullNamespaceNode) LoadNamespace(context.Context, *cutlinev1.LoadNamespaceRequest) (*cutlinev1.LoadNamespaceResponse, error) {
	return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, "the namespace is full")
}

func TestFailedRefillOfNamespaceDoesNotStopRestore(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	server := grpc.NewServer()
	cutlinev1.RegisterStoreServer(server, new(scriptedNode))
	cutlinev1.RegisterNamespacesServer(server, fullNamespaceNode{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	store, err := client.New(client.Config{Endpoints: []string{listener.Addr().String()}, UseGRPCStream: true})
	requireNoError(t, err)
	defer func() { _ = store.Close() }()

	backup := &Manifest{}
	backup.Namespaces = []Namespace{{Prefix: keyspace.BuildNamespacePrefix("r02", 1)}}
	r := &restorer{check: chainCheck{backups: chain{backup}}}
	if err := r.refillNamespaces(t.Context(), store); err != nil || r.deviations.buildError() == nil {
		t.Errorf("the refill returned %v, with the deviations %v; expected only a deviation", err, r.deviations.buildError())
	}
}
