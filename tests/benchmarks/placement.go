package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/checker/recorder"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const (
	// cpuWindow is the time over which the CPU use of the nodes is compared.
	cpuWindow = 10 * time.Second
	// maxCPUDeviation is the share of the mean by which a balanced node may differ.
	maxCPUDeviation = 0.15
	// replacementDelay replaces the default of the servers.
	replacementDelay = 2 * time.Second
)

// measureGrowth adds six nodes to six, after the first cpuWindow of the measured time.
func measureGrowth(ctx context.Context, e *environment) (string, error) {
	if e.duration < 3*cpuWindow {
		return "", fmt.Errorf("-duration is %v; it must be at least %v", e.duration, 3*cpuWindow)
	}
	e.configureCluster, e.maxNodeCount = func(config *devcluster.Config) { config.NodesPerRegion = 6 }, 12
	spec, err := e.startWorkload(ctx, e.workloadPath)
	if err != nil {
		return "", err
	}
	var growth errgroup.Group
	var deviations []float64
	report, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true, HasTimeline: true, OnStart: func(start time.Time) {
		growth.Go(func() (err error) {
			sleepUntil(ctx, start.Add(e.warmup))
			for window := range e.duration / cpuWindow {
				for window == 1 && err == nil && len(e.cluster.ListNodes()) < e.maxNodeCount {
					_, err = e.cluster.AddNode("", "")
				}
				deviation, cpuErr := e.measureCPUDeviation(ctx, start.Add(e.warmup+(window+1)*cpuWindow-100*time.Millisecond))
				deviations, err = append(deviations, deviation), errors.Join(err, cpuErr)
			}
			return err
		})
	}})
	if err := errors.Join(err, growth.Wait()); err != nil {
		return "", err
	}
	balancedWindow, balanced := len(deviations), "never"
	for ; balancedWindow > 1 && deviations[balancedWindow-1] <= maxCPUDeviation; balancedWindow-- {
		balanced = fmt.Sprint((time.Duration(balancedWindow-1) * cpuWindow).Seconds())
	}
	var windowP99s []float64
	for seconds := range slices.Chunk(report.Timeline, int(cpuWindow.Seconds())) {
		windowP99s = append(windowP99s, getMeanP99(seconds))
	}
	moves, err := e.readMoveTotals(ctx)
	if err != nil {
		return "", err
	}
	fmt.Printf("%d replicas and %d leaders have moved.\n", moves.replicaCount, moves.leaderCount)
	return fmt.Sprintf("balanced_s=%s last_cpu_deviation=%.2f p99_before_ms=%.1f worst_window_p99_ms=%.1f p99_last_ms=%.1f failed_requests=%d",
		balanced, deviations[len(deviations)-1], windowP99s[0], slices.Max(windowP99s[1:]), windowP99s[len(windowP99s)-1], report.ErrorCount), nil
}

func getMeanP99(seconds []bench.SecondReport) (mean float64) {
	for _, second := range seconds {
		mean += float64(second.P99) / float64(len(seconds))
	}
	return mean
}

// measureCPUDeviation returns the largest difference of a node's CPU time until end from the mean, as a share of that.
func (e *environment) measureCPUDeviation(ctx context.Context, end time.Time) (deviation float64, err error) {
	nodes, start := e.cluster.ListNodes(), time.Now()
	cores, mean := make([]float64, len(nodes)), 0.0
	for index, node := range nodes {
		// A node that does not listen yet has used no CPU.
		cores[index], _ = node.ReadMetric(ctx, "process_cpu_seconds_total")
	}
	sleepUntil(ctx, end)
	for index, node := range nodes {
		seconds, err := node.ReadMetric(ctx, "process_cpu_seconds_total")
		if err != nil {
			return 0, err
		}
		cores[index] = (seconds - cores[index]) / time.Since(start).Seconds()
		mean += cores[index] / float64(len(nodes))
	}
	for _, used := range cores {
		deviation = max(deviation, math.Abs(used/mean-1))
	}
	fmt.Printf("Cores of each node: %.2f, up to %.0f%% from the mean\n", cores, 100*deviation)
	return deviation, nil
}

