package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/bench"
)

const (
	// splitSettleTime covers the purge of the parent and the first flush of the child.
	splitSettleTime = time.Second
	// splitKeySampleCount quantiles of the keys are the candidates for splits.
	splitKeySampleCount = 4096
	saturationInFlight  = 40_000
	// saturationSeconds is the time at the end of a run over which its throughput is averaged.
	saturationSeconds = 10
)

// splitTiming describes one split. The pauses are the latencies of the slowest put to either half:
// in the second before the split, from its request until 100 ms after it, and in the next second.
type splitTiming struct {
	cellMiB                                  float64
	duration, pauseBefore, pause, pauseAfter time.Duration
}

// measureSplits splits the largest cell again and again, under the workload.
func measureSplits(ctx context.Context, e *environment) (string, error) {
	spec, err := e.startWorkload(ctx, e.workloadPath)
	if err != nil {
		return "", err
	}
	_, candidates, err := spec.BuildLayout([]string{e.status.Nodes[0].Region}, splitKeySampleCount)
	if err != nil {
		return "", err
	}
	var timings []splitTiming
	var splitter errgroup.Group
	report, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true, OnStart: func(start time.Time) {
		splitter.Go(func() error {
			sleepUntil(ctx, start.Add(e.warmup))
			for time.Until(start.Add(e.warmup+e.duration)) > 3*splitSettleTime {
				timing, err := e.timeSplit(ctx, candidates)
				if err != nil {
					return err
				}
				fmt.Printf("Split %.0f MiB in %v; slowest put %v before, %v during, %v after.\n", timing.cellMiB, timing.duration, timing.pauseBefore, timing.pause, timing.pauseAfter)
				timings = append(timings, timing)
			}
			return nil
		})
	}})
	if err := errors.Join(err, splitter.Wait()); err != nil {
		return "", err
	}
	if len(timings) == 0 {
		return "", fmt.Errorf("-duration is %v; it must exceed %v", e.duration, 3*splitSettleTime)
	}
	findLongest := func(getTime func(splitTiming) time.Duration) float64 {
		return getTime(slices.MaxFunc(timings, func(left, right splitTiming) int { return cmp.Compare(getTime(left), getTime(right)) })).Seconds() * 1000
	}
	return fmt.Sprintf("splits=%d first_cell_mib=%.0f max_pause_ms=%.1f max_before_ms=%.1f max_after_ms=%.1f max_split_ms=%.0f failed_requests=%d",
		len(timings), timings[0].cellMiB, findLongest(func(t splitTiming) time.Duration { return t.pause }),
		findLongest(func(t splitTiming) time.Duration { return t.pauseBefore }), findLongest(func(t splitTiming) time.Duration { return t.pauseAfter }),
		findLongest(func(t splitTiming) time.Duration { return t.duration }), report.ErrorCount), nil
}

// timeSplit splits the largest cell at the middle one of its candidates.
func (e *environment) timeSplit(ctx context.Context, candidates [][]byte) (timing splitTiming, err error) {
	status, err := e.client.GetStatus(ctx)
	if err != nil {
		return timing, err
	}
	cell := slices.MaxFunc(status.Cells, func(left, right *cutlinev1.CellStatus) int { return cmp.Compare(left.TableBytes, right.TableBytes) })
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(key []byte) bool { return !keyspace.Range{Start: cell.Start, End: cell.End}.Contains(key) })
	if len(candidates) < 3 {
		return timing, fmt.Errorf("cell %d is too small to split", cell.Id)
	}
	key := string(candidates[len(candidates)/2])
	probedKeys := []string{string(candidates[len(candidates)/2-1]) + "-probe", key + "-probe"}
	timing.cellMiB = float64(cell.TableBytes) / (1 << 20)
	waitFor := func(duration time.Duration) error {
		sleepUntil(ctx, time.Now().Add(duration))
		return ctx.Err()
	}
	if timing.pauseBefore, err = e.findSlowestPut(ctx, probedKeys, func() error { return waitFor(splitSettleTime) }); err != nil {
		return timing, err
	}
	timing.pause, err = e.findSlowestPut(ctx, probedKeys, func() error {
		start := time.Now()
		_, err := e.client.SplitCell(ctx, key)
		timing.duration = time.Since(start)
		return errors.Join(err, waitFor(splitSettleTime/10))
	})
	if err == nil {
		timing.pauseAfter, err = e.findSlowestPut(ctx, probedKeys, func() error { return waitFor(splitSettleTime) })
	}
	return timing, err
}

// findSlowestPut writes each of keys in a closed loop during action, and then deletes it.
func (e *environment) findSlowestPut(ctx context.Context, keys []string, action func() error) (time.Duration, error) {
	var writers errgroup.Group
	actionCtx, endAction := context.WithCancel(ctx)
	latencies := make([]time.Duration, len(keys))
	for index, key := range keys {
		writers.Go(func() error {
			for isFirst := true; isFirst || actionCtx.Err() == nil; isFirst = false {
				start := time.Now()
				if _, err := e.client.Put(ctx, key, nil); err != nil {
					return err
				}
				latencies[index] = max(latencies[index], time.Since(start))
			}
			_, err := e.client.Delete(ctx, key)
			return err
		})
	}
	err := action()
	endAction()
	err = errors.Join(err, writers.Wait())
	return slices.Max(latencies), err
}

// measureSaturation loads the keys, and runs the workload in a closed loop while its cells split.
func measureSaturation(ctx context.Context, e *environment) (string, error) {
	start := time.Now()
	spec, err := e.startWorkload(ctx, e.workloadPath)
	if err != nil {
		return "", err
	}
	report, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true, InFlight: saturationInFlight, HasTimeline: true})
	if err != nil {
		return "", err
	}
	elapsed := time.Since(start)
	status, err := e.client.GetStatus(ctx)
	if err != nil {
		return "", err
	}
	leaderCounts := map[string]int{}
	for _, cell := range status.Cells {
		leaderCounts[cell.Leader]++
	}
	fmt.Println("Cells by leader:", leaderCounts)
	last, requestCount := report.Timeline[max(0, len(report.Timeline)-saturationSeconds):], int64(0)
	for _, second := range last {
		requestCount += second.Goodput
	}
	return fmt.Sprintf("first_cells=%d last_cells=%d elapsed_s=%.0f last_requests_per_s=%d failed_requests=%d",
		len(e.status.Cells), len(status.Cells), elapsed.Seconds(), requestCount/int64(len(last)), report.ErrorCount), nil
}
