package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/frontend/stream"
	"github.com/muralto/cutline/internal/network/clientenv"
	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const (
	// goClientTimeout keeps the deadline of each write within writeLifetime.
	goClientTimeout = 4 * time.Second
	// callersPerGoClient is more than any window allows, so that operations wait for receipts.
	callersPerGoClient = 12
)

// GoClient is the Go client library in a process of its own. Its operations pass through its window and its
// retries, the frames, and the sessions and the admission of the nodes.
type GoClient struct {
	Process *environment.Process
	cluster *Cluster
	loop    executor.Loop
	library *client.Client
	// maxDelay bounds the one-way delay of its connections.
	maxDelay    time.Duration
	connections []*connectionEnd
}

// NewGoClient returns a client that prefers nodes in their order, and is up to maxDelay away from them.
func (c *Cluster) NewGoClient(name string, maxDelay time.Duration, nodes ...*Node) *GoClient {
	process := c.Network.AddMachine(name).StartProcess()
	g := &GoClient{Process: process, cluster: c, loop: process.NewLoop("library"), maxDelay: maxDelay}
	config := client.Config{ClusterID: c.Initial.ClusterID, Timeout: goClientTimeout}
	for _, target := range nodes {
		config.Endpoints = append(config.Endpoints, target.Identity.ClientAddress)
	}
	var err error
	g.library, err = client.NewSimulated(config, &clientenv.Environment{
		Loop:       g.loop,
		GetElapsed: c.Scheduler.GetTime,
		Random:     c.Scheduler.NewRandom(),
		Dial:       g.dialNode,
	})
	c.requireSuccess(err)
	return g
}

func (g *GoClient) dialNode(address string) socket.Stream {
	own, accepted := newClientConnection(g.cluster.Scheduler, g.maxDelay)
	g.connections = slices.DeleteFunc(g.connections, func(known *connectionEnd) bool { return known.isClosed })
	g.connections = append(g.connections, own)
	name, _, _ := strings.Cut(address, ":")
	if server := g.cluster.nodesByName[name].GetStreamServer(); server != nil {
		server.ServeFrames(accepted, nil, func() {})
	} else {
		accepted.Close()
	}
	return own
}

// ResetConnections breaks all connections of g, and loses the requests and responses in transit. The connections
// to a process that has ended merely stay silent.
func (g *GoClient) ResetConnections() {
	for _, own := range g.connections {
		own.resetEnd()
		own.peer.resetEnd()
	}
}

// Execute submits operation, and records it in the History under callerName. done runs outside any process.
func (g *GoClient) Execute(callerName string, operation *cutlinev1.Operation, done func(*checker.Operation)) {
	c := g.cluster
	g.loop.Post(func() {
		record := c.History.BeginOperation(callerName, operation, c.GetTimestamp())
		if operation.Type.IsWrite() {
			// The library promises this order without being asked.
			record.AfterRevision = g.library.GetHighestRevision()
		}
		g.library.Submit(operation, 0, func(result *cutlinev1.Result) {
			record.Finish(result, c.GetTimestamp())
			c.Scheduler.Schedule(0, func() { done(record) })
		})
	})
}

// StartGoClientLoad adds one GoClient with concurrent callers to each region. It follows StartLoad.
func (c *Cluster) StartGoClientLoad() (started []*GoClient) {
	for regionIndex := range c.config.RegionCount {
		nodes := c.ListRegionNodes(regionIndex)
		// The longest delay makes the client send at intervals, without a window.
		maxDelay := chooseElement(c.random, []time.Duration{clientLatency, 4 * time.Millisecond, 30 * time.Millisecond})
		shared := c.NewGoClient(fmt.Sprintf("go-client-%d", regionIndex), maxDelay, nodes...)
		started = append(started, shared)
		for index := range callersPerGoClient {
			caller := c.NewClient(fmt.Sprintf("caller-%d-%d", regionIndex, index), nodes...)
			caller.library = shared
			c.workload.runClient(caller, caller.sendOperation)
		}
	}
	return started
}

// GetStreamServer returns the server of the node's operation streams, or nil if the node is not running.
func (n *Node) GetStreamServer() *stream.Server {
	running := n.GetRunning()
	if running == nil {
		return nil
	}
	if n.streams == nil {
		n.streams = stream.NewGatewayServer(running.Gateway, running.Loops.Client, running.Memory, n.cluster.Scheduler.GetTime)
	}
	return n.streams
}
