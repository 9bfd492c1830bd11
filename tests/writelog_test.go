package tests

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/muralto/cutline/client"
)

// valuePrefix starts every value that a writeLog stores.
const valuePrefix = "value of "

// writeLog writes each of its keys once, and remembers the outcome. It is a second
// oracle that shares no code with package checker, for clusters with no other keys.
type writeLog struct {
	cluster *testCluster

	mutex     sync.Mutex
	keyCount  int
	revisions map[string]int64 // of the acknowledged writes
	isUnknown map[string]bool
}

func (c *testCluster) newWriteLog() *writeLog {
	return &writeLog{cluster: c, revisions: map[string]int64{}, isUnknown: map[string]bool{}}
}

// listPrefixes returns a key prefix inside each cell of region, or of all regions.
func (c *testCluster) listPrefixes(region string) []string {
	var prefixes []string
	for _, cell := range c.initialStatus.Cells {
		if region == "" || cell.Region == region {
			prefixes = append(prefixes, string(cell.Start)+" test/")
		}
	}
	return prefixes
}

// putKey writes a new key under prefix.
func (l *writeLog) putKey(ctx context.Context, store *client.Client, prefix string) (key string, revision int64, err error) {
	l.mutex.Lock()
	l.keyCount++
	key = fmt.Sprintf("%s%07d", prefix, l.keyCount)
	l.mutex.Unlock()
	revision, err = store.Put(ctx, key, []byte(valuePrefix+key))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil {
		l.revisions[key] = revision
	} else if !errors.Is(err, client.ErrRefused) {
		l.isUnknown[key] = true
	}
	return key, revision, err
}

// putKeys waits for count acknowledged writes under each prefix, and returns the last.
func (l *writeLog) putKeys(store *client.Client, prefixes []string, count int) (key string, revision int64) {
	t := l.cluster.t
	t.Helper()
	for index := range count * len(prefixes) {
		waitUntil(t, "a write is acknowledged", func() (err error) {
			key, revision, err = l.putKey(t.Context(), store, prefixes[index%len(prefixes)])
			return err
		})
	}
	return key, revision
}

// startWriters writes to every cell until the returned function is called.
func (l *writeLog) startWriters() (stopWriters func()) {
	ctx, cancel := context.WithCancel(l.cluster.t.Context())
	var writers sync.WaitGroup
	for _, prefix := range slices.Repeat(l.cluster.listPrefixes(""), 3) {
		writers.Go(func() {
			for ctx.Err() == nil {
				if _, _, err := l.putKey(context.WithoutCancel(ctx), l.cluster.client, prefix); err != nil {
					time.Sleep(pollInterval)
				}
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

// waitForWrites waits for count further acknowledged writes.
func (l *writeLog) waitForWrites(count int) {
	l.cluster.t.Helper()
	getCount := func() int {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return len(l.revisions)
	}
	expectedCount := getCount() + count
	waitUntil(l.cluster.t, "writes are acknowledged", func() error {
		if actualCount := getCount(); actualCount < expectedCount {
			return fmt.Errorf("%d of %d writes", actualCount, expectedCount)
		}
		return nil
	})
}

// compareRows fails the test unless rows are exactly the writes at or below the
// position of their key. A write with an unknown outcome is optional, until it is
// read. It returns the error of the iteration. No write may be in flight.
func (l *writeLog) compareRows(description string, rows iter.Seq2[client.Row, error], getPosition func(key string) int64) error {
	t := l.cluster.t
	t.Helper()
	missing := maps.Clone(l.revisions)
	previousKey := ""
	for row, err := range rows {
		if err != nil {
			return err
		}
		if l.isUnknown[row.Key] && l.revisions[row.Key] == 0 {
			l.revisions[row.Key] = row.Revision
		}
		if row.Key <= previousKey || string(row.Value) != valuePrefix+row.Key || row.Version != 1 ||
			row.Revision != l.revisions[row.Key] || row.Revision > getPosition(row.Key) {
			t.Fatalf("%s returned %+v after key %q; the acknowledged revision is %d and the position is %d",
				description, row, previousKey, l.revisions[row.Key], getPosition(row.Key))
		}
		delete(missing, row.Key)
		previousKey = row.Key
	}
	maps.DeleteFunc(missing, func(key string, revision int64) bool { return revision > getPosition(key) })
	if len(missing) > 0 {
		key := slices.Min(slices.Collect(maps.Keys(missing)))
		t.Fatalf("%s lacks %d acknowledged writes, such as %q at revision %d", description, len(missing), key, missing[key])
	}
	return nil
}

// requireAllWrites requires that a linearizable listing has every acknowledged write.
func (l *writeLog) requireAllWrites(store *client.Client) {
	t := l.cluster.t
	t.Helper()
	waitUntil(t, "all keys are listed", func() error {
		return l.compareRows("list", store.List(t.Context(), client.Range{}, 0), func(string) int64 { return maxPosition })
	})
}

// requireCutOnReplicas requires that each replica serves exactly the writes in cut.
func (l *writeLog) requireCutOnReplicas(cut client.Cut) {
	c := l.cluster
	c.t.Helper()
	for _, cell := range c.getStatus().Cells {
		keys := client.Between(string(cell.Start), string(cell.End))
		for _, replica := range cell.Replicas {
			description := fmt.Sprintf("the scan of %q at cut %d on %s", keys, cut.Number, replica)
			waitUntil(c.t, description+" succeeds", func() error {
				rows := c.client.Scan(c.t.Context(), keys, client.AtCut(cut.Number), client.FromReplica(replica))
				return l.compareRows(description, rows, func(key string) int64 {
					if !keys.Contains(key) {
						return 0
					}
					position, _ := cut.GetPosition(key)
					return position
				})
			})
		}
	}
}

// requireAllWritesOnReplicas requires full replication, and every acknowledged write
// in a listing and, at a complete cut, on every replica.
func (l *writeLog) requireAllWritesOnReplicas() {
	c := l.cluster
	c.t.Helper()
	c.waitUntilReplicated()
	l.requireAllWrites(c.client)
	cut, err := c.client.FindCut(newContext(c.t, waitTimeout), slices.Max(slices.Collect(maps.Values(l.revisions))), withAllRanges)
	requireNoError(c.t, err)
	l.requireCutOnReplicas(cut)
}

const maxPosition = 1<<63 - 1

var withAllRanges = client.WithRanges(client.Range{})
