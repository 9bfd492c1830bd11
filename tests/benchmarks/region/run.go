//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// The generators connect and probe the keys within preparationTime plus preparationRoundTrips, or fail.
	preparationTime       = 2 * time.Second
	preparationRoundTrips = 250
	// The counters are read samplingLead before the fault, so that no fault delays the reading.
	samplingLead = 200 * time.Millisecond
)

// run measures one scenario with one binary, on a new cluster.
type run struct {
	settings
	layout           cpuLayout
	name, binaryPath string
	scenario         scenario
	output           io.Writer

	// directory holds the logs, the results and the mount points of the disks.
	directory string
	region    region
}

// measureScenario keeps directory if the run fails or logDirectory is set.
func (r *run) measureScenario(ctx context.Context) (measured measurement, err error) {
	if r.logDirectory != "" {
		if err := os.MkdirAll(r.logDirectory, 0o755); err != nil {
			return measured, err
		}
	}
	if r.directory, err = os.MkdirTemp(r.logDirectory, r.name+"."); err != nil {
		return measured, err
	}
	r.region.layout = r.layout
	if err = r.loadRegion(ctx); err == nil {
		measured, err = r.runTraffic(ctx)
	}
	if err = errors.Join(err, r.region.stopNodes()); err != nil {
		return measured, fmt.Errorf("%w\nThe logs remain in %s", err, r.directory)
	}
	fmt.Fprint(r.output, measured.formatDetails())
	if r.logDirectory != "" {
		return measured, nil
	}
	return measured, os.RemoveAll(r.directory)
}

func (r *run) loadRegion(ctx context.Context) error {
	sourcePath := r.workloadPath
	r.workloadPath = filepath.Join(r.directory, "workload.json")
	if err := writeWorkload(sourcePath, r.workloadPath, r.duration); err != nil {
		return err
	}
	if err := r.region.startNodes(ctx, r.settings, r.binaryPath, r.directory); err != nil {
		return err
	}
	processes, ctx := errgroup.WithContext(ctx)
	_, err := r.startGenerators(ctx, processes, "--load-only")
	return errors.Join(err, processes.Wait())
}

func (r *run) runTraffic(ctx context.Context) (measured measurement, err error) {
	startAt := time.Now().Add(preparationTime + preparationRoundTrips*r.roundTrip)
	arguments, err := r.listTrafficArguments(startAt)
	if err != nil {
		return measured, err
	}
	nodes, victims := r.region.nodes, r.region.victims
	fmt.Fprintf(r.output, "== %s: the fault starts at %s; the victims are %s, %s and %s\n",
		r.name, startAt.Add(r.warmup).UTC().Format("15:04:05.000 MST"), nodes[victims[0]].Name, nodes[victims[1]].Name, nodes[victims[2]].Name)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() (err error) {
		if r.region.generatorProcessIDs, err = r.startGenerators(ctx, tasks, arguments...); err == nil {
			measured.costs, err = r.injectFaults(ctx, startAt)
		}
		return err
	})
	if err := tasks.Wait(); err != nil {
		return measured, err
	}
	if measured.result, err = r.mergeResults(); err != nil {
		return measured, err
	}
	measured.report, measured.faultLead = measured.result.BuildReport(), r.faultLead
	measured.exposedTime = r.duration
	if r.scenario.hasStalls {
		measured.exposedTime = sumStalledTime(r.faultLead, r.faultLead+r.duration)
	}
	return measured, nil
}

// injectFaults follows generators whose warm-up begins at startAt, and returns the costs while the faults have lasted.
func (r *run) injectFaults(ctx context.Context, startAt time.Time) (costs, error) {
	faultStart := startAt.Add(r.warmup)
	sleepUntil(ctx, startAt)
	idle, idleErr := r.region.readCounters(ctx)
	sleepUntil(ctx, faultStart.Add(-samplingLead))
	initial, initialErr := r.region.readCounters(ctx)
	if err := errors.Join(idleErr, initialErr); err != nil {
		return costs{}, err
	}
	r.region.diskRates = computeDiskRates(idle, initial)
	sleepUntil(ctx, faultStart)
	faultContext, cancel := context.WithDeadline(ctx, faultStart.Add(r.faultLead+r.duration))
	defer cancel()
	faults, faultContext := errgroup.WithContext(faultContext)
	if r.scenario.listFaults != nil {
		for _, injected := range r.scenario.listFaults(&r.region, r.scenario.value) {
			faults.Go(func() error { return injected(faultContext) })
		}
	}
	<-faultContext.Done()
	if err := faults.Wait(); err != nil {
		return costs{}, err
	}
	final, err := r.region.readCounters(ctx)
	return computeCosts(initial, final), err
}
