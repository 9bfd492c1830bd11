package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/devcluster"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	sourceRegion = "r00"
	mirrorRegion = "r01"
	// slowMirrorDelay is added to each acknowledgement of a slow mirror.
	slowMirrorDelay = time.Second
)

// startMirrorCluster starts two regions, and loads the workload into the first.
func (e *environment) startMirrorCluster(ctx context.Context) (*workload.Workload, error) {
	e.configureCluster = func(config *devcluster.Config) { config.RegionCount = 2 }
	e.maxNodeCount = 2 * nodeCount
	return e.startWorkload(ctx, e.workloadPath)
}

// setMirror gives all keys a mirror in region, or none if that is empty, and waits for the result.
func (e *environment) setMirror(ctx context.Context, region string) error {
	return e.newCommand(ctx, io.Discard, "rule", "set", "", "--mirror", region, "--wait").Run()
}

// measureMirror runs the workload without a mirror, with a healthy, a slow and a cut-off one, and again without.
func measureMirror(ctx context.Context, e *environment) (string, error) {
	spec, err := e.startMirrorCluster(ctx)
	if err != nil {
		return "", err
	}
	delayMirror := func(delay time.Duration) (err error) {
		for _, node := range e.cluster.ListNodes()[nodeCount:] {
			err = errors.Join(err, e.cluster.SetNodeDelay(node.Name, delay))
		}
		return err
	}
	var figures []string
	for _, phase := range []struct {
		name    string
		prepare func() error
	}{
		{"none", func() error { return nil }},
		{"healthy", func() error { return e.setMirror(ctx, mirrorRegion) }},
		{"slow", func() error { return delayMirror(slowMirrorDelay) }},
		{"cut off", func() error { return errors.Join(delayMirror(0), e.cluster.Partition(mirrorRegion)) }},
		{"none", func() error { return errors.Join(e.cluster.Heal(), e.setMirror(ctx, "")) }},
	} {
		if err := phase.prepare(); err != nil {
			return "", err
		}
		figure, err := e.runMirrorPhase(ctx, spec)
		if err != nil {
			return "", err
		}
		figures = append(figures, phase.name+": "+figure)
	}
	return strings.Join(figures, "; "), nil
}

func (e *environment) runMirrorPhase(ctx context.Context, spec *workload.Workload) (string, error) {
	var initialCounts []float64
	var sampler errgroup.Group
	report, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true, OnStart: func(start time.Time) {
		sampler.Go(func() (err error) {
			sleepUntil(ctx, start.Add(spec.Warmup))
			initialCounts, err = e.readLagCounts(ctx)
			return err
		})
	}})
	finalCounts, countsErr := e.readLagCounts(ctx)
	source := e.cluster.ListNodes()[0]
	residentBytes, residentErr := source.ReadMetric(ctx, "process_resident_memory_bytes")
	logBytes, logErr := source.ReadMetric(ctx, "cutline_wal_bytes")
	if err := errors.Join(err, sampler.Wait(), countsErr, residentErr, logErr); err != nil {
		return "", err
	}
	return fmt.Sprintf("write p99 %v, %d errors, %.0f MiB resident, %.0f MiB of WAL%s", report.WriteP99,
		report.ErrorCount, residentBytes/(1<<20), logBytes/(1<<20), describeMirrorLag(initialCounts, finalCounts)), nil
}

// lagBounds are some buckets of the histogram of mirror lag, in seconds.
var lagBounds = []string{"0.064", "0.128", "0.256", "+Inf"}

// readLagCounts returns the number of entries that the mirrors have applied within each of lagBounds.
func (e *environment) readLagCounts(ctx context.Context) ([]float64, error) {
	counts := make([]float64, len(lagBounds))
	for _, node := range e.cluster.ListNodes()[nodeCount:] {
		metrics, err := node.ReadMetrics(ctx)
		if err != nil {
			return nil, err
		}
		for index, bound := range lagBounds {
			count, err := devcluster.ParseField(metrics, fmt.Sprintf("cutline_mirror_apply_lag_seconds_bucket{le=%q}", bound))
			if err != nil {
				return nil, err
			}
			counts[index] += count
		}
	}
	return counts, nil
}

func describeMirrorLag(initialCounts, finalCounts []float64) (description string) {
	last := len(lagBounds) - 1
	for index, bound := range lagBounds[:last] {
		if totalCount := finalCounts[last] - initialCounts[last]; totalCount > 0 {
			share := (finalCounts[index] - initialCounts[index]) / totalCount
			description += fmt.Sprintf(", lag <= %s s %.2f%%", bound, 100*share)
		}
	}
	return description
}
