package server

import (
	"context"
	"encoding/json"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

// checkFormerAddress fails if this node has moved, and a process with its disk still answers at its former address.
// The data directory is then a copy, which must not take the traffic of the original.
func (e *enrollment) checkFormerAddress(ctx context.Context) error {
	// node.Start reports a directory that does not load.
	former, _ := e.disk.LoadNode()
	if former == nil || !node.HasMoved(former, e.identity) {
		return nil
	}
	var running *cutlinev1.NodeIdentity
	e.callMember(ctx, former.ClientAddress, func(ctx context.Context, member cutlinev1.ClusterClient) {
		// The former address usually does not answer.
		description, _ := member.DescribeNode(ctx, new(cutlinev1.DescribeNodeRequest),
			grpc.MaxCallRecvMsgSize(maxDirectoryBytes))
		running = description.GetIdentity()
	})
	// The former address may also lead to this process.
	if running.GetDiskId() != e.diskID || node.HasMoved(former, running) {
		return nil
	}
	return newInvalid("node %q still runs at %s, and %s is a copy of its data directory; stop that node first",
		former.Name, former.ClientAddress, e.options.DataDirectory)
}

// callMember runs call against endpoint, which refuses it unless it belongs to the cluster of this node.
func (e *enrollment) callMember(
	ctx context.Context, endpoint string, call func(context.Context, cutlinev1.ClusterClient),
) {
	connection, err := e.openChannel(endpoint)
	if err != nil {
		return
	}
	defer func() { _ = connection.Close() }() // It fails only if it is called twice.
	ctx, cancel := context.WithTimeout(ctx, clusterQueryTimeout)
	defer cancel()
	ctx = metadata.AppendToOutgoingContext(ctx, cutlinev1.ClusterIDHeader, e.getClusterID())
	call(ctx, cutlinev1.NewClusterClient(connection))
}

func (e *enrollment) getClusterID() string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.first == nil {
		return ""
	}
	return e.first.ClusterID
}

// requestAddresses is node.Config.ExchangeAddresses.
func (e *enrollment) requestAddresses(endpoint string, announced []directory.Address, done func([]directory.Address)) {
	go e.callMember(context.Background(), endpoint, func(ctx context.Context, member cutlinev1.ClusterClient) {
		encoded, _ := json.Marshal(announced) // An Address has only strings and numbers.
		response, err := member.ExchangeAddresses(ctx, &cutlinev1.NodeAddresses{Addresses: encoded})
		var received []directory.Address
		if err == nil && json.Unmarshal(response.Addresses, &received) == nil {
			done(received)
		}
	})
}

// ExchangeAddresses implements grpcapi.ClusterBackend.
func (e *enrollment) ExchangeAddresses(encoded []byte) ([]byte, error) {
	running := e.running.Load()
	if running == nil {
		return nil, e.newNotServingError()
	}
	var announced []directory.Address
	if err := json.Unmarshal(encoded, &announced); err != nil {
		return nil, newInvalid("addresses: %v", err)
	}
	return json.Marshal(running.ExchangeAddresses(announced))
}
