package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// The Go client leaves a node after 4 s without progress, and a node repeats a read from a peer after as long.
// A part of a revision that takes longer is therefore never delivered.
func TestSlowWatchAdvancesThroughLargeRevision(t *testing.T) {
	err := checkWatchOfLargeRevision(t, func(member, gateway *Node) {
		network := member.cluster.Network
		link := network.GetLink(member.Machine, gateway.Machine)
		link.BytesPerSecond = 1 << 20
		network.SetLink(member.Machine, gateway.Machine, link)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestWatchUnderCPUQuotaAdvancesThroughLargeRevision(t *testing.T) {
	if err := checkWatchOfLargeRevision(t, newCPULimiter(smallMachine.CPU)); err != nil {
		t.Fatal(err)
	}
}

// The first 2 MiB of the revision must be in one update, and take longer than the Go client waits for progress. That
// client also counts an update with Queued.
func TestWatchOnVerySlowCPUsAdvancesThroughLargeRevision(t *testing.T) {
	if err := checkQueuedWatchOfLargeRevision(t, 30, newCPULimiter(environment.CPU{CoreCount: 2, BytesPerSecond: 4 << 20})); err != nil {
		t.Fatal(err)
	}
}

// At this speed, a replica that also flushes the revision answers no read of any size within the 4 s of a peer call.
// The stall depends on the schedule, so only some seeds show it.
func TestKnownBugWatchStallsWhileEachReadOfReplicaTimesOut(t *testing.T) {
	const seedCount = 16
	reserveClusterSlot(t)
	limitSpeed := newCPULimiter(environment.CPU{CoreCount: 2, BytesPerSecond: 1 << 20})
	hasStalled := false
	for seed := *firstSeed; seed < *firstSeed+seedCount && !hasStalled; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			hasStalled = checkSeededWatchOfLargeRevision(t, seed, 30, limitSpeed) != nil
		})
	}
	if !hasStalled {
		t.Fatalf("the watch has stalled with none of %d seeds, so the known bug is fixed", seedCount)
	}
}

// newCPULimiter returns a function that gives both nodes cpu, for half of the time.
func newCPULimiter(cpu environment.CPU) func(member, gateway *Node) {
	cpu.StopDuration, cpu.StopPeriod = 50*time.Millisecond, 100*time.Millisecond
	return func(member, gateway *Node) {
		member.SetHardware(Hardware{CPU: cpu})
		gateway.SetHardware(Hardware{CPU: cpu})
	}
}

// checkWatchOfLargeRevision calls limitSpeed for each node with a replica, and the gateway of the watch.
// It returns an error if a watch stalls.
func checkWatchOfLargeRevision(t *testing.T, limitSpeed func(member, gateway *Node)) error {
	return checkQueuedWatchOfLargeRevision(t, 0, limitSpeed)
}

// checkQueuedWatchOfLargeRevision also counts the first maxQueuedCount updates with Queued of each watch as progress.
func checkQueuedWatchOfLargeRevision(t *testing.T, maxQueuedCount int, limitSpeed func(member, gateway *Node)) error {
	reserveClusterSlot(t)
	return checkSeededWatchOfLargeRevision(t, *firstSeed, maxQueuedCount, limitSpeed)
}

