package tests

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// All clients know one node. Only a redirect lets one of them work while that node is paused.
func TestBusyNodeRedirectsClientsThatFollow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	const busy, key = "r00-n2", "key"
	_, err := c.client.Put(t.Context(), key, []byte("value"))
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	stores := make([]*client.Client, 7)
	for index := range stores {
		stores[index], err = client.New(client.Config{Endpoints: c.ListEndpoints(busy), FollowRedirects: index > 0, TLS: c.GetAdminFiles()})
		requireNoError(t, err)
		t.Cleanup(func() { _ = stores[index].Close() })
		readers.Go(func() { sendScheduledGets(ctx, stores[index], key) })
	}
	canRead := func(store *client.Client) bool {
		_, err := store.Get(newContext(t, refusalTimeout), key)
		return err == nil
	}
	// A pause restarts the 10 s for which the balancer must observe the node, so it cannot serve as a probe.
	var busyReadCounts []int
	startedAt := time.Now()
	waitUntil(t, "a client has moved", func() error {
		const series, expectedCount = `cutline_operation_duration_seconds_count{kind="read"}`, 500
		// The balancer decides by this rate.
		for len(busyReadCounts) <= int(time.Since(startedAt).Seconds()) {
			busyReadCounts = append(busyReadCounts, int(c.scrapeNode(busy)[series]))
		}
		if readCount := c.scrapeNode("r00-n0")[series] + c.scrapeNode("r00-n1")[series]; readCount < expectedCount {
			return fmt.Errorf("the other nodes have served %v reads; expected %d; the total of %s at each second is %v",
				readCount, expectedCount, busy, busyReadCounts)
		}
		return nil
	})
	requireNoError(t, c.PauseNode(busy))
	defer func() { requireNoError(t, c.ResumeNode(busy)) }()
	// The signal takes effect with a delay.
	waitUntil(t, "the client without FollowRedirects cannot read", func() error {
		if canRead(stores[0]) {
			return errors.New("the client without FollowRedirects can read")
		}
		return nil
	})
	// A client has already moved, so one read each suffices. Polling would accept an outage of up to waitTimeout.
	if !slices.ContainsFunc(stores[1:], canRead) {
		t.Fatalf("no client with FollowRedirects can read within %v while %s is paused", refusalTimeout, busy)
	}
	if canRead(stores[0]) {
		t.Fatal("the client without FollowRedirects has left its only endpoint")
	}
}

// sendScheduledGets sends 200 gets per second until ctx ends. It does not wait for their results, because the
// balancer ignores the low rate that sequential gets reach on a slow machine.
func sendScheduledGets(ctx context.Context, store *client.Client, key string) {
	get := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)}
	for sendAt := time.Now(); ctx.Err() == nil; sendAt = sendAt.Add(5 * time.Millisecond) {
		time.Sleep(time.Until(sendAt))
		// Gets fail while their node is paused.
		store.Submit(get, 0, func(*cutlinev1.Result) {})
	}
}
