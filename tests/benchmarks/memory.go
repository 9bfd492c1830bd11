package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
)

const (
	largeKeyCount = 128
	// callersPerClient is the number of large requests that a client has in flight.
	callersPerClient = 4
)

// measureLargeValues runs puts and gets of the largest values in a closed loop.
func measureLargeValues(ctx context.Context, e *environment) (string, error) {
	// The first byte of a key spreads the keys over the cells.
	buildKey := func(index int) string { return fmt.Sprintf("%c/%d", '!'+index%94, index) }
	if err := e.startCluster(ctx, provision.Plan{}); err != nil {
		return "", err
	}
	value := buildValue(cutlinev1.MaxValueBytes)
	for index := range largeKeyCount {
		if _, err := e.client.Put(ctx, buildKey(index), value); err != nil {
			return "", err
		}
	}
	stores := make([]*client.Client, e.clientCount)
	for index := range stores {
		store, err := e.connectClient(index)
		if err != nil {
			return "", err
		}
		defer func() { _ = store.Close() }()
		stores[index] = store
	}
	var putCount, getCount, failureCount atomic.Int64
	execute := func(ctx context.Context, index int) (err error) {
		store, key, successCount := stores[index/2%len(stores)], buildKey(index/2%largeKeyCount), &putCount
		if index%2 == 0 {
			_, err = store.Put(ctx, key, value)
		} else {
			var row client.Row
			if row, err = store.Get(ctx, key); err == nil && !bytes.Equal(row.Value, value) {
				return fmt.Errorf("key %q has a wrong value of %d bytes", key, len(row.Value))
			}
			successCount = &getCount
		}
		if errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrOutcomeUnknown) {
			failureCount.Add(1)
			return ctx.Err()
		}
		successCount.Add(1)
		return err
	}
	var latencies []time.Duration
	start := time.Now()
	used, err := e.measureUsage(ctx, func() (err error) {
		latencies, err = runCallers(ctx, callersPerClient*len(stores), math.MaxInt, e.duration, execute)
		return err
	})
	if err != nil {
		return "", err
	}
	seconds := time.Since(start).Seconds()
	return fmt.Sprintf("puts_per_s=%.0f gets_per_s=%.0f p99_ms=%.0f failed_requests=%d server_cpu_ms_per_request=%.1f peak_mib=%.0f elections=%d",
		float64(putCount.Load())/seconds, float64(getCount.Load())/seconds, getQuantile(latencies, 0.99), failureCount.Load(),
		1000*used.cpuSeconds/float64(len(latencies)), used.peakResidentMiB, used.electionCount), nil
}

// measureChurn replaces all keys in each round, with values of another size. The live
// bytes stay constant, so the memory of the nodes should too.
func measureChurn(ctx context.Context, e *environment) (string, error) {
	const keyBytes = 48
	if err := e.startCluster(ctx, provision.Plan{}); err != nil {
		return "", err
	}
	valueSizes := []int{200, 500, 1500, 5000, 20_000, 300, 1000, 200}
	liveBytes := int(e.keyCount) * (keyBytes + valueSizes[0])
	var accountedMiB []float64
	var previous shape
	var previousCount int
	for round, valueBytes := range valueSizes {
		current := shape{fmt.Sprint("round", round), keyBytes, valueBytes, round%2 == 0}
		keyCount, value := liveBytes/(keyBytes+valueBytes), buildValue(valueBytes)
		prefix, previousPrefix, stepCount := current.getPrefix("keys"), "", max(keyCount, previousCount)
		if round > 0 {
			previousPrefix = previous.getPrefix("keys")
		}
		// Inserts and deletes advance in proportion.
		execute := func(ctx context.Context, step int) (err error) {
			if index := step * keyCount / stepCount; index != (step+1)*keyCount/stepCount {
				_, err = e.client.Put(ctx, current.buildKey(prefix, index), value, client.IfAbsent())
			}
			if index := step * previousCount / stepCount; err == nil && index != (step+1)*previousCount/stepCount {
				_, err = e.client.Delete(ctx, previous.buildKey(previousPrefix, index))
			}
			return err
		}
		if _, err := runCallers(ctx, 8*loaderCount, stepCount, math.MaxInt64, execute); err != nil {
			return "", err
		}
		used, usageErr := e.readUsage(ctx)
		accountedBytes, err := e.cluster.ListNodes()[0].ReadMetric(ctx, "cutline_memory_bytes")
		if err := errors.Join(err, usageErr); err != nil {
			return "", err
		}
		accountedMiB = append(accountedMiB, accountedBytes/(1<<20))
		fmt.Printf("%d keys with values of %d bytes: %.0f MiB resident, %.0f MiB accounted\n", keyCount, valueBytes, used.residentMiB, accountedMiB[round])
		previous, previousCount = current, keyCount
	}
	used, err := e.readUsage(ctx)
	return fmt.Sprintf("live_mib=%d accounted_mib=%.0f resident_mib=%.0f peak_mib=%.0f", liveBytes>>20, accountedMiB, used.residentMiB, used.peakResidentMiB), err
}
