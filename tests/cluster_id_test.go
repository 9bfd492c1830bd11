package tests

import (
	"errors"
	"os/exec"
	"strings"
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
