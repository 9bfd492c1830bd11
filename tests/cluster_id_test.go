package tests

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/certificates/certtest"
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

// legacyClusterServer neither reads nor sends the cluster header, like release 0.2.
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

// replaceLoopback returns an address of the same local listener that is not on loopback.
func replaceLoopback(endpoint string) string {
	return strings.Replace(endpoint, "127.0.0.1", "0.0.0.0", 1)
}

func TestClusterOutsideLoopbackNeedsItsID(t *testing.T) {
	t.Parallel()
	c, port := startCluster(t, devcluster.Config{}), reservePorts(t)
	endpoint, clusterID := replaceLoopback(c.ListEndpoints()[0]), c.initialStatus.ClusterId
	runBinary(t, "--endpoints", endpoint, "put", "key", "value").requireMessage(t, 2, "--cluster-id")
	if status := runBinary(t, "--endpoints", endpoint, "status").requireExitCode(t, 0); !strings.Contains(status.stdout, clusterID) {
		t.Fatalf("the status lacks the cluster ID: %v", status)
	}
	runBinary(t, "--endpoints", endpoint, "--cluster-id", clusterID, "get", "key").requireExitCode(t, 3)

	// The first join endpoint stands for a stopped node of the intended cluster, and c has reused the second.
	runBinary(t, "server", "--name", "added", "--region", "r00", "--zone", "added", "--data-dir", t.TempDir(),
		"--listen", formatAddress(port), "--peer-listen", formatAddress(port+1),
		"--join", formatAddress(port+3)+","+endpoint).requireMessage(t, 2, "needs cluster-id")
	requireEqual(t, "node count", len(c.getStatus().Nodes), replicaCount)
}

func TestFoundingNodesOutsideLoopbackNeedNoClusterID(t *testing.T) {
	t.Parallel()
	var endpoints []string
	var ports []int
	for range replicaCount {
		ports = append(ports, reservePorts(t))
		endpoints = append(endpoints, replaceLoopback(formatAddress(ports[len(ports)-1])))
	}
	var identities []*cutlinev1.NodeIdentity
	var services []cutlinev1.ClusterClient
	for index, port := range ports {
		name := fmt.Sprint("n", index)
		founder := exec.CommandContext(t.Context(), binaryPath, "server", "--name", name, "--region", "r", "--zone", name,
			"--data-dir", t.TempDir(), "--listen", formatAddress(port), "--peer-listen", formatAddress(port+1),
			"--join", strings.Join(endpoints, ","))
		requireNoError(t, founder.Start())
		t.Cleanup(func() { _ = founder.Wait() }) // The end of the context has killed it.
		channel, err := grpc.NewClient(formatAddress(port), grpc.WithTransportCredentials(insecure.NewCredentials()))
		requireNoError(t, err)
		t.Cleanup(func() { _ = channel.Close() })
		services = append(services, cutlinev1.NewClusterClient(channel))
		description, err := services[index].DescribeNode(newContext(t, waitTimeout), new(cutlinev1.DescribeNodeRequest), grpc.WaitForReady(true))
		requireNoError(t, err)
		identities = append(identities, description.Identity)
	}
	// An init is interrupted after its first node.
	initial, err := provision.Plan{}.BuildDirectory("founded", identities)
	requireNoError(t, err)
	_, err = services[0].Bootstrap(t.Context(), &cutlinev1.BootstrapRequest{Directory: initial.Encode()})
	requireNoError(t, err)
	requireNoError(t, provision.WaitUntilReady(newContext(t, waitTimeout), endpoints, client.TLSFiles{}))
}

