package bulk

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const unavailableLeaseKey = "unavailable"

// leaseCellNode fails to read the lease of unavailableLeaseKey.
type leaseCellNode struct{ throttledNode }

func (*leaseCellNode) GetKeyLease(_ context.Context, request *cutlinev1.GetKeyLeaseRequest) (*cutlinev1.LeaseDefinition, error) {
	if string(request.Key) == unavailableLeaseKey {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the cell has no replica")
	}
	return &cutlinev1.LeaseDefinition{TtlMs: 5000}, nil
}

func TestUnavailableLeaseCellHidesNoOtherLeaseOfItsRegion(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	node, server := new(leaseCellNode), grpc.NewServer()
	cutlinev1.RegisterStoreServer(server, node)
	cutlinev1.RegisterBulkServer(server, node)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	store, err := client.New(client.Config{Endpoints: []string{listener.Addr().String()}, UseGRPCStream: true, Timeout: 2 * time.Second})
	requireNoError(t, err)
	defer func() { _ = store.Close() }()

	// The read of the last lease starts after another one has failed.
	const lastID = maxLeaseRequestCount + 1
	leaseKeys := map[client.LeaseID]string{lastID: "available"}
	for id := client.LeaseID(1); id < lastID; id++ {
		leaseKeys[id] = unavailableLeaseKey
	}
	manifest := &Manifest{Cut: 1}
	requireNoError(t, fetchLeases(t.Context(), store, []backupPart{{leaseKeys: leaseKeys}}, manifest))
	if actual, expected := manifest.Leases[lastID-1], (Lease{ID: lastID, TTLMs: 5000}); actual != expected || !manifest.Leases[0].IsUnknown {
		t.Fatalf("the first lease is %+v, and the last %+v; expected an unknown one and %+v", manifest.Leases[0], actual, expected)
	}
}
