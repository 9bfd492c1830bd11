package tests

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// listLockClients returns clientCount new clients, each of one node.
func (c *testCluster) listLockClients(clientCount int) (clients []*client.Client) {
	names := c.listNames()
	for index := range clientCount {
		clients = append(clients, c.newClient(names[index%len(names)]))
	}
	return clients
}

// startLockWaiters makes waiterCount goroutines of each of clients acquire and release key once.
func (c *testCluster) startLockWaiters(key string, clients []*client.Client, waiterCount int) (waitForAll func()) {
	ctx := newContext(c.t, 2*time.Minute)
	var waiters sync.WaitGroup
	var holderCount atomic.Int64
	for index := range len(clients) * waiterCount {
		waiters.Go(func() {
			lock, err := clients[index%len(clients)].AcquireLock(ctx, key, nil, time.Minute)
			if err == nil {
				if holderCount.Add(1) != 1 {
					c.t.Errorf("lock %q has two holders", key)
				}
				time.Sleep(time.Millisecond)
				holderCount.Add(-1)
				err = lock.Close(ctx)
			}
			if err != nil {
				c.t.Errorf("waiter %d has the error %v", index, err)
			}
		})
	}
	return waiters.Wait
}

func (c *testCluster) queueForLock(ctx context.Context, name, key string) cutlinev1.Leases_QueueForLockClient {
	stream, err := cutlinev1.NewLeasesClient(c.openNodeChannel(name)).QueueForLock(ctx, &cutlinev1.QueueForLockRequest{Key: []byte(key)})
	requireNoError(c.t, err)
	return stream
}

// Only a waiter that has had its turn watches the lock, and each node gives two turns a second.
func TestWaitersOfLockQueue(t *testing.T) {
	t.Parallel()
	const clientCount = 150
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	lock, err := c.client.AcquireLock(t.Context(), "lock", nil, time.Hour)
	requireNoError(t, err)
	waitForAll := c.startLockWaiters("lock", c.listLockClients(clientCount), 3)
	countWatchers := func() (watcherCount float64) {
		for _, name := range c.listNames() {
			watcherCount += c.scrapeNode(name)["cutline_feed_streams"]
		}
		return watcherCount
	}
	waitUntil(t, "the first waiters watch the lock", func() error {
		if watcherCount := countWatchers(); watcherCount < 12 {
			return fmt.Errorf("%v do", watcherCount)
		}
		return nil
	})
	time.Sleep(time.Second)
	if watcherCount := countWatchers(); watcherCount > clientCount/3 {
		t.Errorf("%v of %d clients watch the lock", watcherCount, clientCount)
	}
	requireNoError(t, lock.Close(t.Context()))
	waitForAll()
}

// Without the timeout of a turn, the waiter would never have one. With one timeout for each call, it would take 150 s.
func TestPausedWaitersDelayLockOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	name := c.listNames()[0]
	lock, err := c.client.AcquireLock(t.Context(), "lock", nil, time.Hour)
	requireNoError(t, err)
	for range 100 {
		c.queueForLock(t.Context(), name, "lock")
	}
	releaseTimer := time.AfterFunc(time.Second, func() { _ = lock.Close(t.Context()) }) // A failure keeps the lock.
	defer releaseTimer.Stop()
	_, err = c.newClient(name).AcquireLock(newContext(t, 10*time.Second), "lock", nil, time.Hour)
	requireNoError(t, err)
}

func TestWaitersOfLockSurviveFailureOfTheirNode(t *testing.T) {
	t.Parallel()
	for fault, injectFault := range map[string]func(c *testCluster, name string) error{
		"kill":  func(c *testCluster, name string) error { return c.KillNode(name) },
		"pause": func(c *testCluster, name string) error { return c.PauseNode(name) },
		"stop":  func(c *testCluster, name string) error { return c.StopNode(name) },
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devcluster.Config{})
			lock, err := c.client.AcquireLock(t.Context(), "lock", nil, time.Hour)
			requireNoError(t, err)
			var clients []*client.Client
			for range 30 {
				clients = append(clients, c.newClient(c.listNames()...))
			}
			waitForAll := c.startLockWaiters("lock", clients, 2)
			name := c.listNames()[0]
			c.waitForSeries(name, "cutline_feed_streams", isPositive)
			requireNoError(t, injectFault(c, name))
			requireNoError(t, lock.Close(t.Context()))
			waitForAll()
		})
	}
}

func TestCanceledWaitersLeaveLockQueue(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	lock, err := c.client.AcquireLock(t.Context(), "lock", nil, time.Hour)
	requireNoError(t, err)
	clients := c.listLockClients(30)
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(3*time.Second, cancel).Stop()
	var waiters sync.WaitGroup
	for index := range 10 * len(clients) {
		waiters.Go(func() {
			if _, err := clients[index%len(clients)].AcquireLock(ctx, "lock", nil, time.Minute); !errors.Is(err, context.Canceled) {
				t.Errorf("waiter %d has the error %v; expected the end of its context", index, err)
			}
		})
	}
	waiters.Wait()
	_, err = clients[0].AcquireLock(newContext(t, 2*time.Second), "lock", nil, time.Minute)
	requireErrorClass(t, "a wait beyond its deadline", err, client.ErrRefused)
	waitForAll := c.startLockWaiters("lock", clients, 1)
	requireNoError(t, lock.Close(t.Context()))
	waitForAll()
}

func TestLockQueueRefusesInvalidKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	for _, length := range []int{0, cutlinev1.MaxKeyBytes + 1} {
		_, err := c.queueForLock(t.Context(), c.listNames()[0], string(make([]byte, length))).Recv()
		requireEqual(t, "error code", cutlinev1.FindError(err).GetCode(), cutlinev1.ErrorCode_ERROR_CODE_INVALID)
	}
}

// Each attempt has a lease, whose renewals share the rate limit of the principal with those of its held locks.
func TestBurstOfWaitersExpiresNoHeldLock(t *testing.T) {
	t.Parallel()
	const waiterCount, ttl = 1000, 3 * time.Second
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	app := c.newPrincipal("app", c.ListEndpoints()[:1], "app/", "write")
	c.changeAccess("limit", "set", "app", "200")
	var locks []*client.Lock
	for index := range 10 {
		lock, err := app.AcquireLock(t.Context(), fmt.Sprint("app/", index), nil, ttl)
		requireNoError(t, err)
		locks = append(locks, lock)
	}
	ctx := newContext(t, 2*ttl)
	var waiters sync.WaitGroup
	for index := range waiterCount {
		waiters.Go(func() {
			if lock, err := app.AcquireLock(ctx, locks[index%len(locks)].Token.Key, nil, ttl); err == nil {
				t.Errorf("a waiter has acquired the held lock %q", lock.Token.Key)
			}
		})
	}
	waiters.Wait()
	for _, lock := range locks {
		requireNoError(t, context.Cause(lock.GetContext()))
	}
}
