package bulk

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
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

// startNamespaceNode serves node until the end of the test, and returns a client of it.
func startNamespaceNode(t *testing.T, node cutlinev1.NamespacesServer) *client.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	server := grpc.NewServer()
	cutlinev1.RegisterStoreServer(server, new(scriptedNode))
	cutlinev1.RegisterNamespacesServer(server, node)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	store, err := client.New(client.Config{Endpoints: []string{listener.Addr().String()}, UseGRPCStream: true})
	requireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func TestFailedRefillOfNamespaceDoesNotStopRestore(t *testing.T) {
	store := startNamespaceNode(t, fullNamespaceNode{})
	backup := &Manifest{}
	backup.Namespaces = []Namespace{{Prefix: keyspace.BuildNamespacePrefix("r02", 1)}}
	r := &restorer{check: chainCheck{backups: chain{backup}}}
	if err := r.refillNamespaces(t.Context(), store); err != nil || r.deviations.buildError() == nil {
		t.Errorf("the refill returned %v, with the deviations %v; expected only a deviation", err, r.deviations.buildError())
	}
}

// emptiedNamespaceNode has one emptied namespace, and records whether a load has opened it.
type emptiedNamespaceNode struct {
	fullNamespaceNode
	isOpen atomic.Bool
}

func (n *emptiedNamespaceNode) ListNamespaces(ctx context.Context, _ *cutlinev1.ListNamespacesRequest) (*cutlinev1.ListNamespacesResponse, error) {
	response, err := n.fullNamespaceNode.ListNamespaces(ctx, nil)
	response.Namespaces[0].WasEmptied = true
	return response, err
}

func (n *emptiedNamespaceNode) LoadNamespace(_ context.Context, request *cutlinev1.LoadNamespaceRequest) (*cutlinev1.LoadNamespaceResponse, error) {
	n.isOpen.Store(request.IsLast)
	return &cutlinev1.LoadNamespaceResponse{IsRefilled: true, RefillId: 1}, nil
}

func TestRestoreOpensNamespaceWithoutRowsOnlyIfItWasUnused(t *testing.T) {
	for _, isUnused := range []bool{false, true} {
		node := new(emptiedNamespaceNode)
		backup := &Manifest{}
		backup.Namespaces = []Namespace{{Prefix: keyspace.BuildNamespacePrefix("r02", 1), IsUnused: isUnused}}
		r := &restorer{check: chainCheck{backups: chain{backup}}, refilledPrefixes: map[string]bool{}}
		requireNoError(t, r.refillNamespaces(t.Context(), startNamespaceNode(t, node)))
		if deviations := r.deviations.buildError(); node.isOpen.Load() != isUnused || (deviations == nil) != isUnused {
			t.Errorf("with IsUnused %t, isOpen is %t, and the deviations are %v", isUnused, node.isOpen.Load(), deviations)
		}
	}
}

func TestBackupOmitsNamespacesThatAwaitRefill(t *testing.T) {
	var listed []*client.Namespace
	for index, name := range []string{"emptied", "partial", "refilled", "unused"} {
		listed = append(listed, &client.Namespace{
			Name: name, Prefix: keyspace.BuildNamespacePrefix("r02", uint64(index+1)),
			State: cutlinev1.NamespaceState_NAMESPACE_STATE_OPEN, WasEmptied: name != "unused",
		})
	}
	var manifest Manifest
	requireNoError(t, manifest.addNamespaces(t.Context(), nil, listed, nil))
	partial, refilled := string(listed[1].Prefix), string(listed[2].Prefix)
	manifest.checkUnnamedRows([]backupPart{{namespacePrefixes: []string{partial, refilled}, loadingPrefixes: []string{partial}}})
	var names []string
	for _, named := range manifest.Namespaces {
		names = append(names, named.Name)
	}
	if !slices.Equal(names, []string{"refilled", "unused"}) || len(manifest.Omissions) != 2 {
		t.Errorf("the backup names %q, with the omissions %q; expected it to omit the first two", names, manifest.Omissions)
	}
}
