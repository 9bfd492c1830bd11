package tests

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// hotCounter is a key that clients increment and read through random nodes.
type hotCounter struct {
	key string
	// attemptCount is an upper bound of the value.
	attemptCount atomic.Int64
	mutex        sync.Mutex
	// latest is the newest version that any response has had.
	latest counterVersion
}

type counterVersion struct{ value, revision int64 }

// A counterRequest must return at least the version minimum.
type counterRequest func(ctx context.Context, store *client.Client, key string, minimum counterVersion) (counterVersion, error)

func parseCounter(row client.Row, err error) (counterVersion, error) {
	value, _ := strconv.ParseInt(string(row.Value), 10, 64) // An absent row has the value 0.
	if errors.Is(err, client.ErrNotFound) {
		err = nil
	}
	return counterVersion{value: value, revision: row.Revision}, err
}

func getLastElement[T any](elements iter.Seq2[T, error]) (last T, err error) {
	for last, err = range elements {
	}
	return last, err
}

var counterReads = map[string]counterRequest{
	"get": func(ctx context.Context, store *client.Client, key string, _ counterVersion) (counterVersion, error) {
		return parseCounter(store.Get(ctx, key))
	},
	"bounded get": func(ctx context.Context, store *client.Client, key string, minimum counterVersion) (counterVersion, error) {
		return parseCounter(store.Get(ctx, key, client.MinRevision(minimum.revision)))
	},
	"get as of": func(ctx context.Context, store *client.Client, key string, minimum counterVersion) (counterVersion, error) {
		return parseCounter(store.Get(ctx, key, client.AtSnapshot(client.AsOf(minimum.revision))))
	},
	"list": func(ctx context.Context, store *client.Client, key string, _ counterVersion) (counterVersion, error) {
		return parseCounter(getLastElement(store.List(ctx, client.Prefix(key), 0)))
	},
	"history": func(ctx context.Context, store *client.Client, key string, _ counterVersion) (counterVersion, error) {
		change, err := getLastElement(store.History(ctx, key))
		return parseCounter(change.Row, err)
	},
	"transaction": func(ctx context.Context, store *client.Client, key string, _ counterVersion) (counterVersion, error) {
		result, err := store.Txn(ctx, client.Txn{Then: []client.Op{client.OpGet(key)}})
		if err != nil || len(result.Results[0].Rows) == 0 {
			return counterVersion{}, err
		}
		return parseCounter(result.Results[0].Rows[0], nil)
	},
}

func (h *hotCounter) getLatest() counterVersion {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.latest
}

func (h *hotCounter) incrementValue(ctx context.Context, store *client.Client, key string, _ counterVersion) (counterVersion, error) {
	h.attemptCount.Add(1)
	value, revision, err := store.Increment(ctx, key, 1)
	return counterVersion{value: value, revision: revision}, err
}

// checkRequest returns an error only for a stale or an impossible result.
func (h *hotCounter) checkRequest(ctx context.Context, store *client.Client, name string, request counterRequest) (isAnswered bool, _ error) {
	minimum := h.getLatest()
	version, err := request(ctx, store, h.key, minimum)
	if err != nil {
		return false, nil //nolint:nilerr // A fault may fail any request.
	}
	if maxValue := h.attemptCount.Load(); version.value < minimum.value || version.value > maxValue || version.revision < minimum.revision {
		return true, fmt.Errorf("%s of %q returned %+v; expected at least %+v, and at most the value %d", name, h.key, version, minimum, maxValue)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if version.value > h.latest.value {
		h.latest = version
	}
	return true, nil
}

// startCounterLoad runs each of counterReads directly after increments through another node, until stopLoad.
func (c *testCluster) startCounterLoad() (stopLoad func()) {
	var stores []*client.Client
	for _, endpoint := range c.ListEndpoints() {
		// A gRPC stream has no direct routes, so the followers forward writes.
		store, err := client.New(client.Config{Endpoints: []string{endpoint}, UseGRPCStream: true, TLS: c.GetAdminFiles()})
		requireNoError(c.t, err)
		c.t.Cleanup(func() { _ = store.Close() })
		stores = append(stores, store)
	}
	var load errgroup.Group
	ctx, cancel := context.WithCancel(c.t.Context())
	for _, prefix := range c.listPrefixes("") {
		counters := []*hotCounter{{key: prefix + "hot-a"}, {key: prefix + "hot-b"}}
		for name, read := range counterReads {
			load.Go(func() error {
				answerCount := 0
				for ctx.Err() == nil {
					counter := counters[rand.N(len(counters))]
					isWritten, err := counter.checkRequest(ctx, stores[rand.N(len(stores))], "increment", counter.incrementValue)
					if isWritten && err == nil {
						var isAnswered bool
						if isAnswered, err = counter.checkRequest(ctx, stores[rand.N(len(stores))], name, read); isAnswered {
							answerCount++
						}
					}
					if err != nil {
						return err
					}
				}
				c.t.Logf("prefix %q: %d answers to %s", prefix, answerCount, name)
				if answerCount == 0 {
					return fmt.Errorf("no %s with the prefix %q has succeeded", name, prefix)
				}
				return nil
			})
		}
	}
	return func() {
		cancel()
		requireNoError(c.t, load.Wait())
	}
}

// stallNodes pauses one node at a time for 20 to 400 ms, and delays the messages of random nodes by up to 8 ms.
func (c *testCluster) stallNodes(stallCount int) {
	names := c.listNames()
	for stall := range stallCount {
		requireNoError(c.t, c.SetNodeDelay(names[rand.N(len(names))], rand.N(8*time.Millisecond)))
		time.Sleep(rand.N(300 * time.Millisecond))
		name := names[rand.N(len(names))]
		requireNoError(c.t, c.PauseNode(name))
		time.Sleep(20*time.Millisecond + rand.N(380*time.Millisecond))
		if stall%15 == 14 {
			c.killNodes(name)
			c.restartNodes(name)
		} else {
			requireNoError(c.t, c.ResumeNode(name))
		}
	}
	for _, name := range names {
		requireNoError(c.t, c.SetNodeDelay(name, 0))
	}
}

// A follower acknowledges a write before its leader has committed that. Each later read must include the write.
func TestReadsIncludeForwardedWritesDuringShortStalls(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{NodesPerRegion: 4})
	defer c.startCounterLoad()()
	c.stallNodes(20)
	c.requireAllRunning()
}
