package main

import (
	"bufio"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestEtcdLeaseExpiresAtOneRevision(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	session := requireValue(concurrency.NewSession(c.etcd, concurrency.WithTTL(10)))
	requireValue(c.etcd.Put(c.ctx, "k/7", "", clientv3.WithLease(session.Lease())))
	put := requireValue(c.etcd.Put(c.ctx, "a", "", clientv3.WithLease(session.Lease())))
	session.Orphan()
	// The watch covers the records of leases, and must not show them.
	response := <-c.etcd.Watch(c.ctx, "", clientv3.WithPrefix(), clientv3.WithRev(put.Header.Revision+1))
	requireNoError(t, response.Err())
	if events := response.Events; len(events) != 2 || events[0].Type != clientv3.EventTypeDelete || string(events[1].Kv.Key) != "k/7" ||
		events[0].Kv.ModRevision != put.Header.Revision+1 || events[1].Kv.ModRevision != put.Header.Revision+1 {
		t.Fatalf("the events are %v; expected the deletions of a and k/7 at revision %d", events, put.Header.Revision+1)
	}
	if ttl := requireValue(c.etcd.TimeToLive(c.ctx, session.Lease())).TTL; ttl != -1 {
		t.Fatalf("the TTL of the expired lease is %d; expected -1", ttl)
	}
}

// Each session splits the cell of the namespace while it holds the lock.
// The counter is read and written without a condition.
func TestEtcdMutexExcludesThroughSplits(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	const sessionCount, roundCount = 5, 10
	requireValue(c.etcd.Put(c.ctx, "count", "0"))
	incrementCounter := func() error {
		count := requireValue(strconv.Atoi(string(requireValue(c.etcd.Get(c.ctx, "count")).Kvs[0].Value)))
		return getError(c.etcd.Put(c.ctx, "count", strconv.Itoa(count+1)))
	}
	// The sessions leave the queue at testTimeout, so a blocked queue is visible only before.
	diagnosis := time.AfterFunc(testTimeout/2, func() {
		queue, err := c.etcd.Get(c.ctx, "/locks/a", clientv3.WithPrefix())
		log.Printf("%s: the queue is {%v}, and its read has the error %v", t.Name(), queue, err)
	})
	defer diagnosis.Stop()
	var group errgroup.Group
	for sessionIndex := range sessionCount {
		session := requireValue(concurrency.NewSession(c.etcd))
		mutex := concurrency.NewMutex(session, "/locks/a")
		group.Go(func() (err error) {
			defer func() {
				if err != nil {
					t.Logf("the session with key %q has failed: %v; its last lock had the header {%v}", mutex.Key(), err, mutex.Header())
				}
				err = errors.Join(err, session.Close())
			}()
			for round := 0; round < roundCount && err == nil; round++ {
				err = mutex.Lock(c.ctx)
				if round == 1 {
					err = errors.Join(err, getError(c.native.SplitCell(c.ctx, fmt.Sprint(keyspace.NamespaceRoot, "a", sessionIndex))))
				}
				if err == nil {
					err = errors.Join(incrementCounter(), mutex.Unlock(c.ctx))
				}
			}
			return err
		})
	}
	requireNoError(t, group.Wait())
	if count := string(
		requireValue(c.etcd.Get(c.ctx, "count")).Kvs[0].Value,
	); count != fmt.Sprint(
		sessionCount*roundCount,
	) {
		t.Fatalf("the counter is %s; expected %d", count, sessionCount*roundCount)
	}
}

func TestEtcdctlLocksAndElects(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	if output := requireValue(
		c.newEtcdctlCommand("lock name echo locked").CombinedOutput(),
	); string(
		output,
	) != "locked\n" {
		t.Fatalf("etcdctl lock printed %q", output)
	}
	candidate := c.newEtcdctlCommand("elect scheduler first")
	output := bufio.NewReader(requireValue(candidate.StdoutPipe()))
	requireNoError(t, candidate.Start())
	if line := requireValue(output.ReadString('\n')); !strings.HasPrefix(line, "scheduler/") {
		t.Fatalf("etcdctl elect printed %q", line)
	}
	election := concurrency.NewElection(requireValue(concurrency.NewSession(c.etcd)), "scheduler")
	leaders := election.Observe(c.ctx)
	requireLeader := func(expected string) {
		t.Helper()
		if leader := <-leaders; leader == nil || string(leader.Kvs[0].Value) != expected {
			t.Fatalf("the leader is %v; expected %s", leader, expected)
		}
	}
	requireLeader("first")
	requireNoError(t, candidate.Process.Signal(os.Interrupt))
	requireNoError(t, errors.Join(election.Campaign(c.ctx, "second"), candidate.Wait()))
	requireLeader("second")
	requireNoError(t, election.Proclaim(c.ctx, "proclaimed"))
	requireLeader("proclaimed")
	requireNoError(t, election.Resign(c.ctx))
}

// The expiry needs several steps, and no client of the namespace drives them.
func TestEtcdLeaseWithManyKeysExpiresAtOneRevision(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	const batchCount, batchSize = 250, 100
	session := requireValue(concurrency.NewSession(c.etcd, concurrency.WithTTL(5)))
	var revision int64
	for batchIndex := range batchCount {
		var puts []clientv3.Op
		for index := range batchSize {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(batchIndex*batchSize+index), "", clientv3.WithLease(session.Lease())))
		}
		revision = requireValue(c.etcd.Txn(c.ctx).Then(puts...).Commit()).Header.Revision
	}
	session.Orphan()
	requireNoError(t, waitUntil(c.ctx, func() bool {
		return errors.Is(getError(c.native.Get(c.ctx, c.getPrefix()+"keys/9999")), client.ErrNotFound)
	}))
	events := (<-c.etcd.Watch(c.ctx, "", clientv3.WithPrefix(), clientv3.WithRev(revision+1))).Events
	if len(events) != batchCount*batchSize || events[len(events)-1].Kv.ModRevision != revision+1 {
		t.Fatalf("the watch has %d events; expected %d at revision %d", len(events), batchCount*batchSize, revision+1)
	}
}
