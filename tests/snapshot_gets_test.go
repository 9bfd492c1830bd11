package tests

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const snapshotKeyCount = 200

func formatSnapshotKey(index int) string { return fmt.Sprintf("s/%03d", index%snapshotKeyCount) }

// changeSnapshotKeys applies every kind of write until ctx ends. Each snapshot must be exact whatever their outcomes.
func changeSnapshotKeys(ctx context.Context, store *client.Client, random *rand.Rand) {
	for ctx.Err() == nil {
		// Low indexes change often, and high ones rarely.
		index := random.IntN(1 + random.IntN(1+random.IntN(snapshotKeyCount)))
		key, value := formatSnapshotKey(index), fmt.Append(nil, random.Uint64())
		switch random.IntN(10) {
		case 0:
			_, _ = store.Delete(ctx, key)
		case 1:
			_, _ = store.DeleteRange(ctx, client.Between(key, formatSnapshotKey(index+2)), nil)
		case 2:
			_, _ = store.Put(ctx, key, value, client.WithTTL(time.Second))
		case 3:
			if lease, err := store.GrantLease(ctx, time.Minute); err == nil {
				_, _ = store.Put(ctx, key, value, client.WithLease(lease.ID))
				_, _ = store.RevokeLease(ctx, lease.ID)
			}
		case 4:
			_, _ = store.Put(ctx, key, bytes.Repeat(value, random.IntN(2)<<random.IntN(13)))
		case 5, 6, 7:
			otherKey := formatSnapshotKey(index + 1 + random.IntN(snapshotKeyCount/2))
			_, _ = store.Txn(ctx, client.Txn{Then: []client.Op{client.OpPut(otherKey, value), client.OpDelete(key)}})
			_, _ = store.Txn(ctx, client.Txn{Then: []client.Op{client.OpPut(otherKey, nil), client.OpPut(key, value)}})
		default:
			_, _ = store.Put(ctx, key, value)
		}
	}
}

// compareGetsWithScan makes the gets first, so that they race with the transactions below snapshot.
func compareGetsWithScan(t *testing.T, store *client.Client, snapshot client.Snapshot) (rowCount int) {
	ctx := newContext(t, waitTimeout)
	var rows [snapshotKeyCount]client.Row
	var gets sync.WaitGroup
	for index := range rows {
		gets.Go(func() {
			row, err := store.Get(ctx, formatSnapshotKey(index), client.AtSnapshot(snapshot))
			if err == nil {
				rows[index] = row
			} else if !errors.Is(err, client.ErrNotFound) {
				t.Errorf("get key %d at %v: %v", index, snapshot, err)
			}
		})
	}
	gets.Wait()
	scanned := make(map[string]client.Row)
	for row, err := range store.Scan(ctx, client.Prefix("s/"), snapshot) {
		requireNoError(t, err)
		scanned[row.Key] = row
	}
	for index, row := range rows {
		expected := scanned[formatSnapshotKey(index)]
		hasEqualValue := bytes.Equal(row.Value, expected.Value)
		row.Value, expected.Value = nil, nil
		if !hasEqualValue || !reflect.DeepEqual(row, expected) {
			t.Fatalf("at %v, key %d is %+v, but a scan has %+v (equal value: %t)",
				snapshot, index, row, expected, hasEqualValue)
		}
	}
	return len(scanned)
}

func TestGetsAtASnapshotEqualItsScan(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{NodesPerRegion: 4})
	c.runCommand("rule", "set", "s/", "--cross-cell").requireExitCode(t, 0)
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	for seed := range uint64(4) {
		writers.Go(func() { changeSnapshotKeys(ctx, c.client, rand.New(rand.NewPCG(seed, 0))) })
	}
	names, random := c.listNames(), rand.New(rand.NewPCG(1, 1))
	var readers []*client.Client
	for _, name := range names {
		readers = append(readers, c.newClient(name))
	}
	var snapshots []client.Snapshot
	rowCount := 0
	for round := range 240 {
		if round%20 == 10 {
			writers.Go(func() { _, _ = c.client.SplitCell(ctx, formatSnapshotKey(round*7%97)) })
		}
		if round%100 == 99 {
			c.killNodes(names[round/100])
			c.restartNodes(names[round/100])
		}
		reader := readers[round%len(readers)]
		latest, err := reader.GetLatestCut(ctx)
		requireNoError(t, err)
		revision, err := reader.Put(ctx, formatSnapshotKey(0), nil)
		requireNoError(t, err)
		recent := []client.Snapshot{client.AsOf(revision), client.AtCut(latest.Number + 1)}
		snapshots = append(snapshots, recent...)
		for _, snapshot := range append(recent, snapshots[random.IntN(len(snapshots))]) {
			rowCount += compareGetsWithScan(t, reader, snapshot)
		}
	}
	if ranges, err := c.client.ListCellRanges(ctx, client.Prefix("s/")); len(ranges) < 4 || rowCount == 0 {
		t.Errorf("the snapshots have %d rows in %d cells (error %v)", rowCount, len(ranges), err)
	}
}

func TestConcurrentGetsOfALargeValueAtASnapshot(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{NodesPerRegion: 4}), newContext(t, waitTimeout)
	value := bytes.Repeat([]byte("v"), 1<<20)
	revision, err := c.client.Put(ctx, "large", value)
	requireNoError(t, err)
	for _, name := range c.listNames() {
		reader := c.newClient(name)
		var gets sync.WaitGroup
		for range 100 {
			gets.Go(func() {
				row, err := reader.Get(ctx, "large", client.AtSnapshot(client.AsOf(revision)))
				if !bytes.Equal(row.Value, value) {
					t.Errorf("the get through %s returns %d bytes (error %v)", name, len(row.Value), err)
				}
			})
		}
		gets.Wait()
	}
}

// startFutureGets returns the errors of getCount gets that wait for a cut. An idle cluster seals about one a second.
func startFutureGets(t *testing.T, store *client.Client, key string, getCount int) chan error {
	ctx := newContext(t, waitTimeout)
	latest, err := store.GetLatestCut(ctx)
	requireNoError(t, err)
	results := make(chan error, getCount)
	for range getCount {
		go func() {
			_, err := store.Get(ctx, key, client.AtSnapshot(client.AtCut(latest.Number+300)))
			results <- err
		}()
	}
	time.Sleep(time.Second) // The gets reach the node.
	return results
}

// writeUntilResult advances the cuts.
func (c *testCluster) writeUntilResult(key string, results chan error) error {
	for len(results) == 0 {
		_, err := c.client.Put(c.t.Context(), key, []byte("value"))
		requireNoError(c.t, err)
	}
	return <-results
}

func TestRevocationEndsAGetThatWaitsForItsCut(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	tenant := c.newPrincipal("tenant", c.ListEndpoints(), "a/", "read", "b/", "read")
	revision, err := c.client.Put(t.Context(), "c/key", nil)
	requireNoError(t, err)
	_, err = tenant.Get(t.Context(), "c/key", client.AtSnapshot(client.AsOf(revision)))
	requireErrorClass(t, "a get without a grant", err, client.ErrPermissionDenied)
	results := startFutureGets(t, tenant.Client, "a/key", 1)
	c.changeAccess("grant", "delete", "tenant", "a/")
	requireErrorClass(t, "the waiting get", c.writeUntilResult("a/key", results), client.ErrPermissionDenied)
}

func TestGetsThatWaitForACutBlockNoOtherOperation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.client = c.newClient(c.listNames()[0])
	results := startFutureGets(t, c.client, "key", 3000)
	for range cap(results) {
		requireNoError(t, c.writeUntilResult("key", results))
	}
}
