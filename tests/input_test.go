package tests

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func dialNode(t *testing.T, endpoint string) *grpc.ClientConn {
	connection, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// requireUnharmed requires that no node exited, and that each accepts a write.
func (c *testCluster) requireUnharmed() {
	c.t.Helper()
	c.waitUntilReplicated()
	for _, name := range c.listNames() {
		_, err := c.newClient(name).Put(c.t.Context(), "probe/"+name, []byte("value"))
		requireNoError(c.t, err)
	}
}

func TestInvalidCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	valueFile := filepath.Join(t.TempDir(), "value")
	requireNoError(t, os.WriteFile(valueFile, make([]byte, cutlinev1.MaxValueBytes), 0o600))
	c.runWrite("put", strings.Repeat("k", cutlinev1.MaxKeyBytes), "--value-file", valueFile)
	requireNoError(t, os.WriteFile(valueFile, make([]byte, cutlinev1.MaxValueBytes+1), 0o600))
	emptyRevision := c.runWrite("put", "empty", "")
	textRevision := c.runWrite("put", "text", "abc")
	maximumRevision := c.runWrite("put", "maximum", fmt.Sprint(int64(math.MaxInt64)))
	nextYear := fmt.Sprint(time.Now().AddDate(1, 0, 0).UnixMicro())

	// Where the documents allow two classes of error, both exit codes are listed.
	for _, testCase := range []struct {
		exitCodes []int
		arguments []string
	}{
		{[]int{2}, []string{"put", "", "value"}},
		{[]int{2}, []string{"get", ""}},
		{[]int{2}, []string{"put", strings.Repeat("k", cutlinev1.MaxKeyBytes+1), "value"}},
		{[]int{2}, []string{"put", "text", "--value-file", valueFile}},
		{[]int{2}, []string{"put", "text"}},
		{[]int{2}, []string{"put", "text", "value", "--if-absent", "--if-revision", "1"}},
		{[]int{2}, []string{"increment", "maximum", "--min", "2", "--max", "1"}},
		{[]int{2}, []string{"scan", "", "--cut", "1", "--pin", "name"}},
		{[]int{2}, []string{"cut", "show", "abc"}},
		{[]int{2}, []string{"no-such-command"}},
		{[]int{2}, []string{"check", "--duration", "0s"}},
		{[]int{2, 4}, []string{"increment", "text"}},
		{[]int{2, 4}, []string{"increment", "maximum"}},
		{[]int{2, 5}, []string{"put", "text", "value", "--after-revision", nextYear, "--timeout", "2s"}},
		{[]int{2}, []string{"scan", "", "--as-of", "1893456000"}},
		{[]int{2, 5}, []string{"get", "text", "--as-of", nextYear, "--timeout", "2s"}},
		{[]int{2, 5}, []string{"scan", "", "--replica", "no-such-node", "--timeout", "2s"}},
		{[]int{5}, []string{"scan", "", "--cut", "700000", "--timeout", "1s"}},
		{[]int{5}, []string{"cut", "show", "700000", "--timeout", "1s"}},
		{[]int{2}, []string{"scan", "", "--cut", "999999999999"}},
		{[]int{2}, []string{"get", "text", "--cut", "999999999999"}},
		{[]int{2}, []string{"cut", "show", "999999999999"}},
		{[]int{2}, []string{"verify", "--cut", "999999999999"}},
		{[]int{2}, []string{"pin", "create", "future", "--cut", "999999999999"}},
		{[]int{2}, []string{"changes", "", "--from-cut", "999999999999"}},
	} {
		if result := c.runCommand(testCase.arguments...); !slices.Contains(testCase.exitCodes, result.exitCode) ||
			result.stdout != "" || !strings.HasPrefix(result.stderr, "cutline: ") {
			t.Errorf("expected an exit code in %v, a message and no output: %v", testCase.exitCodes, result)
		}
	}
	if result := c.runCommand("cut", "show", "700000", "--timeout", "1s"); !strings.Contains(result.stderr, "not yet published") {
		t.Errorf("expected a message that the cut is not yet published: %v", result)
	}
	requireRow(t, c.runCommand("get", "empty").parseObject(t), "empty", "", emptyRevision)
	requireRow(t, c.runCommand("get", "text").parseObject(t), "text", "abc", textRevision)
	requireRow(t, c.runCommand("get", "maximum").parseObject(t), "maximum", fmt.Sprint(int64(math.MaxInt64)), maximumRevision)
	c.requireUnharmed()
}

