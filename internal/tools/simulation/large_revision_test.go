package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
)

// The Go client leaves a node after 4 s without progress, and a node repeats a read from a peer after as long.
// A part of a revision that takes longer is therefore never delivered.
func TestSlowWatchAdvancesThroughLargeRevision(t *testing.T) {
	const keyCount, valueBytes, clientStallTimeout = 40, 256 << 10, 4 * time.Second
	c := startLimitedCluster(t, 4, 1, Hardware{})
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
		link := c.Network.GetLink(member.Machine, gateway.Machine)
		link.BytesPerSecond = 1 << 20
		c.Network.SetLink(member.Machine, gateway.Machine, link)
	}
	startWatch := func() *FeedReader {
		return c.NewClient("watcher", gateway).StartFeed(&checker.Feed{Kind: checker.FeedWatch, FromRevision: &fromRevision}, func() {})
	}
	requireChanges := func(reader *FeedReader, firstTimeout time.Duration) {
		countChanges := func() (count int) {
			for _, batch := range reader.Record.Batches {
				count += len(batch.Changes)
			}
			return count
		}
		for timeout := firstTimeout; countChanges() < keyCount; timeout = clientStallTimeout {
			count := countChanges()
			c.WaitUntil(timeout, fmt.Sprintf("the watch has more than %d changes", count), func() bool { return countChanges() > count })
		}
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
	requireChanges(running, cutlinev1.DefaultTimeout)
	requireChanges(startWatch(), clientStallTimeout)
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
