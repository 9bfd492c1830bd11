package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/freshness"
)

const (
	// A Cache probes cacheProbesPerBound times in its MaxStaleness, and at least once in maxCacheProbeInterval.
	cacheProbesPerBound   = 16
	maxCacheProbeInterval = time.Second
	// maxConcurrentProbeCount bounds the cells that one probe reads at a time.
	maxConcurrentProbeCount = 256
	cacheRetryDelay         = 250 * time.Millisecond
)

// cacheUpdater publishes the states of a Cache. One goroutine loads and watches the rows, and another one probes.
type cacheUpdater struct {
	cache *Cache
	// cellStarts holds the first key of each cell in the last probe. Each value is immutable.
	cellStarts atomic.Pointer[[]string]
	// rows belongs to the watching goroutine. Each state has a copy, which shares the unchanged nodes.
	rows *btree.Map[string, Row]

	// mutex guards the next fields, and serializes the writers of Cache.state.
	mutex  sync.Mutex
	proofs freshness.Proofs
	// unresolved is the oldest probe whose prepared transactions no later probe has found resolved, or nil.
	unresolved *cacheProbe
}

// cacheProbe combines the results of all cells of the prefix.
type cacheProbe struct {
	startedAt freshness.Instant
	// revision is the highest of any cell.
	revision int64
	// oldestPrepare is the lowest revision of an unresolved transaction that may write the prefix, or math.MaxInt64.
	oldestPrepare int64
}

// addProbe requires the mutex.
//
// A transaction across cells is acknowledged while its other cells have only prepared it, and its revision can exceed
// theirs. A probe that finds a prepare therefore counts only with the revision of a later one, which finds it resolved.
func (u *cacheUpdater) addProbe(probe cacheProbe, appliedRevision int64) {
	addProof := func(startedAt freshness.Instant) {
		u.proofs = u.proofs.AddProof(freshness.Proof{StartedAt: startedAt, Revision: probe.revision}, appliedRevision)
		u.unresolved = nil
	}
	if probe.oldestPrepare > probe.revision {
		addProof(probe.startedAt)
		return
	}
	if u.unresolved != nil && probe.oldestPrepare > u.unresolved.revision {
		addProof(u.unresolved.startedAt)
	}
	u.unresolved = cmp.Or(u.unresolved, &probe)
}

func (u *cacheUpdater) runUpdates(ctx context.Context) {
	defer close(u.cache.stopped)
	var prober sync.WaitGroup
	defer prober.Wait()
	prober.Go(func() {
		u.repeatTask(ctx, min(u.cache.maxStaleness/cacheProbesPerBound, maxCacheProbeInterval), func() error {
			probe, err := u.runProbe(ctx)
			if err == nil {
				u.publishState(func(next *cacheState) { u.addProbe(probe, next.revision) })
			}
			return err
		})
	})
	hasExpired := false
	u.repeatTask(ctx, cacheRetryDelay, func() error {
		if hasExpired {
			if err := u.loadRows(ctx); err != nil {
				return err
			}
		}
		err := u.watchRows(ctx)
		// The history is collected, or has a lost interval.
		hasExpired = errors.Is(err, ErrExpired)
		return err
	})
}

