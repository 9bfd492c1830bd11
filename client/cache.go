package client

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/freshness"
)

const (
	defaultCacheStaleness = 5 * time.Second
	// maxHealthyCacheAge is what a cache of idle cells reaches. Such cells advance once a second, and a watch reports
	// that once a second.
	maxHealthyCacheAge = 2500 * time.Millisecond
	minCacheStaleness  = 3 * time.Second
)

// CacheOptions modifies Client.NewCache.
type CacheOptions struct {
	// MaxStaleness is the age above which reads fail. The default is 5 s, and the minimum 3 s. Writes normally arrive
	// within milliseconds of reaching the region.
	MaxStaleness time.Duration
}

// Cache is a copy of the rows with one prefix in the memory of this process, which a watch keeps current.
//
// The copy is always the exact state at one revision, which never decreases, so it holds whole transactions. A read
// includes every write that was acknowledged at least CacheOptions.MaxStaleness before it, and waits for the writes of
// the same Client. Otherwise it fails with ErrRefused. The Cache reconnects by itself, and loads all rows again if its
// watch has expired. All methods are safe for concurrent use.
type Cache struct {
	client       *Client
	keys         Range
	maxStaleness time.Duration
	state        atomic.Pointer[cacheState]
	cancel       context.CancelFunc
	// stopped is closed once all goroutines have ended.
	stopped chan struct{}
}

// cacheState is immutable.
type cacheState struct {
	rows     *btree.Map[string, Row]
	revision int64
	// rows includes every write that was acknowledged before currentAt.
	currentAt freshness.Instant
	// lastError is the last failure since currentAt has advanced, or nil.
	lastError error
	// replaced is closed when the next state is published.
	replaced chan struct{}
}

// NewCache loads the rows with prefix, and keeps them current until Cache.Close or Client.Close. ctx limits only that
// first load. It needs a read grant for prefix.
func (c *Client) NewCache(ctx context.Context, prefix string, options CacheOptions) (*Cache, error) {
	maxStaleness := cmp.Or(options.MaxStaleness, defaultCacheStaleness)
	if maxStaleness < minCacheStaleness {
		const format = "MaxStaleness is %v; a cache needs at least %v, and Get with MaxStaleness takes a lower bound"
		return nil, newInvalidError(format, maxStaleness, minCacheStaleness)
	}
	c.trackOwnWrites()
	cache := &Cache{client: c, keys: Prefix(prefix), maxStaleness: maxStaleness, stopped: make(chan struct{})}
	updater := &cacheUpdater{cache: cache}
	if err := updater.loadRows(ctx); err != nil {
		return nil, err
	}
	loadedAt := cache.state.Load().currentAt
	var background context.Context
	background, cache.cancel = context.WithCancel(context.WithoutCancel(ctx))
	go updater.runUpdates(background)
	// After a long load, the rows could exceed the bound before the watch has reached the next probe.
	_, err := cache.awaitState(ctx, func(state *cacheState) bool {
		if state.currentAt == loadedAt {
			return cache.getStateAge(state) <= maxStaleness-maxHealthyCacheAge
		}
		return cache.getStateAge(state) <= maxStaleness
	})
	if err != nil {
		cache.Close()
		return nil, err
	}
	return cache, nil
}

// Close stops the updates. Later reads fail.
func (c *Cache) Close() {
	c.cancel()
	<-c.stopped
}

// GetAge returns an upper bound of the staleness: the copy includes every write that was acknowledged that long ago.
// It is measured on this machine, and does not depend on the offsets of any clocks.
func (c *Cache) GetAge() time.Duration { return c.getStateAge(c.state.Load()) }

// GetRevision returns the revision whose state the copy holds.
func (c *Cache) GetRevision() int64 { return c.state.Load().revision }

func (c *Cache) getStateAge(state *cacheState) time.Duration {
	return state.currentAt.GetMaxAge(c.client.getInstant())
}

func (c *Client) getInstant() freshness.Instant {
	return freshness.Instant{Elapsed: c.getElapsed(), WallTime: c.getWallTime().UnixMicro()}
}

// Get returns the row of key, or ErrNotFound. key must have the prefix of c.
func (c *Cache) Get(ctx context.Context, key string) (Row, error) {
	if !c.keys.Contains(key) {
		return Row{}, newInvalidError("key %.100q does not have the prefix %.100q of the cache", key, c.keys.Start)
	}
	state, err := c.awaitReadableState(ctx, &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: borrowBytes(key),
	})
	if err != nil {
		return Row{}, err
	}
	row, isFound := state.rows.Get(key)
	if !isFound {
		return Row{}, newAbsentKeyError(key, state.revision)
	}
	row.Value = bytes.Clone(row.Value)
	return row, nil
}

// List yields the rows of keys in key order, all from one revision. keys must be within the prefix of c.
func (c *Cache) List(ctx context.Context, keys Range) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if !keys.IsEmpty() && keys.Intersect(c.keys) != keys {
			const format = "the range [%.100q, %.100q) is not within the prefix %.100q of the cache"
			yield(Row{}, newInvalidError(format, keys.Start, keys.End, c.keys.Start))
			return
		}
		state, err := c.awaitReadableState(ctx, &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: borrowBytes(keys.Start), End: borrowBytes(keys.End),
		})
		if err != nil {
			yield(Row{}, err)
			return
		}
		state.rows.Ascend(keys.Start, func(key string, row Row) bool {
			row.Value = bytes.Clone(row.Value)
			return keys.Contains(key) && yield(row, nil)
		})
	}
}

// awaitReadableState returns a state within the bound that has the writes of the Client to the keys of read.
func (c *Cache) awaitReadableState(ctx context.Context, read *cutlinev1.Operation) (*cacheState, error) {
	if state := c.state.Load(); c.getStateAge(state) > c.maxStaleness {
		age := c.getStateAge(state).Round(time.Millisecond)
		failure := newUnavailable("the age of the cache is %v, and its MaxStaleness %v", age, c.maxStaleness)
		return nil, state.addLastError(failure)
	}
	minRevision := c.client.findOwnRevision(read)
	return c.awaitState(ctx, func(state *cacheState) bool { return state.revision >= minRevision })
}

// awaitState returns the current state once it matches.
func (c *Cache) awaitState(ctx context.Context, matches func(*cacheState) bool) (*cacheState, error) {
	var timeout <-chan time.Time
	for {
		select {
		case <-c.stopped:
			return nil, ConvertError(newUnavailable("the cache is closed"))
		default:
		}
		state := c.state.Load()
		if matches(state) {
			return state, nil
		}
		if timeout == nil {
			timeout = time.After(c.client.getTimeout(ctx))
		}
		select {
		case <-state.replaced:
		case <-c.stopped:
		case <-ctx.Done():
			return nil, &Error{Detail: newUnavailable("%v", ctx.Err()), cause: ctx.Err()}
		case <-timeout:
			return nil, state.addLastError(newUnavailable("the cache has not caught up from revision %d", state.revision))
		}
	}
}

func (s *cacheState) addLastError(failure *cutlinev1.Error) error {
	if s.lastError != nil {
		failure.Message += "; its last update failed: " + s.lastError.Error()
	}
	return ConvertError(failure)
}
