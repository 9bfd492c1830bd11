package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/internal/control/provision"
)

const (
	etcdWriterCount  = 256
	etcdPeakDuration = 3 * time.Second
	etcdLoadShare    = 0.6
)

// runEtcdPuts writes random keys until ctx ends, and counts the puts in putCount. A rate of 0 closes the loop.
func (e *environment) runEtcdPuts(ctx context.Context, store *clientv3.Client, rate float64, putCount *atomic.Int64) error {
	var writers errgroup.Group
	var startedCount atomic.Int64
	value, start := strings.Repeat("v", e.valueBytes), time.Now()
	for range etcdWriterCount {
		writers.Go(func() error {
			for rate == 0 || sleepUntil(ctx, start.Add(time.Duration(float64(startedCount.Add(1))/rate*float64(time.Second)))) {
				if _, err := store.Put(ctx, fmt.Sprint("key/", rand.Int64N(e.keyCount)), value); ctx.Err() != nil { //nolint:gosec // a benchmark
					break
				} else if err != nil {
					return err
				}
				putCount.Add(1)
			}
			return nil
		})
	}
	return writers.Wait()
}

// measureEtcdReplay writes to the default namespace at 60% of its peak. After -lag, a watch with previous rows starts at
// the first of those writes, and must get each revision once.
func measureEtcdReplay(ctx context.Context, e *environment) (string, error) {
	if err := e.startCluster(ctx, provision.Plan{}); err != nil {
		return "", err
	}
	store, err := clientv3.New(clientv3.Config{Endpoints: e.cluster.ListEndpoints()})
	if err != nil {
		return "", err
	}
	defer store.Close() //nolint:errcheck // no write is awaited
	var putCount atomic.Int64
	peakCtx, cancelPeak := context.WithTimeout(ctx, etcdPeakDuration)
	defer cancelPeak()
	if err := e.runEtcdPuts(peakCtx, store, 0, &putCount); err != nil {
		return "", err
	}
	rate := etcdLoadShare * float64(putCount.Swap(0)) / etcdPeakDuration.Seconds()
	first, err := store.Put(ctx, "start", "")
	if err != nil {
		return "", err
	}
	loadCtx, cancelLoad := context.WithTimeout(ctx, *replayLag+e.duration)
	defer cancelLoad()
	var load errgroup.Group
	load.Go(func() error { return e.runEtcdPuts(loadCtx, store, rate, &putCount) })
	sleepUntil(ctx, time.Now().Add(*replayLag))
	start, initialCount, revision := time.Now(), putCount.Load(), first.Header.Revision
	for response := range store.Watch(loadCtx, "key/", clientv3.WithPrefix(), clientv3.WithRev(revision+1), clientv3.WithPrevKV()) {
		err = response.Err()
		for _, event := range response.Events {
			if revision++; event.Kv.ModRevision != revision {
				err = fmt.Errorf("an event has revision %d; expected %d", event.Kv.ModRevision, revision)
			}
		}
		if err != nil || revision-first.Header.Revision >= putCount.Load() {
			break
		}
	}
	seconds, eventCount, writtenCount := time.Since(start).Seconds(), float64(revision-first.Header.Revision), putCount.Load()-initialCount
	cancelLoad()
	pastRate := float64(initialCount) / replayLag.Seconds()
	return fmt.Sprintf("lag_s=%.0f gain_s_per_s=%.2f changes_per_s=%.0f earlier_writes_per_s=%.0f writes_per_s=%.0f", replayLag.Seconds(),
		eventCount/pastRate/seconds-1, eventCount/seconds, pastRate, float64(writtenCount)/seconds), errors.Join(err, load.Wait())
}
