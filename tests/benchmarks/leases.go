package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/tools/bench"
)

const (
	renewalInterval = 10 * time.Second
	renewedLeaseTTL = 15 * time.Second
	// The leases of a batch are granted at once, and then renewed with one request.
	renewalBatchSize = 100
	expiringPrefix   = "expiring/"
)

var (
	leaseCount     = flag.Int("leases", 20_000, "the leases of the scenario renewals, or the keys of mass-expiry")
	leaseCellCount = flag.Int("lease-cells", 1, "the cells that hold the leases of renewals before automatic splits")
)

func formatP99Ratios(with, without *bench.Report) string {
	return fmt.Sprintf("write_p99_ms=%s read_p99_ms=%s errors=%d",
		formatRatio(with.WriteP99, without.WriteP99), formatRatio(with.ReadP99, without.ReadP99), with.ErrorCount)
}

// renewalLoad keeps leases alive.
type renewalLoad struct {
	store        *client.Client
	renewalCount atomic.Int64
	retryCount   atomic.Int64
}

// measureRenewals compares the workload without and with leases that are renewed every 10 s. It fails if
// one of them expires.
func measureRenewals(ctx context.Context, e *environment) (string, error) {
	var splitKeys [][]byte
	for index := 1; index < *leaseCellCount; index++ {
		splitKeys = append(splitKeys, fmt.Appendf(lease.BuildRegionPrefix("r00"), "%04x", index<<16 / *leaseCellCount))
	}
	spec, err := e.startWorkload(ctx, e.workloadPath, splitKeys...)
	if err != nil {
		return "", err
	}
	without, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true})
	if err != nil {
		return "", err
	}
	load := &renewalLoad{store: e.client}
	renewalContext, stopRenewals := context.WithCancel(ctx)
	defer stopRenewals()
	var grants, renewals errgroup.Group
	batchCount := *leaseCount / renewalBatchSize
	start := time.Now()
	grants.SetLimit(16)
	for index := range batchCount {
		grants.Go(func() error {
			ids, err := load.grantBatch(ctx)
			phase := start.Add(renewalInterval * time.Duration(index) / time.Duration(batchCount))
			if err == nil {
				renewals.Go(func() error { return load.renewBatch(renewalContext, ids, phase) })
			}
			return err
		})
	}
	if err := grants.Wait(); err != nil {
		return "", err
	}
	grantDuration := time.Since(start)
	// Every lease then depends on its renewals at the end.
	sleepUntil(ctx, time.Now().Add(renewedLeaseTTL+time.Second-e.warmup-e.duration))
	load.renewalCount.Store(0)
	start = time.Now()
	with, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true, HasTimeline: true})
	renewalRate := float64(load.renewalCount.Load()) / time.Since(start).Seconds()
	err = errors.Join(err, load.requireLeaseCount(ctx, batchCount*renewalBatchSize))
	stopRenewals()
	if err := errors.Join(err, renewals.Wait()); err != nil {
		return "", err
	}
	return fmt.Sprintf("leases=%d grant_s=%.1f renewals_per_s=%.0f retries=%d %s", batchCount*renewalBatchSize,
		grantDuration.Seconds(), renewalRate, load.retryCount.Load(), formatP99Ratios(with, without)), nil
}

func (l *renewalLoad) grantBatch(ctx context.Context) ([]client.LeaseID, error) {
	ids := make([]client.LeaseID, renewalBatchSize)
	var group errgroup.Group
	for index := range ids {
		group.Go(func() error {
			granted, err := l.store.GrantLease(ctx, renewedLeaseTTL)
			ids[index] = granted.ID
			return err
		})
	}
	return ids, group.Wait()
}

// renewBatch renews ids at multiples of renewalInterval from phase, and sooner after a failure.
func (l *renewalLoad) renewBatch(ctx context.Context, ids []client.LeaseID, phase time.Time) error {
	for {
		for phase.Before(time.Now()) {
			phase = phase.Add(renewalInterval)
		}
		for renewAt := phase; ; renewAt = time.Now().Add(pollInterval) {
			if !sleepUntil(ctx, renewAt) {
				return nil
			}
			renewals, err := l.store.RenewLeases(ctx, ids...)
			for _, renewal := range renewals {
				err = errors.Join(err, renewal.Err)
			}
			if err == nil {
				break
			} else if errors.Is(err, client.ErrNotFound) {
				return err
			}
			if l.retryCount.Add(1) == 1 {
				fmt.Printf("The first failed renewal: %.200v\n", err)
			}
		}
		l.renewalCount.Add(int64(len(ids)))
	}
}

func (l *renewalLoad) requireLeaseCount(ctx context.Context, expectedCount int) error {
	liveCount := 0
	for _, err := range l.store.ListLeases(ctx) {
		if err != nil {
			return err
		}
		liveCount++
	}
	if liveCount != expectedCount {
		return fmt.Errorf("%d leases are live; expected %d", liveCount, expectedCount)
	}
	return nil
}