// The client library validates requests too, so this test bypasses it.
func TestInvalidRequests(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	store := cutlinev1.NewStoreClient(dialNode(t, c.ListEndpoints()[0]))
	for description, request := range map[string]*cutlinev1.PutRequest{
		"empty key":         {},
		"oversized key":     {Key: make([]byte, cutlinev1.MaxKeyBytes+1)},
		"oversized value":   {Key: []byte("key"), Value: make([]byte, cutlinev1.MaxValueBytes+1)},
		"negative revision": {Key: []byte("key"), IfRevision: new(int64(-1))},
		"short request ID":  {Key: []byte("key"), Options: &cutlinev1.WriteOptions{RequestId: []byte{1}, Deadline: 1}},
	} {
		_, err := store.Put(newContext(t, waitTimeout), request)
		if status.Code(err) != codes.InvalidArgument || cutlinev1.FindError(err).GetCode() != cutlinev1.ErrorCode_ERROR_CODE_INVALID {
			t.Errorf("%s: the error is %v", description, err)
		}
	}
	response, err := store.Batch(newContext(t, waitTimeout), &cutlinev1.BatchRequest{Operations: []*cutlinev1.Operation{
		{Type: 99, Key: []byte("key")},
		{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte("key")},
	}})
	requireNoError(t, err)
	if results := response.Results; len(results) != 2 || results[0].Error.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_INVALID ||
		results[1].Error != nil || results[1].Row != nil {
		t.Fatalf("expected an invalid operation and an absent key: %v", response)
	}
	c.requireUnharmed()
}

func TestRetryTakesEffectOnceAcrossRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	request := &cutlinev1.IncrementRequest{Key: []byte("counter"), Delta: 1, Options: &cutlinev1.WriteOptions{
		RequestId: []byte("0123456789abcdef"), Deadline: time.Now().Add(55 * time.Second).UnixMicro(),
	}}
	first, err := cutlinev1.NewStoreClient(dialNode(t, c.ListEndpoints()[0])).Increment(newContext(t, waitTimeout), request)
	requireNoError(t, err)
	c.killNodes(c.listNames()...)
	c.restartNodes(c.listNames()...)
	c.waitUntilReplicated()
	for _, endpoint := range c.ListEndpoints() {
		retried, err := cutlinev1.NewStoreClient(dialNode(t, endpoint)).Increment(newContext(t, waitTimeout), request)
		if err != nil || retried.Value != first.Value || retried.Revision != first.Revision {
			t.Fatalf("the retry returned %v with error %v; expected %v", retried, err, first)
		}
	}
	requireRow(t, c.runCommand("get", "counter").parseObject(t), "counter", "1", first.Revision)
}

func TestHealthAndReflection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	connection := dialNode(t, c.ListEndpoints()[0])
	health, err := grpc_health_v1.NewHealthClient(connection).Check(newContext(t, waitTimeout), &grpc_health_v1.HealthCheckRequest{})
	requireNoError(t, err)
	requireEqual(t, "the health", health.Status, grpc_health_v1.HealthCheckResponse_SERVING)

	stream, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(newContext(t, waitTimeout))
	requireNoError(t, err)
	for _, service := range []string{"cutline.v1.Store", "cutline.v1.Cluster"} {
		requireNoError(t, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{
			MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: service},
		}))
		response, err := stream.Recv()
		if err != nil || len(response.GetFileDescriptorResponse().GetFileDescriptorProto()) == 0 {
			t.Fatalf("reflection of %s returned %v with error %v", service, response, err)
		}
	}
	requireNoError(t, stream.CloseSend())
}

func TestMalformedPeerFrames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	randomBytes := make([]byte, 64<<10)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(randomBytes) // never fails
	for _, frame := range [][]byte{randomBytes, bytes.Repeat([]byte{0xff}, 4096), make([]byte, 4096), {1, 0}} {
		connection, err := net.Dial("tcp", c.getNode(nodeA).PeerAddress)
		requireNoError(t, err)
		requireNoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
		// These fail if the node has already reset the connection.
		_, _ = connection.Write(frame)
		_ = connection.(*net.TCPConn).CloseWrite()
		if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("the node did not close the connection after %d malformed bytes", len(frame))
		}
		requireNoError(t, connection.Close())
	}
	c.requireUnharmed()
}

