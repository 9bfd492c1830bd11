package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/network/linkemulation"
)

// TestMain also lets the test binary act as a node and as a launcher.
func TestMain(m *testing.M) {
	var err error
	switch {
	case slices.Contains(os.Args, "--fail"):
		err = errors.New("injected start failure")
	case slices.Contains(os.Args, "server"):
		err = runFakeNode(os.Args[slices.Index(os.Args, "--listen")+1])
	case slices.Contains(os.Args, "launcher"):
		if _, err = Start(context.Background(), Config{Directory: os.Args[2]}); err == nil {
			_, err = io.ReadAll(os.Stdin)
		}
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		panic(err)
	}
}

// fakeNode answers like a node of a ready cluster.
type fakeNode struct {
	cutlinev1.UnimplementedClusterServer
	cutlinev1.UnimplementedStoreServer
}

func (fakeNode) DescribeNode(context.Context, *cutlinev1.DescribeNodeRequest) (*cutlinev1.DescribeNodeResponse, error) {
	return &cutlinev1.DescribeNodeResponse{ClusterId: "cluster"}, nil
}

func (fakeNode) GetStatus(context.Context, *cutlinev1.GetStatusRequest) (*cutlinev1.Status, error) {
	return &cutlinev1.Status{Root: &cutlinev1.RootStatus{Leader: "r00-n0"}}, nil
}

func (fakeNode) GetCut(context.Context, *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
	return &cutlinev1.Cut{Number: 1, Watermark: 1}, nil
}

func runFakeNode(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	server := grpc.NewServer()
	cutlinev1.RegisterClusterServer(server, fakeNode{})
	cutlinev1.RegisterStoreServer(server, fakeNode{})
	return server.Serve(listener)
}

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one with %q", err, expected)
	}
}

func startCluster(t *testing.T, config Config) *Cluster {
	cluster, err := Start(t.Context(), config)
	checkNoError(t, err)
	t.Cleanup(func() { checkNoError(t, cluster.Stop()) })
	return cluster
}

func readDescription(clusterDirectory string) (stored description, err error) {
	content, err := os.ReadFile(filepath.Join(clusterDirectory, DescriptionFileName))
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	return stored, err
}

func waitUntil(t *testing.T, goal string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", goal)
		}
	}
}

func TestClusterLifecycle(t *testing.T) {
	clusterDirectory := t.TempDir()
	cluster := startCluster(t, Config{Directory: clusterDirectory, RegionCount: 2})
	_, err := Start(t.Context(), Config{Directory: clusterDirectory})
	checkErrorText(t, err, "already running")
	stored, err := readDescription(clusterDirectory)
	checkNoError(t, err)
	if node := stored.Nodes[4]; node.Name != "r01-n1" || node.Zone != "z1" || !slices.Equal(cluster.ListEndpoints("r01"), stored.Endpoints[3:]) {
		t.Fatalf("description is %+v", stored)
	}

	checkNoError(t, cluster.KillNode("r01-n1"))
	if cluster.IsRunning("r01-n1") || !cluster.IsRunning("r01-n2") {
		t.Fatal("KillNode did not end exactly the named node")
	}
	checkErrorText(t, cluster.PauseNode("r01-n1"), "r01-n1")
	checkErrorText(t, cluster.KillNode("r02-n0"), "no node")
	checkNoError(t, cluster.RestartNode("r01-n1"))
	checkNoError(t, provision.WaitUntilReady(t.Context(), cluster.ListEndpoints("r01-n1"), cluster.GetAdminFiles()))
	checkNoError(t, errors.Join(cluster.PauseNode("r00-n0"), cluster.ResumeNode("r00-n0"), cluster.PauseNode("r00-n1")))

	checkErrorText(t, cluster.Partition("r02"), "neither a node")
	checkIsolated := func(expected ...string) {
		conditions, err := linkemulation.ReadFile(filepath.Join(clusterDirectory, linkFileName))
		if err != nil || !slices.Equal(conditions.Isolated, expected) || len(conditions.Regions) != 6 {
			t.Fatalf("link conditions are %+v, %v; expected delays and isolated %q", conditions, err, expected)
		}
	}
	checkNoError(t, cluster.Partition("r01", "r00-n2"))
	checkIsolated("r01", "r00-n2")
	checkNoError(t, cluster.Heal())
	checkIsolated()

	checkNoError(t, cluster.Stop())
	for _, node := range cluster.ListNodes() {
		if err := syscall.Kill(node.PID, 0); !errors.Is(err, syscall.ESRCH) {
			t.Errorf("node %s outlived Stop: %v", node.Name, err)
		}
	}
	if _, err := readDescription(clusterDirectory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading the description after Stop returned %v", err)
	}
	if actual := startCluster(t, Config{Directory: clusterDirectory}).ListEndpoints(); !slices.Equal(actual, stored.Endpoints) {
		t.Errorf("endpoints after a restart are %v, expected %v", actual, stored.Endpoints)
	}
}