// repeatTask starts task at most once in each interval, until ctx ends or the Client is closed.
func (u *cacheUpdater) repeatTask(ctx context.Context, interval time.Duration, task func() error) {
	defer u.cache.cancel()
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for ctx.Err() == nil && !u.cache.client.hasClosed() {
		if err := task(); err != nil {
			u.publishState(func(next *cacheState) { next.lastError = err })
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

func (c *Client) hasClosed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isClosed
}

// publishState replaces the state by a copy to which it has applied change, with the mutex held.
func (u *cacheUpdater) publishState(change func(next *cacheState)) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	var next cacheState
	if previous := u.cache.state.Load(); previous != nil {
		next = *previous
		defer close(previous.replaced)
	}
	next.replaced = make(chan struct{})
	change(&next)
	if proof := u.proofs.FindNewestApplied(next.revision); proof != nil && proof.StartedAt != next.currentAt {
		next.currentAt = proof.StartedAt
		next.lastError = nil
	}
	u.cache.state.Store(&next)
}

// loadRows replaces all rows by those of a current revision.
func (u *cacheUpdater) loadRows(ctx context.Context) error {
	probe, err := u.runProbe(ctx)
	if err != nil {
		return err
	}
	// The highest revision covers the previous state, and the writes for which a read would wait.
	revision := max(probe.revision, u.cache.client.GetHighestRevision())
	rows := new(btree.Map[string, Row])
	for row, err := range u.cache.client.Scan(ctx, u.cache.keys, AsOf(revision)) {
		if err != nil {
			return err
		}
		rows.Load(row.Key, row)
	}
	u.rows = rows
	u.publishState(func(next *cacheState) {
		next.rows = rows.Copy()
		next.revision = revision
		u.addProbe(probe, revision)
	})
	return nil
}

// watchRows applies the writes after the current state, until the watch fails.
func (u *cacheUpdater) watchRows(ctx context.Context) error {
	revision := u.cache.state.Load().revision
	// pending holds the changes above revision, in order. They may be a part of a transaction.
	var pending []Change
	options := WatchOptions{FromRevision: new(revision), Ordered: true}
	// A lower bound leaves too little time for both idle cells and an offset between the clocks of their regions.
	hasFrequentProgress := u.cache.maxStaleness < defaultCacheStaleness
	for update, err := range u.cache.client.watchRange(ctx, u.cache.keys, options, hasFrequentProgress) {
		if err != nil {
			return err
		}
		pending = append(pending, update.Changes...)
		if update.Revision <= revision {
			continue
		}
		revision = update.Revision
		appliedCount := 0
		for ; appliedCount < len(pending) && pending[appliedCount].Revision <= revision; appliedCount++ {
			u.applyChange(pending[appliedCount])
		}
		pending = slices.Delete(pending, 0, appliedCount)
		u.publishState(func(next *cacheState) {
			next.rows = u.rows.Copy()
			next.revision = revision
		})
	}
	return nil
}

func (u *cacheUpdater) applyChange(change Change) {
	if change.Deleted {
		u.rows.Delete(change.Key)
		return
	}
	// The value may share the memory of a large response.
	change.Value = bytes.Clone(change.Value)
	u.rows.Set(change.Key, change.Row)
}

// runProbe reads the revision of each cell of the prefix linearizably. The cells of the last probe are read
// concurrently, and each result says where its cell ends, so a split cannot hide one.
func (u *cacheUpdater) runProbe(ctx context.Context) (cacheProbe, error) {
	probe := cacheProbe{startedAt: u.cache.client.getInstant(), oldestPrepare: math.MaxInt64}
	knownStarts := []string{u.cache.keys.Start}
	if stored := u.cellStarts.Load(); stored != nil {
		knownStarts = *stored
	}
	var mutex sync.Mutex
	foundStarts := []string{u.cache.keys.Start}
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentProbeCount)
	for index, start := range knownStarts {
		part := Between(start, u.cache.keys.End)
		if index+1 < len(knownStarts) {
			part.End = knownStarts[index+1]
		}
		reads.Go(func() error {
			return u.describeCells(ctx, part, func(result *cutlinev1.Result) {
				mutex.Lock()
				defer mutex.Unlock()
				probe.revision = max(probe.revision, result.Revision)
				if result.Row != nil {
					probe.oldestPrepare = min(probe.oldestPrepare, result.Row.Revision)
				}
				if len(result.NextKey) > 0 && u.cache.keys.Contains(string(result.NextKey)) {
					foundStarts = append(foundStarts, string(result.NextKey))
				}
			})
		})
	}
	if err := reads.Wait(); err != nil {
		return cacheProbe{}, err
	}
	slices.Sort(foundStarts)
	u.cellStarts.Store(new(slices.Compact(foundStarts)))
	return probe, nil
}

// describeCells passes the result of a DESCRIBE_CELL for each cell of part to readResult.
func (u *cacheUpdater) describeCells(ctx context.Context, part Range, readResult func(*cutlinev1.Result)) error {
	for key := part.Start; ; {
		result, err := u.cache.client.executeOperation(ctx, &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_DESCRIBE_CELL, Key: []byte(key), End: []byte(u.cache.keys.End),
		})
		if err != nil {
			return err
		}
		readResult(result)
		if key = string(result.NextKey); key == "" || !part.Contains(key) {
			return nil
		}
	}
}
