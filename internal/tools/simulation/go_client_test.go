package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// runGoClientFaults alternates the faults of a random run with those of connections and clients.
func runGoClientFaults(t *testing.T, seed uint64) (traceHash uint64) {
	c := StartCluster(t, Config{Seed: seed})
	c.StartLoad(randomLoadDelay)
	clients := c.StartGoClientLoad()
	rotateStreamsPeriodically(c)
	i := &injector{Cluster: c, counts: make(map[string]int), copies: make(map[*Node]*environment.Snapshot)}
	c.Scheduler.RunFor(2 * time.Second)
	for range MinFaultCount {
		for !i.injectFault() {
		}
		for range 4 {
			c.Scheduler.RunFor(chooseDuration(c.random, 0, 400*time.Millisecond))
			injectStreamFault(c, chooseElement(c.random, clients))
		}
	}
	c.Scheduler.RunFor(maxFaultDuration)
	c.Finish(0)
	successCount := 0
	for _, operation := range c.History.Operations {
		if strings.HasPrefix(operation.Client, "caller") && operation.Outcome == checker.OutcomeOK {
			successCount++
		}
	}
	if successCount < MinOperationCount {
		t.Fatalf("%d operations of Go clients succeeded; expected at least %d", successCount, MinOperationCount)
	}
	return c.Scheduler.GetTraceHash()
}

// rotateStreamsPeriodically migrates all streams to another client loop ten times a second.
func rotateStreamsPeriodically(c *Cluster) {
	for _, member := range c.Nodes {
		if server := member.GetStreamServer(); server != nil {
			server.RotateStreams()
		}
	}
	c.Scheduler.Schedule(100*time.Millisecond, func() { rotateStreamsPeriodically(c) })
}

func injectStreamFault(c *Cluster, victim *GoClient) {
	duration := chooseDuration(c.random, 0, time.Second)
	switch c.random.IntN(8) {
	case 0:
		victim.Process.Pause()
		c.Scheduler.Schedule(duration, victim.Process.Resume)
	case 1:
		stopping := chooseElement(c.random, c.Nodes)
		if server := stopping.GetStreamServer(); server != nil {
			server.Stop()
			c.Scheduler.Schedule(duration, stopping.GetProcess().Kill)
		}
	default:
		victim.ResetConnections()
	}
}

func TestGoClientsUnderRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/5, 1); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runGoClientFaults(t, seed)
		})
	}
}

func TestSeedReplaysGoClients(t *testing.T) {
	t.Parallel()
	if first, second := runGoClientFaults(t, 7), runGoClientFaults(t, 7); first != second {
		t.Fatalf("the trace hashes of two runs with one seed are %x and %x", first, second)
	}
}

func newGet(key string) *cutlinev1.Operation {
	return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)}
}

// Operations in another region fill the window of the client. A window that only results opened would
// then delay a local get for the round trip between the regions.
func TestSlowOperationsDelayNoOtherOperation(t *testing.T) {
	t.Parallel()
	c := StartCluster(t, Config{Seed: 1})
	library := c.NewGoClient("library", clientLatency, c.ListRegionNodes(0)...)
	getLocalKey := func(done func(*checker.Operation)) {
		library.Execute("local", newGet(GetKeyPrefix(c.Initial.Cells[0])), done)
	}
	Await(c, getLocalKey)
	remoteKey := formatRegion(1) + "/key"
	for remoteCount := 1; remoteCount <= 12; remoteCount++ {
		finishedCount := 0
		for range remoteCount {
			library.Execute("remote", newGet(remoteKey), func(*checker.Operation) { finishedCount++ })
			c.Scheduler.RunFor(200 * time.Microsecond)
		}
		if local := Await(c, getLocalKey); local.Outcome != checker.OutcomeOK || finishedCount > 0 {
			t.Fatalf("the local get ended as %s after %d of %d remote ones", local.Outcome, finishedCount, remoteCount)
		}
		c.WaitUntil(time.Second, "the remote gets have finished", func() bool { return finishedCount == remoteCount })
	}
}

func TestClientReturnsToRestartedNodeAfterItsCatchUp(t *testing.T) {
	t.Parallel()
	c := StartCluster(t, Config{Seed: 1, RegionCount: 1})
	preferred := c.Nodes[0]
	library := c.NewGoClient("library", clientLatency, c.Nodes...)
	isServedByPreferred := func() bool {
		preferred.GetStreamServer().MeasureClients()
		Await(c, func(done func(*checker.Operation)) { library.Execute("caller", newGet("key"), done) })
		return preferred.GetStreamServer().MeasureClients() > 0
	}
	waitUntilServedByPreferred := func() {
		deadline := c.Scheduler.GetTime() + RecoveryTimeout
		for !isServedByPreferred() {
			c.Scheduler.RunFor(pollInterval)
			if c.Scheduler.GetTime() > deadline {
				t.Fatal("the client does not use its first endpoint")
			}
		}
	}
	waitUntilServedByPreferred()
	preferred.Kill()
	c.Scheduler.RunFor(3 * time.Second)
	preferred.Start()
	c.WaitUntil(RecoveryTimeout, "the node accepts requests", func() bool { return preferred.GetRunning() != nil })
	preferred.GetProcess().SetExecutorStalled(executor.ConsensusLoopName, true)
	for range 100 {
		if isServedByPreferred() {
			t.Fatal("the client has returned to a node whose replicas are behind")
		}
		c.Scheduler.RunFor(100 * time.Millisecond)
	}
	preferred.GetProcess().SetExecutorStalled(executor.ConsensusLoopName, false)
	waitUntilServedByPreferred()
}