func TestNodesDoNotOutliveKilledLauncher(t *testing.T) {
	clusterDirectory := t.TempDir()
	launcher := exec.CommandContext(t.Context(), os.Args[0], "launcher", clusterDirectory)
	_, err := launcher.StdinPipe()
	checkNoError(t, errors.Join(err, launcher.Start()))
	waitUntil(t, "the cluster is ready", func() bool {
		_, err := readDescription(clusterDirectory)
		return err == nil
	})
	checkNoError(t, launcher.Process.Kill())
	checkErrorText(t, launcher.Wait(), "killed")
	stored, err := readTopology(clusterDirectory)
	checkNoError(t, err)
	waitUntil(t, "the ports are free", func() bool { return checkPorts(stored.BasePort, stored.countNodes()*portsPerNode) == nil })

	_, err = Start(t.Context(), Config{Directory: clusterDirectory, ServerArguments: []string{"--fail"}})
	checkErrorText(t, err, "injected start failure")
	if _, err := readDescription(clusterDirectory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading the stale description returned %v", err)
	}
}

func TestInvalidConfigRecordsNoCluster(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkNoError(t, err)
	defer func() { _ = listener.Close() }()
	for expected, config := range map[string]Config{
		"is unavailable":        {BasePort: min(listener.Addr().(*net.TCPAddr).Port, 65535-8)},
		"--no-delay":            {RegionCount: 7},
		"nodes per region is 2": {NodesPerRegion: 2},
		"region count is -1":    {RegionCount: -1},
		"base port is 65530":    {BasePort: 65530},
		"cell count is -1":      {Plan: provision.Plan{CellCount: -1}},
		"CPUs 0 to 29999":       {CPUsPerNode: 10000},
	} {
		config.Directory = t.TempDir()
		_, err := Start(t.Context(), config)
		checkErrorText(t, err, expected)
		checkErrorText(t, Heal(config.Directory), "holds no cluster")
	}
}

func TestCommandPinsAndJoins(t *testing.T) {
	nodes := topology{BasePort: 7400, RegionCount: 1, NodesPerRegion: 3}.listNodes("/d")
	actual := strings.Join(buildCommand(Config{Binary: "/cutline", Directory: "/d", CPUsPerNode: 2}, nodes, 1), " ")
	const expected = "taskset -c 2-3 /cutline server --name r00-n1 --region r00 --zone z1 --data-dir /d/r00-n1 --listen 127.0.0.1:7403 " +
		"--peer-listen 127.0.0.1:7404 --metrics-listen 127.0.0.1:7405 --join 127.0.0.1:7406,127.0.0.1:7400 --link-file /d/links.json --insecure"
	if actual != expected {
		t.Fatalf("command is %q, expected %q", actual, expected)
	}
}

func TestCommandRunsOnHost(t *testing.T) {
	nodes := topology{BasePort: 7400, RegionCount: 1, NodesPerRegion: 3}.listNodes("/d")
	hosts := []Host{{Address: "10.0.0.1"}, {Address: "10.0.0.2", CommandPrefix: []string{"enter", "host2"}}, {Address: "10.0.0.3"}}
	checkErrorText(t, assignHosts(nodes, hosts[:2]), "3 nodes, but 2 hosts")
	if err := assignHosts(nodes, hosts); err != nil {
		t.Fatal(err)
	}
	actual := strings.Join(buildCommand(Config{Binary: "/cutline", Directory: "/d", CPUsPerNode: 1, Hosts: hosts}, nodes, 1), " ")
	const expected = "enter host2 taskset -c 1-1 /cutline server --name r00-n1 --region r00 --zone z1 --data-dir /d/r00-n1 --listen 10.0.0.2:7403 " +
		"--peer-listen 10.0.0.2:7404 --metrics-listen 10.0.0.2:7405 --join 10.0.0.3:7406,10.0.0.1:7400 --insecure"
	if actual != expected {
		t.Fatalf("command is %q, expected %q", actual, expected)
	}
}
