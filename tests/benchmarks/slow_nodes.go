package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const (
	// The measured time consists of these phases, and of the recovery that follows them.
	baselineSeconds = 5
	reactionSeconds = 5
	slowSeconds     = 10
	faultEndSecond  = baselineSeconds + reactionSeconds + slowSeconds
	// stopStagger separates the stops of several nodes, so that each message waits for its receiver.
	stopStagger = 33 * time.Millisecond
)

// slowdown keeps the node with name slow until ctx ends.
type slowdown func(ctx context.Context, cluster *devcluster.Cluster, name string) error

func newPeriodicStop(stopDuration, period time.Duration) slowdown {
	return func(ctx context.Context, cluster *devcluster.Cluster, name string) error {
		for stopAt := time.Now(); sleepUntil(ctx, stopAt); stopAt = stopAt.Add(period) {
			pauseErr := cluster.PauseNode(name)
			sleepUntil(ctx, stopAt.Add(stopDuration))
			if err := errors.Join(pauseErr, cluster.ResumeNode(name)); err != nil {
				return err
			}
		}
		return nil
	}
}

func delayPackets(ctx context.Context, cluster *devcluster.Cluster, name string) error {
	if err := cluster.SetNodeDelay(name, 100*time.Millisecond); err != nil {
		return err
	}
	<-ctx.Done()
	return cluster.SetNodeDelay(name, 0)
}

// starveBesideSilentNode gives the region the round trips of the full peak, and stops the node with name for 16 of every
// 23 ms. After reactionSeconds, it also pauses the first node, which is in another zone.
func starveBesideSilentNode(ctx context.Context, cluster *devcluster.Cluster, name string) error {
	nodes := cluster.ListNodes()
	delayNode := func(delayed string) error { return cluster.SetNodeDelay(delayed, 15*time.Millisecond) }
	if err := applyToNodes(nodes, delayNode); err != nil {
		return err
	}
	var silence errgroup.Group
	silence.Go(func() error {
		sleepUntil(ctx, time.Now().Add(reactionSeconds*time.Second))
		return newPeriodicStop(time.Hour, time.Hour)(ctx, cluster, nodes[0].Name)
	})
	return errors.Join(newPeriodicStop(16*time.Millisecond, 23*time.Millisecond)(ctx, cluster, name), silence.Wait())
}

// newSlowNodeScenario applies slowDown to the last -slow-nodes of -nodes.
func newSlowNodeScenario(slowDown slowdown) scenario {
	return func(ctx context.Context, e *environment) (string, error) {
		if e.duration < faultEndSecond*time.Second {
			return "", fmt.Errorf("-duration is %v; it must be at least %ds", e.duration, faultEndSecond)
		}
		if e.slowNodeCount < 0 || e.slowNodeCount > e.regionNodeCount {
			return "", fmt.Errorf("-slow-nodes is %d; it must be from 0 to %d", e.slowNodeCount, e.regionNodeCount)
		}
		e.useRegionNodeCount()
		spec, err := e.startWorkload(ctx, e.workloadPath)
		if err != nil {
			return "", err
		}
		var faults errgroup.Group
		startFaults := func(start time.Time) { e.startSlowdowns(ctx, &faults, slowDown, start.Add(e.warmup)) }
		options := bench.Options{Workload: spec, SkipLoad: true, HasTimeline: true, OnStart: startFaults}
		var report *bench.Report
		used, err := e.measureUsage(ctx, func() (err error) {
			report, err = e.runGenerator(ctx, options)
			return errors.Join(err, faults.Wait())
		})
		if err != nil {
			return "", err
		}
		return e.summarizeSlowNodes(ctx, report, used.electionCount)
	}
}

// startSlowdowns adds one goroutine for each slow node to faults. start is that of the measured time.
func (e *environment) startSlowdowns(ctx context.Context, faults *errgroup.Group, slowDown slowdown, start time.Time) {
	for index, node := range e.cluster.ListNodes()[e.regionNodeCount-e.slowNodeCount:] {
		faults.Go(func() error {
			ctx, cancel := context.WithDeadline(ctx, start.Add(faultEndSecond*time.Second))
			defer cancel()
			sleepUntil(ctx, start.Add(baselineSeconds*time.Second+time.Duration(index)*stopStagger))
			return slowDown(ctx, e.cluster, node.Name)
		})
	}
}

func (e *environment) summarizeSlowNodes(ctx context.Context, report *bench.Report, changeCount int) (string, error) {
	lastNode := e.cluster.ListNodes()[e.regionNodeCount-1]
	finalLeaderCount, err := readMetric(ctx, lastNode, "cutline_leaders")
	if err != nil {
		return "", err
	}
	before := sortTailLatencies(report.Timeline[:baselineSeconds])
	slow := sortTailLatencies(report.Timeline[baselineSeconds+reactionSeconds : faultEndSecond])
	return fmt.Sprintf("p99_before_ms=%.1f p99_slow_ms=%.1f worst_p99_slow_ms=%.1f outage_ms=%.0f "+
		"failed_requests=%d leader_changes=%d final_leaderships=%.0f",
		before[len(before)/2], slow[len(slow)/2], slow[len(slow)-1], report.MaxWriteOutage,
		report.ErrorCount, changeCount, finalLeaderCount), nil
}

func sortTailLatencies(seconds []bench.SecondReport) (latencies []bench.Milliseconds) {
	for _, second := range seconds {
		latencies = append(latencies, second.P99)
	}
	slices.Sort(latencies)
	return latencies
}