// measureMassExpiry compares the workload without and with the expiry of keys of one cell, whose deadline
// is the start of the measured time.
func measureMassExpiry(ctx context.Context, e *environment) (string, error) {
	const loadTimeout = 10 * time.Second
	spec, err := e.startWorkload(ctx, e.workloadPath)
	if err != nil {
		return "", err
	}
	without, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true})
	if err != nil {
		return "", err
	}
	start := time.Now().Add(loadTimeout)
	deadline := start.Add(e.warmup)
	if err := e.loadExpiringRows(ctx, deadline); err != nil {
		return "", err
	}
	if time.Now().After(start) {
		return "", fmt.Errorf("loading %d keys took more than %v", *leaseCount, loadTimeout)
	}
	sleepUntil(ctx, start)
	var expiry errgroup.Group
	var expiryDuration time.Duration
	expiry.Go(func() error {
		for hasRows := true; hasRows && sleepUntil(ctx, time.Now().Add(pollInterval)); {
			hasRows = false
			for _, err := range e.client.List(ctx, client.Prefix(expiringPrefix), 1) {
				if err != nil {
					return err
				}
				hasRows = true
			}
		}
		expiryDuration = time.Since(deadline)
		return ctx.Err()
	})
	with, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true})
	if err := errors.Join(err, expiry.Wait()); err != nil {
		return "", err
	}
	return fmt.Sprintf(
		"keys=%d deleted_s=%.1f %s",
		*leaseCount,
		expiryDuration.Seconds(),
		formatP99Ratios(with, without),
	), nil
}

func (e *environment) loadExpiringRows(ctx context.Context, deadline time.Time) error {
	const batchSize = 2000
	row := &cutlinev1.Row{Value: make([]byte, e.valueBytes), ExpiresAt: deadline.UnixMicro()}
	for firstIndex := 0; firstIndex < *leaseCount; firstIndex += batchSize {
		var batch []byte
		for index := firstIndex; index < min(firstIndex+batchSize, *leaseCount); index++ {
			row.Key = fmt.Appendf(nil, "%s%09d", expiringPrefix, index)
			batch = cutlinev1.AppendRestoredRow(batch, row)
		}
		if _, err := e.client.WriteRowBatch(ctx, batch, client.RestoreRows()); err != nil {
			return err
		}
	}
	return nil
}

// measureExpiryDelay writes -rate keys per second, alternately with a TTL and with a lease of their own. The
// delay of each runs from the start of its first request plus its TTL, until a watch has its deletion.
func measureExpiryDelay(ctx context.Context, e *environment) (string, error) {
	const ttl = 2 * time.Second
	if err := e.startCluster(ctx, provision.Plan{}); err != nil {
		return "", err
	}
	if _, err := e.client.SplitCell(ctx, cutlinev1.LeaseKeyPrefix); err != nil {
		return "", err
	}
	keyCount := int(e.rate * e.duration.Seconds())
	start := time.Now()
	dueTimes := make([]atomic.Int64, keyCount)
	var delays [2][]time.Duration
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		options := client.WatchOptions{FromRevision: new(start.UnixMicro())}
		for update, err := range e.client.Watch(ctx, client.Prefix(expiringPrefix), options) {
			for _, change := range update.Changes {
				var index int
				if _, err := fmt.Sscanf(change.Key, expiringPrefix+"%d", &index); err == nil && change.Expired {
					delays[index%2] = append(delays[index%2], time.Since(start)-time.Duration(dueTimes[index].Load()))
				}
			}
			if err != nil || len(delays[0])+len(delays[1]) == keyCount {
				return err
			}
		}
		return nil
	})
	for index := 0; index < keyCount && sleepUntil(ctx, start.Add(e.duration*time.Duration(index)/time.Duration(keyCount))); index++ {
		dueTimes[index].Store(int64(time.Since(start) + ttl))
		group.Go(func() error { return e.putExpiringKey(ctx, fmt.Sprint(expiringPrefix, index), ttl, index%2 == 1) })
	}
	if err := group.Wait(); err != nil {
		return "", err
	}
	return fmt.Sprintf("keys=%d TTL %s; lease %s", keyCount, formatDelays(delays[0]), formatDelays(delays[1])), nil
}

func (e *environment) putExpiringKey(ctx context.Context, key string, ttl time.Duration, usesLease bool) error {
	option := client.WithTTL(ttl)
	if usesLease {
		granted, err := e.client.GrantLease(ctx, ttl)
		if err != nil {
			return err
		}
		option = client.WithLease(granted.ID)
	}
	_, err := e.client.Put(ctx, key, nil, option)
	return err
}

func formatDelays(delays []time.Duration) string {
	slices.Sort(delays)
	getMilliseconds := func(percent int) int64 { return delays[(len(delays)-1)*percent/100].Milliseconds() }
	return fmt.Sprintf("min_ms=%d p99_ms=%d max_ms=%d", getMilliseconds(0), getMilliseconds(99), getMilliseconds(100))
}
