package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// moveTotals holds sums over all nodes since their start.
type moveTotals struct {
	replicaCount, leaderCount int
	copiedBytes, storedBytes  float64
}

func (e *environment) readMoveTotals(ctx context.Context) (totals moveTotals, _ error) {
	for _, node := range e.cluster.ListNodes() {
		log, logErr := os.ReadFile(node.LogFile)
		copiedBytes, copiedErr := node.ReadMetric(ctx, "cutline_move_copied_bytes_total")
		storedBytes, storedErr := node.ReadMetric(ctx, "cutline_history_bytes")
		if err := errors.Join(logErr, copiedErr, storedErr); err != nil {
			return moveTotals{}, fmt.Errorf("count the moves of node %s: %w", node.Name, err)
		}
		totals.replicaCount += bytes.Count(log, []byte(placement.ReasonReplicas))
		totals.leaderCount += bytes.Count(log, []byte(placement.ReasonLeaders))
		totals.copiedBytes += copiedBytes
		totals.storedBytes += storedBytes
	}
	return totals, nil
}

func formatMoves(phase string, before, after moveTotals) string {
	return fmt.Sprintf("%[1]s_replica_moves=%[2]d %[1]s_leader_moves=%[3]d %[1]s_copied_percent=%.1[4]f",
		phase, after.replicaCount-before.replicaCount, after.leaderCount-before.leaderCount,
		100*(after.copiedBytes-before.copiedBytes)/max(1, after.storedBytes))
}

// measureBalancerMoves counts the moves during the load, the warm-up and the measured time on six
// nodes. If they are pinned, one node of each zone has half the CPUs of the other.
func measureBalancerMoves(ctx context.Context, e *environment) (string, error) {
	e.maxNodeCount = 6
	e.configureCluster = func(config *devcluster.Config) {
		config.NodesPerRegion = e.maxNodeCount
		config.SmallNodeCount = e.maxNodeCount / 2
	}
	spec, err := e.startWorkload(ctx, e.workloadPath)
	if err != nil {
		return "", err
	}
	loadDuration := time.Since(e.readyAt)
	afterLoad, err := e.readMoveTotals(ctx)
	if err != nil {
		return "", err
	}
	var sampler errgroup.Group
	var afterWarmup moveTotals
	options := bench.Options{Workload: spec, SkipLoad: true, HasTimeline: true}
	options.OnStart = func(start time.Time) {
		sampler.Go(func() (err error) {
			sleepUntil(ctx, start.Add(e.warmup))
			afterWarmup, err = e.readMoveTotals(ctx)
			return err
		})
	}
	report, err := e.runGenerator(ctx, options)
	if err := errors.Join(err, sampler.Wait()); err != nil {
		return "", err
	}
	final, err := e.readMoveTotals(ctx)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("load_s=%.0f %s %s %s p99_ms=%.1f failed_requests=%d", loadDuration.Seconds(),
		formatMoves("load", moveTotals{}, afterLoad), formatMoves("warmup", afterLoad, afterWarmup),
		formatMoves("measured", afterWarmup, final), getMeanP99(report.Timeline), report.ErrorCount), nil
}
