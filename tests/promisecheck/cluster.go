package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const (
	benchKeyCount   = "60000"
	recoveryTimeout = 60 * time.Second
)

var regionNames = []string{"r00", "r01", "r02"}

// Node is one `cutline server` process. Only one goroutine at a time may start or stop it.
type Node struct {
	name, region, zone, endpoint, listenAddress, peerAddress, sparePeerAddress, dataDirectory string

	process         *os.Process
	exited          chan struct{}
	isExitExpected  atomic.Bool
	hasReplacedDisk bool
	// hasStoppedPredecessors is set while every retired node with name is known to have stopped.
	hasStoppedPredecessors atomic.Bool
	// store sends requests only to this node.
	store      *client.Client
	connection *grpc.ClientConn
}

// Cluster holds the nodes of all regions.
type Cluster struct {
	settings  *Settings
	directory string
	recorder  *Recorder
	nodes     []*Node
	// spareNodes have no clients of their own. Only the injector uses joinedSpareCount.
	spareNodes       []*Node
	joinedSpareCount int
	// awaitsHealth suspends the background faults of proxy.
	awaitsHealth   atomic.Bool
	hasEndedFaults atomic.Bool
	proxy          Proxy
	store          *client.Client
	// namespacePrefix is the native prefix of the etcd namespace "default".
	namespacePrefix string
}

func createCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, path, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func createClient(endpoints []string, useGRPCStream bool) *client.Client {
	store, err := client.New(
		client.Config{Endpoints: endpoints, Timeout: 5 * time.Second, UseGRPCStream: useGRPCStream, TLS: clientTLSFiles})
	if err != nil {
		panic(fmt.Sprintf("create client for endpoints %v: %v", endpoints, err))
	}
	return store
}

func createCluster(settings *Settings, directory string, recorder *Recorder) *Cluster {
	cluster := &Cluster{settings: settings, directory: directory, recorder: recorder}
	for regionIndex, region := range regionNames {
		permanentCount := settings.getRegionSize(regionIndex)
		nodeCount := permanentCount
		if regionIndex == 0 {
			nodeCount += settings.spareNodeCount
		}
		for index := range nodeCount {
			port := settings.basePort + 3*(len(cluster.nodes)+len(cluster.spareNodes))
			name := fmt.Sprintf("%s-n%d", region, index)
			node := &Node{
				name:          name,
				region:        region,
				zone:          fmt.Sprintf("z%d", index%settings.replicaCount),
				dataDirectory: filepath.Join(directory, name),
				endpoint:      fmt.Sprintf("127.0.0.1:%d", port),
				peerAddress:   fmt.Sprintf("127.0.0.1:%d", port+1),
			}
			// A name has one process, so any start that joins as a new node follows the exit of its predecessor.
			node.hasStoppedPredecessors.Store(true)
			node.listenAddress = node.endpoint
			node.sparePeerAddress = fmt.Sprintf("%s:%d", serverHost, port+2)
			if settings.useProxy {
				node.endpoint = fmt.Sprintf("%s:%d", proxyHost, port)
				cluster.proxy.listenForNode(node, fmt.Sprint(port), false)
				cluster.proxy.listenForNode(node, fmt.Sprint(port+1), true)
				cluster.proxy.listenForNode(node, fmt.Sprint(port+2), true)
			}
			node.store = createClient([]string{node.endpoint}, false)
			node.connection = createConnection(node.endpoint)
			if index < permanentCount {
				cluster.nodes = append(cluster.nodes, node)
			} else {
				cluster.spareNodes = append(cluster.spareNodes, node)
			}
		}
	}
	cluster.store = createClient(listEndpoints(cluster.nodes), false)
	return cluster
}

func (c *Cluster) initializeNodes(flags ...string) error {
	c.isolateNodes()
	c.startNodes(c.nodes...)
	return c.runCutline(context.Background(), "init", append(flags,
		"--timeout", "60s", "--workload", "control-plane", "--keys", benchKeyCount,
		"--retention", c.settings.retention.String(), "--replicas", fmt.Sprint(c.settings.replicaCount))...)
}

// runCutline runs a subcommand with the endpoints of all nodes.
func (c *Cluster) runCutline(ctx context.Context, subcommand string, arguments ...string) error {
	arguments = append([]string{subcommand, "--endpoints", strings.Join(listEndpoints(c.nodes), ",")}, arguments...)
	if output, err := createCommand(ctx, c.settings.binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("cutline %s: %w: %s", subcommand, err, output)
	}
	return nil
}

func listEndpoints(nodes []*Node) (endpoints []string) {
	for _, node := range nodes {
		endpoints = append(endpoints, node.endpoint)
	}
	return endpoints
}

func listNames(nodes []*Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.name)
	}
	return names
}

func (c *Cluster) listRegionNodes(region string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *Node) bool { return node.region != region })
}

// listPreferredEndpoints returns the endpoints of the region of first, starting with that of first.
func (c *Cluster) listPreferredEndpoints(first *Node) []string {
	nodes := c.listRegionNodes(first.region)
	index := slices.Index(nodes, first)
	return listEndpoints(slices.Concat(nodes[index:], nodes[:index]))
}

// findNode returns the node with name, or nil.
func (c *Cluster) findNode(name string) *Node {
	for _, node := range slices.Concat(c.nodes, c.spareNodes) {
		if node.name == name {
			return node
		}
	}
	return nil
}

func (n *Node) isRunning() bool {
	if n.process == nil {
		return false
	}
	select {
	case <-n.exited:
		return false
	default:
		return true
	}
}