// Two clusters use the same names and addresses, one after the other. A node of the
// second is then started on a data directory of the first.
func TestNodeOfAnotherClusterIsRejected(t *testing.T) {
	t.Parallel()
	basePort := reservePorts(t)
	foreign := startCluster(t, devcluster.Config{BasePort: basePort})
	for index := range 50 {
		_, err := foreign.client.Put(t.Context(), fmt.Sprint("foreign/", index), []byte("value"))
		requireNoError(t, err)
	}
	requireNoError(t, errors.Join(foreign.client.Close(), foreign.Stop()))

	c := startCluster(t, devcluster.Config{BasePort: basePort})
	writes := c.newWriteLog()
	writes.putKeys(c.client, c.listPrefixes(""), 2)
	c.killNodes(nodeC)
	ownDirectory := filepath.Join(c.directory, "own")
	requireNoError(t, os.Rename(c.getNode(nodeC).DataDirectory, ownDirectory))
	c.replaceDataDirectory(nodeC, foreign.getNode(nodeC).DataDirectory)
	c.restartNodes(nodeC)
	writes.putKeys(c.newClient(nodeA, nodeB), c.listPrefixes(""), 2)
	// The foreign node must not count toward a majority of either cluster.
	c.killNodes(nodeB)
	writes.requireNoService(nodeA, nodeC)

	requireNoError(t, c.KillNode(nodeC))
	c.replaceDataDirectory(nodeC, ownDirectory)
	c.restartNodes(nodeB, nodeC)
	writes.requireAllWritesOnReplicas() // also fails on a foreign key
}

func buildServerArguments(name, zone, dataDirectory, listenAddress, peerAddress string) []string {
	return []string{
		"server", "--name", name, "--region", "r00", "--zone", zone, "--data-dir", dataDirectory,
		"--listen", listenAddress, "--peer-listen", peerAddress,
	}
}

func requireMessage(t *testing.T, result commandResult, expectedText string) {
	t.Helper()
	if !strings.Contains(result.stderr, expectedText) {
		t.Fatalf("expected a message with %q: %v", expectedText, result)
	}
}

func TestDataDirectoryInUseIsRejected(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	node, port := c.getNode(nodeA), reservePorts(t)
	result := runBinary(t, buildServerArguments(node.Name, node.Zone, node.DataDirectory, formatAddress(port), formatAddress(port+1))...)
	requireMessage(t, result.requireExitCode(t, 2), node.DataDirectory)
	c.requireUnharmed()
}

func TestNonLoopbackListenerNeedsInsecureFlag(t *testing.T) {
	t.Parallel()
	port := reservePorts(t)
	for _, addresses := range [][2]string{
		{fmt.Sprint("0.0.0.0:", port), formatAddress(port + 1)},
		{formatAddress(port), fmt.Sprint("0.0.0.0:", port+1)},
	} {
		result := runBinary(t, buildServerArguments("node", "z0", t.TempDir(), addresses[0], addresses[1])...)
		requireMessage(t, result.requireExitCode(t, 2), "--insecure")
	}
}

func TestInitNeedsThreeZones(t *testing.T) {
	t.Parallel()
	port := reservePorts(t)
	var endpoints []string
	for index, zone := range []string{"z0", "z1", "z1"} {
		endpoints = append(endpoints, formatAddress(port+2*index))
		arguments := buildServerArguments(fmt.Sprint("node", index), zone, t.TempDir(), endpoints[index], formatAddress(port+2*index+1))
		server := exec.CommandContext(t.Context(), binaryPath, arguments...)
		requireNoError(t, server.Start())
		t.Cleanup(func() { _ = server.Wait() }) // t.Context has ended and killed it
	}
	result := runBinary(t, "init", "--endpoints", strings.Join(endpoints, ","), "--timeout", "60s")
	requireMessage(t, result.requireExitCode(t, 2), "zone")

	for _, endpoint := range endpoints {
		connection := dialNode(t, endpoint)
		description, err := cutlinev1.NewClusterClient(connection).DescribeNode(newContext(t, waitTimeout), &cutlinev1.DescribeNodeRequest{})
		requireNoError(t, err)
		requireEqual(t, "the cluster ID", description.ClusterId, "")
		health, err := grpc_health_v1.NewHealthClient(connection).Check(newContext(t, waitTimeout), &grpc_health_v1.HealthCheckRequest{})
		requireNoError(t, err)
		requireEqual(t, "the health", health.Status, grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	}
	runBinary(t, "put", "key", "value", "--endpoints", endpoints[0], "--timeout", "1s").requireExitCode(t, 5)
}