func TestCertificateNamesItsCluster(t *testing.T) {
	t.Parallel()
	c, port := startCluster(t, devcluster.Config{UsesTLS: true}), reservePorts(t)
	app := c.newPrincipal("app", c.ListEndpoints(), "", "write")
	c.runCerts("client", "app", "--cluster-id", "other")
	c.runCerts("client", "app") // A renewal keeps the cluster.
	app.runCommand("--timeout", "1s", "put", "key", "value").requireMessage(t, 5, `expected "other"`)
	app.runCommand("--cluster-id", c.initialStatus.ClusterId, "get", "key").requireMessage(t, 2, "is a certificate of cluster")

	// The node enforces it for clients that send no header.
	store, err := certificates.Load(app.files)
	requireNoError(t, err)
	channel, err := grpc.NewClient("passthrough:///"+c.ListEndpoints()[0], store.NewDialOption())
	requireNoError(t, err)
	_, err = cutlinev1.NewStoreClient(channel).Put(t.Context(), &cutlinev1.PutRequest{Key: []byte("key")})
	requireEqual(t, "error code", cutlinev1.FindError(err).GetCode(), cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
	requireNoError(t, channel.Close())

	c.runCerts("client", "app", "--cluster-id", c.initialStatus.ClusterId)
	app.runCommand("get", "key").requireExitCode(t, 3)

	c.runCerts("node", "added", "--cluster-id", "other")
	files := devcluster.GetAuthority(c.directory).GetFiles(certificates.Identity{Role: certificates.RoleNode, Name: "added"})
	runBinary(t, append(listTLSArguments(files), "server", "--name", "added", "--region", "r00", "--zone", "added",
		"--data-dir", t.TempDir(), "--listen", formatAddress(port), "--peer-listen", formatAddress(port+1),
		"--join", c.ListEndpoints()[0], "--cluster-id", c.initialStatus.ClusterId)...).requireMessage(t, 2, "is a certificate of cluster")
}

func TestTLSOutsideLoopbackNeedsClusterID(t *testing.T) {
	t.Parallel()
	c, port := startCluster(t, devcluster.Config{UsesTLS: true}), reservePorts(t)
	c.runCerts("node", c.listNames()[0], "--host", "0.0.0.0")
	runAsAdmin := func(arguments ...string) commandResult {
		return runBinary(t, slices.Concat(listTLSArguments(c.GetAdminFiles()), arguments)...)
	}
	endpoint, clusterID := replaceLoopback(c.ListEndpoints()[0]), c.initialStatus.ClusterId
	if status := runAsAdmin("--endpoints", endpoint, "status").requireExitCode(t, 0); !strings.Contains(status.stdout, clusterID) {
		t.Fatalf("the status lacks the cluster ID: %v", status)
	}
	runAsAdmin("--endpoints", endpoint, "put", "key", "value").requireMessage(t, 2, "--cluster-id")
	runAsAdmin("--endpoints", endpoint, "--cluster-id", clusterID, "get", "key").requireExitCode(t, 3)

	c.runCerts("node", "added")
	files := devcluster.GetAuthority(c.directory).GetFiles(certificates.Identity{Role: certificates.RoleNode, Name: "added"})
	runBinary(t, append(listTLSArguments(files), "server", "--name", "added", "--region", "r00", "--zone", "added",
		"--data-dir", t.TempDir(), "--listen", formatAddress(port), "--peer-listen", formatAddress(port+1),
		"--join", endpoint)...).requireMessage(t, 2, "needs cluster-id")
	requireEqual(t, "node count", len(c.getStatus().Nodes), replicaCount)
}

func TestRestoredClusterRefusesCertificatesOfSource(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{UsesTLS: true, BasePort: reservePorts(t)}
	source := startCluster(t, config)
	app := source.newPrincipal("app", source.ListEndpoints(), "", "write")
	source.runWrite("put", "key", "source")
	directory := source.createBackup()
	source.killNodes(source.listNames()...)

	// The target has the authority and the addresses of the source.
	config.Directory = t.TempDir()
	requireNoError(t, os.CopyFS(string(devcluster.GetAuthority(config.Directory)), os.DirFS(string(devcluster.GetAuthority(source.directory)))))
	target := startRestoreTarget(t, config)
	source.runCommand("restore", directory).requireMessage(t, 2, "certs client admin --cluster-id "+target.initialStatus.ClusterId)
	target.requireUnstartedRestore()
	target.runCommand("restore", directory).requireExitCode(t, 0)

	app.runCommand("--timeout", "1s", "put", "key", "app").requireMessage(t, 5, "names no cluster")
	source.runCommand("--timeout", "1s", "scan", "key").requireMessage(t, 5, "names no cluster")
	store, err := certificates.Load(app.files)
	requireNoError(t, err)
	channel, err := grpc.NewClient("passthrough:///"+target.ListEndpoints()[0], store.NewDialOption())
	requireNoError(t, err)
	_, err = cutlinev1.NewStoreClient(channel).Put(t.Context(), &cutlinev1.PutRequest{Key: []byte("key")})
	requireEqual(t, "error code", cutlinev1.FindError(err).GetCode(), cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
	requireNoError(t, channel.Close())
	target.requireValues(map[string]string{"key": "source"})
	target.newPrincipal("app", target.ListEndpoints()).runCommand("put", "key", "app").requireExitCode(t, 0)
}

func TestFoundingNodesWithTLSOutsideLoopbackNeedNoClusterID(t *testing.T) {
	t.Parallel()
	authority := certtest.NewAuthority(t)
	adminFiles := authority.IssueFiles(certificates.RoleClient, "admin")
	store, err := certificates.Load(adminFiles)
	requireNoError(t, err)
	ports := []int{reservePorts(t), reservePorts(t), reservePorts(t)}
	var endpoints []string
	for _, port := range ports {
		endpoints = append(endpoints, replaceLoopback(formatAddress(port)))
	}
	var identities []*cutlinev1.NodeIdentity
	var services []cutlinev1.ClusterClient
	for index, port := range ports {
		identity := certificates.Identity{Role: certificates.RoleNode, Name: fmt.Sprint("n", index)}
		_, err := authority.Issue(identity, []string{"0.0.0.0"}, time.Hour)
		requireNoError(t, err)
		founder := exec.CommandContext(t.Context(), binaryPath, append(listTLSArguments(authority.GetFiles(identity)),
			"server", "--name", identity.Name, "--region", "r", "--zone", identity.Name, "--data-dir", t.TempDir(),
			"--listen", formatAddress(port), "--peer-listen", formatAddress(port+1), "--join", strings.Join(endpoints, ","))...)
		requireNoError(t, founder.Start())
		t.Cleanup(func() { _ = founder.Wait() }) // The end of the context has killed it.
		channel, err := grpc.NewClient("passthrough:///"+formatAddress(port), store.NewDialOption())
		requireNoError(t, err)
		t.Cleanup(func() { _ = channel.Close() })
		services = append(services, cutlinev1.NewClusterClient(channel))
		description, err := services[index].DescribeNode(newContext(t, waitTimeout), new(cutlinev1.DescribeNodeRequest), grpc.WaitForReady(true))
		requireNoError(t, err)
		identities = append(identities, description.Identity)
	}
	// An init is interrupted before its last node.
	initial, err := provision.Plan{}.BuildDirectory("founded", identities)
	requireNoError(t, err)
	for _, service := range services[:2] {
		_, err = service.Bootstrap(t.Context(), &cutlinev1.BootstrapRequest{Directory: initial.Encode()})
		requireNoError(t, err)
	}
	requireNoError(t, provision.WaitUntilReady(newContext(t, waitTimeout), endpoints, adminFiles))
}