// startNodes starts those of nodes that are not running.
func (c *Cluster) startNodes(nodes ...*Node) {
	for _, node := range nodes {
		if node.isRunning() {
			continue
		}
		command := c.buildServerCommand(context.Background(), node)
		logFile, err := os.OpenFile(node.dataDirectory+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
		requireSuccess(err)
		command.Stdout, command.Stderr = logFile, logFile
		requireSuccess(command.Start())
		exited := make(chan struct{})
		node.process, node.exited = command.Process, exited
		node.isExitExpected.Store(false)
		go func() {
			err := command.Wait()
			_ = logFile.Close()
			if !node.isExitExpected.Load() {
				c.recorder.addViolation("process", "node %s exited unexpectedly: %v", node.name, err)
			}
			close(exited)
		}()
	}
}

func signalNodes(signal syscall.Signal, nodes ...*Node) {
	for _, node := range nodes {
		if node.isRunning() {
			_ = node.process.Signal(signal) // An error means that the process has just exited.
		}
	}
}

// stopNodes sends signal to nodes, and waits until they have exited.
func stopNodes(signal syscall.Signal, nodes ...*Node) {
	for _, node := range nodes {
		node.isExitExpected.Store(true)
	}
	signalNodes(signal, nodes...)
	for _, node := range nodes {
		if node.process != nil {
			<-node.exited
		}
	}
}

// roundTripMilliseconds is the value of -round-trip-ms.
var roundTripMilliseconds int

// writeLinkFile makes node drop its traffic across the boundary of the nodes and regions in isolated.
func writeLinkFile(node *Node, isolated []string) {
	near, middle, far := roundTripMilliseconds, roundTripMilliseconds*8/7, 2*roundTripMilliseconds
	content, err := json.Marshal(map[string]any{"regions": regionNames, "isolated": isolated,
		"round_trip_ms": [][]int{{0, near, middle}, {near, 0, far}, {middle, far, 0}}})
	requireSuccess(err)
	path := node.dataDirectory + ".links.json"
	requireSuccess(os.WriteFile(path+".tmp", content, 0o644))
	requireSuccess(os.Rename(path+".tmp", path))
}

// isolateNodes partitions the nodes and regions with names from the rest. Without names, it heals all links.
func (c *Cluster) isolateNodes(names ...string) {
	for _, node := range slices.Concat(c.nodes, c.spareNodes) {
		writeLinkFile(node, names)
	}
}

func getStatus(store *client.Client) (*cutlinev1.Status, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	return store.GetStatus(ctx)
}

// checkHealth returns nil if all nodes are live, all cells are healthy, and each node is safe to stop.
func (c *Cluster) checkHealth() error {
	members := c.listMembers()
	results := make(chan error, len(members))
	for _, node := range members {
		go func() { results <- c.checkNodeHealth(node, len(members)) }()
	}
	for range members {
		if err := <-results; err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) checkNodeHealth(node *Node, expectedNodeCount int) error {
	status, err := getStatus(node.store)
	if err != nil {
		return fmt.Errorf("status of %s: %w", node.name, err)
	}
	if len(status.Nodes) != expectedNodeCount {
		return fmt.Errorf("%s lists %d nodes, expected %d", node.name, len(status.Nodes), expectedNodeCount)
	}
	for _, peer := range status.Nodes {
		if !peer.Live {
			return fmt.Errorf("%s reports that %s is down", node.name, peer.Name)
		}
	}
	for _, cell := range status.Cells {
		if cell.State == cutlinev1.CellState_CELL_STATE_HEALTHY {
			c.recordPlacement(cell)
		}
		// A move between regions is throttled under load, so the next fault does not wait for it.
		isMoving := cell.State == cutlinev1.CellState_CELL_STATE_MOVING
		if cell.State != cutlinev1.CellState_CELL_STATE_HEALTHY && !isMoving {
			return fmt.Errorf("%s reports the cell {%v}", node.name, cell)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	response, err := node.store.CheckStop(ctx, node.name)
	if err != nil {
		return fmt.Errorf("check the stop of %s: %w", node.name, err)
	}
	if !response.Safe {
		return fmt.Errorf("%s is not safe to stop: response {%.400v}", node.name, response.String())
	}
	return nil
}

// retryUntilSuccess calls attempt until it returns nil, or returns its last error after timeout.
func retryUntilSuccess(timeout time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(200 * time.Millisecond) {
		if err := attempt(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// requireSuccess panics on an error of the test harness itself.
func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func (c *Cluster) buildServerCommand(ctx context.Context, node *Node) *exec.Cmd {
	others := slices.DeleteFunc(listEndpoints(c.nodes), func(endpoint string) bool { return endpoint == node.endpoint })
	command := createCommand(ctx, c.settings.binary, "server", "--name", node.name, "--region", node.region, "--zone",
		node.zone, "--data-dir", node.dataDirectory, "--listen", node.listenAddress, "--peer-listen", node.peerAddress,
		"--join", strings.Join(others, ","), "--link-file", node.dataDirectory+".links.json", "--flush-size",
		c.settings.flushSize, "--replace-after", c.settings.replaceAfter.String())
	command.Env = append(os.Environ(), "GOMAXPROCS="+c.chooseProcessorCount())
	if c.settings.useProxy {
		command.Args = append(command.Args, "--advertise-host", proxyHost)
	}
	if c.settings.useTLS {
		prefix := filepath.Join(c.directory, "certs", "node-"+node.name)
		command.Args = append(command.Args, "--tls-cert", prefix+".crt", "--tls-key", prefix+".key")
	}
	return command
}
