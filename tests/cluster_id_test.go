package tests

import (
	"context"
	"errors"
	"net"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestClientIgnoresClusterAtReusedAddresses(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{BasePort: reservePorts(t)}
	original := startCluster(t, config)
	original.killNodes(original.listNames()...)
	other := startCluster(t, config)
	waitUntil(t, "the client names the other cluster", func() error {
		_, err := original.client.Put(newContext(t, time.Second), "key", []byte("value"))
		if err == nil {
			t.Fatal("the other cluster has acknowledged a put")
		}
		if errors.Is(err, client.ErrRefused) && strings.Contains(err.Error(), other.initialStatus.ClusterId) {
			return nil
		}
		return err
	})
	other.runCommand("get", "key").requireExitCode(t, 3)
	originalID := original.initialStatus.ClusterId
	other.runCommand("--cluster-id", originalID, "--timeout", "1s", "put", "key", "value").requireExitCode(t, 5)

	channel, err := grpc.NewClient(other.ListEndpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(t, err)
	ctx := metadata.AppendToOutgoingContext(t.Context(), cutlinev1.ClusterIDHeader, originalID)
	_, err = cutlinev1.NewStoreClient(channel).Put(ctx, &cutlinev1.PutRequest{Key: []byte("key")})
	requireEqual(t, "error code", cutlinev1.FindError(err).GetCode(), cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
	requireNoError(t, channel.Close())
}

func TestNodeJoinsOnlyUnambiguousCluster(t *testing.T) {
	t.Parallel()
	intended, other := startCluster(t, devcluster.Config{}), startCluster(t, devcluster.Config{})
	port := reservePorts(t)
	arguments := []string{
		"server", "--name", "added", "--region", "r00", "--zone", "added", "--data-dir", t.TempDir(),
		"--listen", formatAddress(port), "--peer-listen", formatAddress(port + 1),
		"--join", strings.Join(append(other.ListEndpoints(), intended.ListEndpoints()...), ","),
	}
	result := runBinary(t, arguments...).requireExitCode(t, 2)
	if !strings.Contains(result.stderr, other.initialStatus.ClusterId) {
		t.Fatalf("the error does not name the other cluster: %v", result)
	}

	joining := exec.CommandContext(t.Context(), binaryPath,
		append(arguments, "--cluster-id", intended.initialStatus.ClusterId)...)
	requireNoError(t, joining.Start())
	t.Cleanup(func() { _ = joining.Wait() }) // The end of the context has killed it.
	waitUntil(t, "the node has joined", func() error {
		status, err := intended.client.GetStatus(t.Context())
		if err == nil && len(status.Nodes) == replicaCount {
			err = errors.New("the status lacks the node")
		}
		return err
	})
	requireEqual(t, "node count of the other cluster", len(other.getStatus().Nodes), replicaCount)
}

func TestRowWriterIgnoresClusterAtReusedAddresses(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{BasePort: reservePorts(t)}
	original := startCluster(t, config)
	original.runWrite("put", "key", "value")
	rows, err := original.client.OpenRowWriter(t.Context(), client.Range{})
	requireNoError(t, err)
	original.killNodes(original.listNames()...)
	other := startCluster(t, config)
	_, err = rows.WriteRowBatch(newContext(t, 2*time.Second), cutlinev1.AppendBatchRow(nil, []byte("key"), nil, 0))
	if err == nil {
		t.Error("the other cluster has acknowledged a batch")
	}
	requireNoError(t, rows.Close())
	other.runCommand("get", "key").requireExitCode(t, 3)
}

// legacyClusterServer neither reads nor sends the cluster header, like release 7bd288b.
type legacyClusterServer struct {
	cutlinev1.UnimplementedClusterServer
	clusterID string
	joinCount atomic.Int64
}

func (s *legacyClusterServer) DescribeNode(context.Context, *cutlinev1.DescribeNodeRequest) (*cutlinev1.DescribeNodeResponse, error) {
	return &cutlinev1.DescribeNodeResponse{ClusterId: s.clusterID}, nil
}

func (s *legacyClusterServer) Join(_ context.Context, request *cutlinev1.JoinRequest) (*cutlinev1.JoinResponse, error) {
	if request.Identity != nil {
		s.joinCount.Add(1)
	}
	return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the root has no leader")
}

func TestNodeSendsNoJoinToOtherClusterOfEarlierRelease(t *testing.T) {
	t.Parallel()
	other, intended := &legacyClusterServer{clusterID: "other"}, &legacyClusterServer{clusterID: "intended"}
	var endpoints []string
	for _, service := range []*legacyClusterServer{other, intended} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		server := grpc.NewServer()
		cutlinev1.RegisterClusterServer(server, service)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		endpoints = append(endpoints, listener.Addr().String())
	}
	port := reservePorts(t)
	joining := exec.CommandContext(t.Context(), binaryPath, "server", "--cluster-id", intended.clusterID,
		"--join", strings.Join(endpoints, ","), "--listen", formatAddress(port), "--peer-listen", formatAddress(port+1),
		"--name", "added", "--region", "r00", "--zone", "added", "--data-dir", t.TempDir())
	requireNoError(t, joining.Start())
	t.Cleanup(func() { _ = joining.Wait() }) // The end of the context has killed it.
	waitUntil(t, "the intended cluster receives a join", func() error {
		if intended.joinCount.Load() == 0 {
			return errors.New("it has received none")
		}
		return nil
	})
	requireEqual(t, "the joins at the other cluster", other.joinCount.Load(), 0)
}
