package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const (
	// acceptedP99 counts as recovered whatever the p99 was before the fault.
	acceptedP99  bench.Milliseconds = 10
	pollInterval                    = 10 * time.Millisecond
)

func killNode(e *environment, name string) error {
	e.failedNode = name
	return e.cluster.KillNode(name)
}

func pauseNode(e *environment, name string) error { return e.cluster.PauseNode(name) }

func restartGracefully(e *environment, name string) error {
	return errors.Join(e.cluster.StopNode(name), e.cluster.RestartNode(name))
}

// newFaultScenario applies injectFault to the leader of the root, at the start of a second
// of the timeline.
func newFaultScenario(injectFault func(e *environment, name string) error) scenario {
	return func(ctx context.Context, e *environment) (string, error) {
		faultSecond := int(e.duration.Seconds()) / 4
		if faultSecond < 1 {
			return "", fmt.Errorf("-duration is %v; it must be at least 4s", e.duration)
		}
		spec, err := e.startWorkload(ctx, e.workloadPath)
		if err != nil {
			return "", err
		}
		var fault errgroup.Group
		report, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true, HasTimeline: true, OnStart: func(start time.Time) {
			fault.Go(func() error {
				status, err := e.client.GetStatus(ctx)
				if err != nil || !sleepUntil(ctx, start.Add(e.warmup+time.Duration(faultSecond)*time.Second)) {
					return err
				}
				return injectFault(e, status.Root.Leader)
			})
		}})
		if err := errors.Join(err, fault.Wait()); err != nil {
			return "", err
		}
		baseline, recovery := findRecovery(report.Timeline, faultSecond)
		worst := slices.MaxFunc(report.Timeline[faultSecond:], func(left, right bench.SecondReport) int {
			return cmp.Compare(left.P99, right.P99)
		})
		last := report.Timeline[len(report.Timeline)-1]
		return fmt.Sprintf(
			"outage_ms=%.0f failed_requests=%d recovery_s=%s p99_before_ms=%.1f p99_worst_ms=%.1f p99_last_ms=%.1f",
			report.MaxWriteOutage, report.ErrorCount, recovery, baseline, worst.P99, last.P99), nil
	}
}

// findRecovery returns the median p99 before faultSecond, and the number of seconds from
// then until the p99 stays normal, or "never".
func findRecovery(timeline []bench.SecondReport, faultSecond int) (baseline bench.Milliseconds, recovery string) {
	var before []bench.Milliseconds
	for _, second := range timeline[:faultSecond] {
		before = append(before, second.P99)
	}
	slices.Sort(before)
	baseline = before[(len(before)-1)/2]
	recoverySecond := len(timeline)
	for recoverySecond > faultSecond && timeline[recoverySecond-1].P99 <= max(acceptedP99, 2*baseline) {
		recoverySecond--
	}
	if recoverySecond == len(timeline) {
		return baseline, "never"
	}
	return baseline, strconv.Itoa(recoverySecond - faultSecond)
}

func measureRestart(ctx context.Context, e *environment) (string, error) {
	spec, err := e.startWorkload(ctx, e.workloadPath)
	if err != nil {
		return "", err
	}
	if _, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true}); err != nil {
		return "", err
	}
	before, err := e.readUsage(ctx)
	if err != nil {
		return "", err
	}
	restartDuration, err := e.timeRestart(ctx, e.cluster.ListNodes()[0])
	if err != nil {
		return "", err
	}
	live, err := e.scanCells(ctx, nodeCount, func(scanIndex int) bool { return scanIndex < len(e.status.Cells) })
	if err != nil {
		return "", err
	}
	liveMiB := float64(live.byteCount) / (1 << 20)
	return fmt.Sprintf("restart_s=%.2f keys=%d live_mib=%.0f resident_mib=%.0f peak_mib=%.0f resident_per_live=%.2f",
		restartDuration.Seconds(), live.rowCount, liveMiB, before.residentMiB, before.peakResidentMiB, before.residentMiB/liveMiB), nil
}

// timeRestart kills node, and returns the time from its start until all its replicas serve.
func (e *environment) timeRestart(ctx context.Context, node devcluster.Node) (time.Duration, error) {
	replicaCount, err := node.ReadMetric(ctx, "cutline_replicas")
	if err != nil {
		return 0, err
	}
	if err := e.cluster.KillNode(node.Name); err != nil {
		return 0, err
	}
	start := time.Now()
	if err := e.cluster.RestartNode(node.Name); err != nil {
		return 0, err
	}
	err = waitUntilServing(ctx, node, replicaCount)
	return time.Since(start), err
}