// measureReplacement destroys one of three nodes under load, after a fourth one has joined its zone.
func measureReplacement(ctx context.Context, e *environment) (string, error) {
	e.maxNodeCount = nodeCount + 1
	e.configureCluster = func(config *devcluster.Config) {
		config.ServerArguments = append(config.ServerArguments, "--replace-after", replacementDelay.String())
	}
	spec, err := e.startWorkload(ctx, e.workloadPath)
	if err != nil {
		return "", err
	}
	var fault errgroup.Group
	var lostBytes int64
	var duration time.Duration
	report, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true, OnStart: func(start time.Time) {
		fault.Go(func() error {
			sleepUntil(ctx, start.Add(e.warmup))
			victim := e.cluster.ListNodes()[0]
			_, err := e.cluster.AddNode("", victim.Zone)
			err, deadAt := errors.Join(err, killNode(e, victim.Name)), time.Now().Add(replacementDelay)
			lostBytes = sumCheckpointBytes(victim.DataDirectory)
			if err = errors.Join(err, os.RemoveAll(victim.DataDirectory)); err == nil {
				err = e.waitForStatus(ctx, recorder.CheckRecovered)
			}
			duration = time.Since(deadAt)
			return err
		})
	}})
	if err := errors.Join(err, fault.Wait()); err != nil {
		return "", err
	}
	return fmt.Sprintf("lost_mib=%d replaced_s=%.1f outage_ms=%.0f failed_requests=%d", lostBytes>>20, duration.Seconds(), report.MaxWriteOutage, report.ErrorCount), nil
}

func sumCheckpointBytes(dataDirectory string) (sizeBytes int64) {
	paths, _ := fs.Glob(os.DirFS(dataDirectory), "data-*/groups/*/*")
	for _, path := range paths {
		if info, err := os.Stat(filepath.Join(dataDirectory, path)); err == nil {
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}

// waitForStatus polls the status until check passes.
func (e *environment) waitForStatus(ctx context.Context, check func(*cutlinev1.Status) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*startTimeout)
	defer cancel()
	for sleepUntil(ctx, time.Now().Add(20*pollInterval)) {
		var status *cutlinev1.Status
		if status, err = e.client.GetStatus(ctx); err == nil {
			if err = check(status); err == nil {
				return nil
			}
		}
	}
	return errors.Join(err, ctx.Err())
}

// measureRegionMove moves a prefix with -keys rows to the last of three regions and back, while
// clients in every region increment counters in it.
func measureRegionMove(ctx context.Context, e *environment) (string, error) {
	const regionCount, writersPerRegion, prefix = 3, 16, "r00/moved/"
	e.configureCluster, e.maxNodeCount = func(config *devcluster.Config) { config.RegionCount = regionCount }, regionCount*nodeCount
	if err := e.startCluster(ctx, provision.Plan{}); err != nil {
		return "", err
	}
	loaders := new(errgroup.Group)
	loaders.SetLimit(256)
	for index := range e.keyCount {
		loaders.Go(func() error {
			_, err := e.client.Put(ctx, fmt.Sprintf("%srow/%09d", prefix, index), buildValue(e.valueBytes))
			return err
		})
	}
	if err := loaders.Wait(); err != nil {
		return "", err
	}
	var mutex sync.Mutex
	var writers errgroup.Group
	writeCount, longestWrite := 0, time.Duration(0)
	writeCtx, stopWriters := context.WithCancel(ctx)
	defer stopWriters()
	for index := range regionCount * writersPerRegion {
		writers.Go(func() error {
			store, err := client.New(client.Config{Endpoints: e.cluster.ListEndpoints(fmt.Sprintf("r%02d", index%regionCount))})
			if err != nil {
				return err
			}
			defer store.Close() //nolint:errcheck // no request is in flight
			for expected := int64(1); writeCtx.Err() == nil; expected++ {
				start := time.Now()
				// The value shows a lost or a repeated write.
				if value, _, err := store.Increment(ctx, fmt.Sprintf("%scounter/%d", prefix, index), 1); err != nil || value != expected {
					return fmt.Errorf("increment %d of counter %d returned %d (error %w)", expected, index, value, err)
				}
				mutex.Lock()
				writeCount, longestWrite = writeCount+1, max(longestWrite, time.Since(start))
				mutex.Unlock()
				sleepUntil(ctx, start.Add(pollInterval))
			}
			return nil
		})
	}
	var seconds []float64
	var err error
	for _, region := range []string{"r02", "r00"} {
		start := time.Now()
		if _, err = e.client.SetRule(ctx, prefix, client.RuleSettings{Region: &region}); err == nil {
			err = e.waitForStatus(ctx, recorder.CheckRecovered)
		}
		if seconds = append(seconds, time.Since(start).Seconds()); err != nil || !sleepUntil(ctx, time.Now().Add(2*time.Second)) {
			break
		}
	}
	stopWriters()
	if err := errors.Join(err, writers.Wait()); err != nil {
		return "", err
	}
	return fmt.Sprintf("move_s=%.1f longest_write_ms=%d exact_writes=%d", seconds, longestWrite.Milliseconds(), writeCount), nil
}
