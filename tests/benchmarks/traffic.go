package main

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	hotKeyPath = "workloads/hot-key.json"
	// hotKeyPrefix is the prefix of the key template at hotKeyPath.
	hotKeyPrefix   = "hot/"
	readMostlyPath = "workloads/read-mostly.json"
)

func measureHotKey(ctx context.Context, e *environment) (string, error) {
	hotSpec, err := workload.Load(hotKeyPath)
	if err != nil {
		return "", err
	}
	hotSpec.Warmup, hotSpec.Duration = e.warmup, e.duration
	hotSpec.ScaleRate(e.hotRate)
	hotCell := keyspace.NewPrefixRange([]byte(hotKeyPrefix))
	spec, err := e.startWorkload(ctx, e.workloadPath, hotCell.Start, hotCell.End)
	if err != nil {
		return "", err
	}
	var hot *bench.Report
	var hotRun errgroup.Group
	hotRun.Go(func() (err error) {
		hot, err = e.runGenerator(ctx, bench.Options{Workload: hotSpec, WorkloadName: hotKeyPath})
		return err
	})
	other, err := e.runGenerator(ctx, bench.Options{Workload: spec, WorkloadName: e.workloadPath, SkipLoad: true})
	if err := errors.Join(err, hotRun.Wait()); err != nil {
		return "", err
	}
	return fmt.Sprintf("reads_per_s=%.0f increments_per_s=%.0f read_p99_ms=%.1f increment_p99_ms=%.1f other_read_p99_ms=%.1f other_write_p99_ms=%.1f failed_requests=%d",
		hot.ReadsPerSecond, hot.WritesPerSecond, hot.ReadP99, hot.WriteP99, other.ReadP99, other.WriteP99, hot.ErrorCount+other.ErrorCount), nil
}

func measureIdleLatency(ctx context.Context, e *environment) (string, error) {
	spec, err := e.startWorkload(ctx, readMostlyPath)
	if err != nil {
		return "", err
	}
	spec.ClientCount, spec.ClientsPerConnection = 1, 1
	report, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true, InFlight: 1})
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("put_p50_ms=%.3f put_p99_ms=%.3f get_p50_ms=%.3f get_p99_ms=%.3f failed_requests=%d",
		report.InRegionWrites.P50, report.WriteP99, report.InRegionReads.P50, report.ReadP99, report.ErrorCount), nil
}
