package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	cutRegionCount  = 6
	cutWorkloadPath = "workloads/uniform-writes.json"
	// rootLeaderName is the preferred root leader with the reference delays.
	rootLeaderName = "r00-n0"
	// settleTime covers the transfers to the preferred leaders after a start.
	settleTime      = 5 * time.Second
	idleTime        = 5 * time.Second
	followerCount   = 40_000
	followerTime    = 4 * time.Second
	clientsPerNode  = 24
	cpuMetric       = "process_cpu_seconds_total"
	rootCallsMetric = "cutline_root_calls_total"
)

// startCutCluster starts three nodes in each of six regions, and returns their workload.
func (e *environment) startCutCluster(ctx context.Context) (*workload.Workload, error) {
	spec, err := workload.Load(cutWorkloadPath)
	if err != nil {
		return nil, err
	}
	spec.BaseRate, spec.Warmup = e.rate, e.warmup
	e.configureCluster = func(config *devcluster.Config) {
		config.RegionCount = cutRegionCount
		config.NodesPerRegion = *cutRegionNodeCount
	}
	e.maxNodeCount = cutRegionCount * *cutRegionNodeCount
	return spec, e.startCluster(ctx, provision.Plan{Workload: spec})
}

var cutRegionNodeCount = flag.Int("cut-region-nodes", nodeCount, "the nodes of each region of cuts and cut-readers")

// measureCuts measures the start, the idle cost, followers of cuts and the cut lag under faults.
func measureCuts(ctx context.Context, e *environment) (string, error) {
	startedAt := time.Now()
	spec, err := e.startCutCluster(ctx)
	if err != nil {
		return "", err
	}
	readyAt := e.readyAt
	sleepUntil(ctx, readyAt.Add(settleTime))
	started, err := e.readUsage(ctx)
	if err != nil {
		return "", err
	}
	fmt.Printf("start: %d cells had leaders and a cut after %.1f s; %d leader changes\n", len(e.status.Cells), readyAt.Sub(startedAt).Seconds(), started.electionCount)

	idle, err := e.measureRates(ctx, func() { sleepUntil(ctx, time.Now().Add(idleTime)) }, cpuMetric, rootCallsMetric)
	if err != nil {
		return "", err
	}
	shares := slices.Sorted(slices.Values(idle[cpuMetric]))
	fmt.Printf("idle: CPU per node: median %.1f%%, highest %.1f%%; %.1f calls/s to the root leader\n", 100*shares[len(shares)/2], 100*slices.Max(shares), idle[rootCallsMetric][0])
	if err := e.measureFollowers(ctx); err != nil {
		return "", err
	}
	return e.measureCutLag(ctx, spec)
}

// measureRates returns, for each metric, its increase per second on each node during action.
// The first node is rootLeaderName.
func (e *environment) measureRates(ctx context.Context, action func(), metrics ...string) (rates map[string][]float64, err error) {
	readAll := func() (values []float64, times []time.Time) {
		for _, metric := range metrics {
			for _, node := range e.cluster.ListNodes() {
				value, readErr := node.ReadMetric(ctx, metric)
				values, times, err = append(values, value), append(times, time.Now()), errors.Join(err, readErr)
			}
		}
		return values, times
	}
	initial, initialTimes := readAll()
	action()
	final, finalTimes := readAll()
	rates = make(map[string][]float64)
	for index := range final {
		metric := metrics[index*len(metrics)/len(final)]
		rates[metric] = append(rates[metric], (final[index]-initial[index])/finalTimes[index].Sub(initialTimes[index]).Seconds())
	}
	return rates, err
}

// measureFollowers starts followerCount streams of cuts at once, on all nodes but the root leader.
func (e *environment) measureFollowers(ctx context.Context) error {
	var clients []*client.Client
	for _, endpoint := range slices.Repeat(e.cluster.ListEndpoints()[1:], clientsPerNode) {
		connected, err := client.New(client.Config{Endpoints: []string{endpoint}})
		if err != nil {
			return err
		}
		defer func() { _ = connected.Close() }()
		clients = append(clients, connected)
	}
	var startedCount, cutCount, lastStart atomic.Int64
	rates, err := e.measureRates(ctx, func() {
		startedAt := time.Now()
		streamContext, cancel := context.WithTimeout(ctx, followerTime)
		defer cancel()
		var followers sync.WaitGroup
		for index := range followerCount {
			followers.Go(func() {
				var receivedCount int64
				for _, err := range clients[index%len(clients)].WatchCuts(streamContext, 0) {
					if err != nil {
						break
					}
					if receivedCount++; receivedCount == 1 {
						startedCount.Add(1)
						lastStart.Store(int64(time.Since(startedAt)))
					}
				}
				cutCount.Add(receivedCount)
			})
		}
		followers.Wait()
	}, rootCallsMetric)
	if err == nil {
		fmt.Printf("followers: %d of %d had a cut after %.1f s, and received %d in %v; calls/s: %.1f to the root leader, at most %.0f to another replica\n",
			startedCount.Load(), followerCount, time.Duration(lastStart.Load()).Seconds(), cutCount.Load(), followerTime, rates[rootCallsMetric][0], slices.Max(rates[rootCallsMetric][1:]))
	}
	return err
}
