package tests

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestAcknowledgedWritesSurviveKills(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	writes := c.newWriteLog()

	stopWriters := writes.startWriters()
	writes.waitForWrites(300)
	leader := c.getStatus().Cells[0].Leader
	c.killNodes(leader)
	writes.waitForWrites(300)
	stopWriters()
	writes.requireAllWrites(c.client)
	c.restartNodes(leader)

	stopWriters = writes.startWriters()
	writes.waitForWrites(300)
	c.waitUntilReplicated()
	c.killNodes(c.listNames()...)
	c.restartNodes(c.listNames()...)
	writes.waitForWrites(300)
	stopWriters()
	writes.requireAllWritesOnReplicas()
}

func TestHistoryWithLeaderKills(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.recordAndVerify(1, func() {
		for round := range 4 {
			time.Sleep(time.Second) // load between faults
			status := c.getStatus()
			leader := status.Cells[round%len(status.Cells)].Leader
			if round == 3 {
				leader = status.Root.Leader
			}
			c.killNodes(leader)
			c.getStatus() // waits for new leaders
			c.restartNodes(leader)
			c.waitUntilReplicated()
		}
	})
}

func TestPausedLeaderServesNothingStale(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	key := c.listPrefixes("")[0] + "key"
	leader := c.getStatus().Cells[0].Leader
	leaderClient := c.newClient(leader)
	otherClient := c.newClient(slices.DeleteFunc(c.listNames(), func(name string) bool { return name == leader })...)
	oldRevision, err := leaderClient.Put(t.Context(), key, []byte("old"))
	requireNoError(t, err)

	requireNoError(t, c.PauseNode(leader))
	waitUntil(t, "a new leader accepts a write", func() error {
		_, err := otherClient.Put(t.Context(), key, []byte("new"))
		return err
	})
	// The partition keeps the old leader from learning of its successor when it resumes.
	requireNoError(t, c.Partition(leader))
	requireNoError(t, c.ResumeNode(leader))
	if row, err := leaderClient.Get(newContext(t, refusalTimeout), key); !errors.Is(err, client.ErrRefused) {
		t.Fatalf("the deposed leader answered a get with %+v, error %v", row, err)
	}
	_, err = leaderClient.Put(newContext(t, refusalTimeout), key, []byte("stale"), client.IfRevision(oldRevision))
	if !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("the deposed leader answered a put with error %v", err)
	}

	requireNoError(t, c.Heal())
	c.waitUntilReplicated()
	row, err := leaderClient.Get(t.Context(), key)
	requireNoError(t, err)
	requireEqual(t, "the value", string(row.Value), "new")
}

func TestMinorityAcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	writes := c.newWriteLog()
	writes.putKeys(c.client, c.listPrefixes(""), 5)
	leader := c.getStatus().Cells[0].Leader
	followers := slices.DeleteFunc(c.listNames(), func(name string) bool { return name == leader })

	c.killNodes(followers...)
	writes.requireNoService(leader)
	// By now the node knows that it has no majority, so the outcome is certain.
	c.runCommand("put", c.listPrefixes("")[0]+"refused", "value", "--timeout", "2s").requireExitCode(t, 5)

	c.restartNodes(followers...)
	writes.requireAllWritesOnReplicas() // also fails if a refused write took effect
}

// requireNoService requires that, for longer than an election takes, the named nodes
// acknowledge no write and answer no linearizable read, in any cell. A snapshot read
// may succeed if it is exact.
func (l *writeLog) requireNoService(names ...string) {
	const observationDuration = 6 * time.Second
	c := l.cluster
	c.t.Helper()
	var stores []*client.Client
	for _, name := range names {
		stores = append(stores, c.newClient(name))
	}
	var lastRevision int64
	for _, revision := range l.revisions {
		lastRevision = max(lastRevision, revision)
	}
	for endTime := time.Now().Add(observationDuration); time.Now().Before(endTime); {
		ctx := newContext(c.t, refusalTimeout)
		var probes errgroup.Group
		for index, store := range stores {
			for _, prefix := range c.listPrefixes("") {
				probes.Go(func() error {
					if key, _, err := l.putKey(ctx, store, prefix); !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrOutcomeUnknown) {
						return fmt.Errorf("node %s answered a put of %q; the error is %w", names[index], key, err)
					}
					return nil
				})
				probes.Go(func() error {
					if _, err := store.Get(ctx, prefix); !errors.Is(err, client.ErrRefused) {
						return fmt.Errorf("node %s answered a get of %q; the error is %w", names[index], prefix, err)
					}
					return nil
				})
			}
		}
		requireNoError(c.t, probes.Wait())
		for _, store := range stores {
			rows := store.Scan(newContext(c.t, refusalTimeout/4), client.Range{}, client.AsOf(lastRevision))
			_ = l.compareRows("an as-of scan without a majority", rows, func(string) int64 { return lastRevision })
		}
	}
}