// checkSeededWatchOfLargeRevision requires that the test has called reserveClusterSlot.
func checkSeededWatchOfLargeRevision(
	t *testing.T, seed uint64, maxQueuedCount int, limitSpeed func(member, gateway *Node),
) error {
	const keyCount, valueBytes, clientStallTimeout = 40, 256 << 10, 4 * time.Second
	c := newSeededLimitedCluster(t, seed, 4, 1, Hardware{})
	cell := c.Initial.Cells[0]
	prefix, members := GetKeyPrefix(cell), c.ListReplicaNodes(cell.ID)
	store := c.newLeaseStore(members...)
	c.requireSuccess(Await(c, func(done func(error)) { store.SetGroupDepth(prefix, 1, done) }))
	txn := new(cutlinev1.TxnRequest)
	for index := range keyCount {
		key, value := fmt.Append(nil, prefix, index), make([]byte, valueBytes)
		for offset := range value {
			value[offset] = byte(c.random.Uint32())
		}
		store.requirePut(string(key), &cutlinev1.PutRequest{Value: value})
		put := &cutlinev1.TxnPut{Key: key, KeepValue: true}
		txn.Success = append(txn.Success, &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Put{Put: put}})
	}
	c.Scheduler.RunFor(time.Second)
	gateway, fromRevision := c.listNodesWithoutReplica(cell.ID)[0], c.GetTrueTime()
	for _, member := range members {
		limitSpeed(member, gateway)
	}
	startWatch := func() *FeedReader {
		return c.NewClient("watcher", gateway).StartFeed(&checker.Feed{Kind: checker.FeedWatch, FromRevision: &fromRevision}, func() {})
	}
	waitForChanges := func(reader *FeedReader, firstTimeout time.Duration) error {
		countChanges := func() (count int) {
			for _, batch := range reader.Record.Batches {
				count += len(batch.Changes)
			}
			return count
		}
		for timeout := firstTimeout; countChanges() < keyCount; timeout = clientStallTimeout {
			count, queuedCount := countChanges(), reader.QueuedCount
			hasProgressed := func() bool { return countChanges() > count || min(reader.QueuedCount, maxQueuedCount) > queuedCount }
			if !c.Scheduler.RunUntil(timeout, hasProgressed) {
				return fmt.Errorf("the watch has stayed at %d changes for %v", count, timeout)
			}
		}
		return nil
	}
	running := startWatch()
	c.Scheduler.RunFor(2 * time.Second)
	operation, failure := txn.BuildOperation()
	if failure != nil {
		t.Fatal(failure)
	}
	_, err := store.executeUnrecorded(operation)
	c.requireSuccess(err)
	// The shared poll may time out once.
	if err := waitForChanges(running, cutlinev1.DefaultTimeout); err != nil {
		return err
	}
	return waitForChanges(startWatch(), clientStallTimeout)
}

func TestFirstPageOfWatchHoldsWholeTransaction(t *testing.T) {
	// The keys and the encoding take the rest of cutlinev1.MaxTxnBytes.
	const keyCount, valueBytes = cutlinev1.MaxTxnOperations, cutlinev1.MaxTxnBytes/cutlinev1.MaxTxnOperations - 64
	c := startLimitedCluster(t, 4, 1, Hardware{})
	cell := c.Initial.Cells[0]
	prefix := GetKeyPrefix(cell)
	store := c.newLeaseStore(c.ListReplicaNodes(cell.ID)...)
	c.requireSuccess(Await(c, func(done func(error)) { store.SetGroupDepth(prefix, 1, done) }))
	c.Scheduler.RunFor(time.Second)
	fromRevision := c.GetTrueTime()
	c.Scheduler.RunFor(time.Second)
	txn := new(cutlinev1.TxnRequest)
	for index := range keyCount {
		put := &cutlinev1.TxnPut{Key: fmt.Append(nil, prefix, index), Value: make([]byte, valueBytes)}
		txn.Success = append(txn.Success, &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Put{Put: put}})
	}
	operation, failure := txn.BuildOperation()
	if failure != nil {
		t.Fatal(failure)
	}
	_, err := store.executeUnrecorded(operation)
	c.requireSuccess(err)
	for index, gateway := range c.Nodes {
		reader := c.NewClient("watcher", gateway).StartFeed(&checker.Feed{Kind: checker.FeedWatch, FromRevision: &fromRevision}, func() {})
		hasChanges := func(batch checker.FeedBatch) bool { return len(batch.Changes) > 0 }
		c.WaitUntil(cutlinev1.DefaultTimeout, "the watch has changes", func() bool { return slices.ContainsFunc(reader.Record.Batches, hasChanges) })
		batches := reader.Record.Batches
		if count := len(batches[slices.IndexFunc(batches, hasChanges)].Changes); count != keyCount {
			t.Errorf("the first update from node %d has %d changes; expected %d", index, count, keyCount)
		}
	}
}
