package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// The scaling scenario gives each core the same data and clients in a region of any size.
const (
	scalingCellsPerCore = 16
	scalingKeysPerCore  = 60_000
	// The main job has 667 connections for the 96 cores of a region.
	scalingConnectionsPerCore = 7
	scalingInFlightPerCore    = 4000
)

// requestCosts are the metrics that the scaling scenario sums over all nodes and divides by the requests.
var requestCosts = []struct {
	label, metric string
	factor        float64
}{
	{"cpu_us", "process_cpu_seconds_total", 1e6},
	{"hops", "cutline_forwarded_operations_total", 1},
	{"peer_frames", "cutline_peer_sent_frames_total", 1},
	{"peer_bytes", "cutline_peer_sent_bytes_total", 1},
}

// measureScaling saturates a region of three nodes and then one of -nodes, and compares their rates per core.
func measureScaling(ctx context.Context, e *environment) (string, error) {
	var rates []float64
	for _, regionNodeCount := range []int{nodeCount, e.regionNodeCount} {
		region := &environment{settings: e.settings}
		region.regionNodeCount = regionNodeCount
		rate, err := region.saturateRegion(ctx)
		if err := errors.Join(err, region.stopCluster(err != nil)); err != nil {
			return "", err
		}
		rates = append(rates, rate)
	}
	return fmt.Sprintf("nodes=%d requests_per_core=%.0f three_node_requests_per_core=%.0f efficiency=%.2f",
		e.regionNodeCount, rates[1], rates[0], rates[1]/rates[0]), nil
}

// saturateRegion starts the cluster of e, prints the costs of a request, and returns the requests per second and core.
func (e *environment) saturateRegion(ctx context.Context) (float64, error) {
	e.useRegionNodeCount()
	e.cpusPerNode = max(1, e.cpusPerNode)
	coreCount := e.regionNodeCount * e.cpusPerNode
	e.cellCount = scalingCellsPerCore * coreCount
	e.keyCount = int64(scalingKeysPerCore * coreCount)
	spec, err := e.startWorkload(ctx, e.workloadPath)
	if err != nil {
		return 0, err
	}
	// Each scan would start once in a run of a few seconds, and dominate it.
	spec.Scans = nil
	spec.ClientCount = scalingConnectionsPerCore * coreCount * spec.ClientsPerConnection
	var costRates []float64
	var tasks errgroup.Group
	tasks.Go(func() (err error) {
		costRates, err = e.measureCostRates(ctx)
		return err
	})
	options := bench.Options{Workload: spec, SkipLoad: true, InFlight: scalingInFlightPerCore * coreCount}
	var report *bench.Report
	used, err := e.measureUsage(ctx, func() (err error) {
		report, err = e.runGenerator(ctx, options)
		return errors.Join(err, tasks.Wait())
	})
	if err != nil {
		return 0, err
	}
	rate := report.ReadsPerSecond + report.WritesPerSecond
	fmt.Printf("nodes=%d requests_per_core=%.0f failed_requests=%d leader_changes=%d; per request:",
		e.regionNodeCount, rate/float64(coreCount), report.ErrorCount, used.electionCount)
	for index, cost := range requestCosts {
		fmt.Printf(" %s=%.3g", cost.label, cost.factor*costRates[index]/rate)
	}
	fmt.Println()
	return rate / float64(coreCount), nil
}

// measureCostRates returns the increase per second of each of requestCosts, within the measured time of a generator
// that starts now. It omits the first and the last fifth of that time, because the generator first connects.
func (e *environment) measureCostRates(ctx context.Context) ([]float64, error) {
	startAt := time.Now().Add(e.warmup + e.duration/5)
	interval := e.duration * 3 / 5
	rates := make([]float64, len(requestCosts))
	for sampleIndex, sign := range []float64{-1, 1} {
		sleepUntil(ctx, startAt.Add(time.Duration(sampleIndex)*interval))
		for _, node := range e.cluster.ListNodes() {
			metrics, err := node.ReadMetrics(ctx)
			if err != nil {
				return nil, err
			}
			for index, cost := range requestCosts {
				total, err := devcluster.ParseField(metrics, cost.metric)
				if err != nil {
					return nil, err
				}
				rates[index] += sign * total / interval.Seconds()
			}
		}
	}
	return rates, nil
}
