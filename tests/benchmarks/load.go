package main

import (
	"context"
	"fmt"
	"os"

	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// measureLoad times the load of the workload's keys. It also reports what a row costs all nodes together,
// which predicts the time on machines that are limited by their network or their disks.
func measureLoad(ctx context.Context, e *environment) (string, error) {
	e.configureCluster = func(config *devcluster.Config) { config.NodesPerRegion = e.regionNodeCount }
	spec, err := e.readWorkload(e.workloadPath)
	if err != nil {
		return "", err
	}
	if err := e.startCluster(ctx, provision.Plan{Workload: spec}); err != nil {
		return "", err
	}
	initialBytes, err := readLoopbackBytes()
	if err != nil {
		return "", err
	}
	var report *bench.Report
	nodes, err := e.measureUsage(ctx, func() (err error) {
		report, err = e.runGenerator(ctx, bench.Options{Workload: spec, LoadOnly: true})
		return err
	})
	if err != nil {
		return "", err
	}
	finalBytes, err := readLoopbackBytes()
	if err != nil {
		return "", err
	}
	var throttledMilliseconds float64
	for _, node := range e.cluster.ListNodes() {
		milliseconds, err := node.ReadMetric(ctx, "cutline_background_throttled_milliseconds_total")
		if err != nil {
			return "", err
		}
		throttledMilliseconds = max(throttledMilliseconds, milliseconds)
	}
	rowCount := float64(report.LoadedKeyCount)
	return fmt.Sprintf("%.2f million rows/s; per row %.0f bytes sent, %.0f bytes to disk and %.1f µs of CPU; "+
		"%d elections; throttled for %.0f ms",
		rowCount/report.LoadSeconds/1e6, (finalBytes-initialBytes)/rowCount, nodes.writtenBytes/rowCount,
		1e6*nodes.cpuSeconds/rowCount, nodes.electionCount, throttledMilliseconds), nil
}

// readLoopbackBytes returns the traffic of the loopback interface, including that of other processes.
func readLoopbackBytes() (float64, error) {
	counters, err := os.ReadFile("/proc/net/dev")
	if err != nil {
		return 0, err
	}
	return devcluster.ParseField(counters, "lo:")
}
