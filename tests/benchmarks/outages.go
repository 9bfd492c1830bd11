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
	// outageSecond is the second of the measured time in which an outage begins.
	outageSecond = 5
	// fullGoodputShare of the goodput before the outage counts as full. The rate of the workload has phases.
	fullGoodputShare = 0.9
	// metricsPollInterval is long enough that the requests do not slow the start of a node.
	metricsPollInterval = 50 * time.Millisecond
	stopCheckInterval   = 100 * time.Millisecond
)

// outage stops nodes, and returns once all their replicas serve again.
type outage func(ctx context.Context, e *environment) error

func pauseAllNodes(ctx context.Context, e *environment) error {
	nodes := e.cluster.ListNodes()
	err := applyToNodes(nodes, e.cluster.PauseNode)
	sleepUntil(ctx, time.Now().Add(cmp.Or(e.downtime, 3*time.Second)))
	return errors.Join(err, applyToNodes(nodes, e.cluster.ResumeNode))
}

func restartAllNodes(ctx context.Context, e *environment) error {
	return e.restartNodes(ctx, e.cluster.ListNodes(), e.cluster.KillNode, cmp.Or(e.downtime, 10*time.Second))
}

func restartZone(ctx context.Context, e *environment) error {
	nodes := e.cluster.ListNodes()
	zone := nodes[0].Zone
	nodes = slices.DeleteFunc(nodes, func(node devcluster.Node) bool { return node.Zone != zone })
	return e.restartNodes(ctx, nodes, e.cluster.KillNode, cmp.Or(e.downtime, time.Minute))
}

// restartEachNode stops each node as soon as `cutline node safe-to-stop` would permit that.
func restartEachNode(ctx context.Context, e *environment) error {
	for _, node := range e.cluster.ListNodes() {
		if err := e.waitUntilSafeToStop(ctx, node.Name); err != nil {
			return err
		}
		if err := e.restartNodes(ctx, []devcluster.Node{node}, e.cluster.StopNode, e.downtime); err != nil {
			return err
		}
	}
	return nil
}

func (e *environment) waitUntilSafeToStop(ctx context.Context, name string) error {
	for {
		if response, _ := e.client.CheckStop(ctx, name); response.GetSafe() {
			return nil
		}
		if !sleepUntil(ctx, time.Now().Add(stopCheckInterval)) {
			return fmt.Errorf("wait until node %s is safe to stop: %w", name, ctx.Err())
		}
	}
}

func applyToNodes(nodes []devcluster.Node, action func(name string) error) error {
	var actions errgroup.Group
	for _, node := range nodes {
		actions.Go(func() error { return action(node.Name) })
	}
	return actions.Wait()
}

// restartNodes returns once all replicas of nodes serve again.
func (e *environment) restartNodes(
	ctx context.Context, nodes []devcluster.Node, stopNode func(name string) error, downtime time.Duration,
) error {
	replicaCounts := make([]float64, len(nodes))
	for index, node := range nodes {
		var err error
		if replicaCounts[index], err = node.ReadMetric(ctx, "cutline_replicas"); err != nil {
			return err
		}
	}
	err := applyToNodes(nodes, stopNode)
	sleepUntil(ctx, time.Now().Add(downtime))
	if err := errors.Join(err, applyToNodes(nodes, e.cluster.RestartNode)); err != nil {
		return err
	}
	for index, node := range nodes {
		if err := waitUntilServing(ctx, node, replicaCounts[index]); err != nil {
			return err
		}
	}
	return nil
}

func waitUntilServing(ctx context.Context, node devcluster.Node, replicaCount float64) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for sleepUntil(ctx, time.Now().Add(metricsPollInterval)) {
		// The request fails until the node listens.
		if servingCount, _ := node.ReadMetric(ctx, "cutline_serving_replicas"); servingCount >= replicaCount {
			return nil
		}
	}
	return fmt.Errorf("wait until the %.0f replicas of node %s serve: %w", replicaCount, node.Name, ctx.Err())
}

// newOutageScenario starts runOutage at outageSecond, on -nodes nodes.
func newOutageScenario(runOutage outage) scenario {
	return func(ctx context.Context, e *environment) (string, error) {
		e.useRegionNodeCount()
		spec, err := e.startWorkload(ctx, e.workloadPath)
		if err != nil {
			return "", err
		}
		var tasks errgroup.Group
		var servingAt time.Duration
		options := bench.Options{Workload: spec, SkipLoad: true, HasTimeline: true, OnStart: func(start time.Time) {
			start = start.Add(e.warmup)
			tasks.Go(func() error {
				e.printNodeStates(ctx, start)
				return nil
			})
			tasks.Go(func() error {
				sleepUntil(ctx, start.Add(outageSecond*time.Second))
				err := runOutage(ctx, e)
				servingAt = time.Since(start)
				return err
			})
		}}
		report, err := e.runGenerator(ctx, options)
		if err := errors.Join(err, tasks.Wait()); err != nil {
			return "", err
		}
		if servingAt >= e.duration {
			return "", fmt.Errorf("-duration is %v, but the outage ended only after %v", e.duration, servingAt)
		}
		return summarizeOutage(report, servingAt), nil
	}
}

// measurePeak is measureSaturation on the cluster of the outage scenarios.
func measurePeak(ctx context.Context, e *environment) (string, error) {
	e.useRegionNodeCount()
	return measureSaturation(ctx, e)
}

// printNodeStates prints one line for each second of the measured time, which begins at start.
func (e *environment) printNodeStates(ctx context.Context, start time.Time) {
	lastCPUSeconds := map[string]float64{}
	getCores := func(name string, cpuSeconds float64) float64 {
		cores := max(cpuSeconds-lastCPUSeconds[name], 0)
		lastCPUSeconds[name] = cpuSeconds
		return cores
	}
	fmt.Println("For each second: the cores of the generator, and cores/leaders/serving replicas/under-replicated groups of each node.")
	for second := 0; second < int(e.duration.Seconds()); second++ {
		readAt := start.Add(time.Duration(second) * time.Second)
		if !sleepUntil(ctx, readAt) {
			return
		}
		readContext, cancel := context.WithDeadline(ctx, readAt.Add(time.Second))
		line := fmt.Sprintf("Second %d: %.1f", second, getCores("", bench.GetCPUSeconds()))
		for _, node := range e.cluster.ListNodes() {
			// A node that does not answer shows with zeros.
			metrics, _ := node.ReadMetrics(readContext)
			leaderCount, _ := devcluster.ParseField(metrics, "cutline_leaders")
			servingCount, _ := devcluster.ParseField(metrics, "cutline_serving_replicas")
			underReplicatedCount, _ := devcluster.ParseField(metrics, "cutline_under_replicated_groups")
			cpuSeconds, _ := devcluster.ParseField(metrics, "process_cpu_seconds_total")
			line += fmt.Sprintf(" %.1f/%.0f/%.0f/%.0f", getCores(node.Name, cpuSeconds), leaderCount, servingCount, underReplicatedCount)
		}
		cancel()
		fmt.Println(line)
	}
}

// summarizeOutage describes a run whose replicas have all served again since servingAt.
func summarizeOutage(report *bench.Report, servingAt time.Duration) string {
	timeline := report.Timeline
	var baselineGoodput float64
	for _, second := range timeline[:outageSecond] {
		baselineGoodput += float64(second.Goodput) / outageSecond
	}
	// recoverySecond is the first from which every second has the full goodput.
	recoverySecond := outageSecond
	var lateErrorCount, postOutageErrorCount int64
	var errorSecondCount int
	var worstP99 bench.Milliseconds
	for index := outageSecond; index < len(timeline); index++ {
		second := timeline[index]
		worstP99 = max(worstP99, second.P99)
		if second.ErrorCount > 0 {
			errorSecondCount++
		}
		if time.Duration(index)*time.Second >= servingAt {
			postOutageErrorCount += second.ErrorCount
		}
		if index > outageSecond {
			lateErrorCount += second.ErrorCount
		}
		if float64(second.Goodput) < fullGoodputShare*baselineGoodput {
			recoverySecond = index + 1
		}
	}
	recovery := "never"
	if recoverySecond < len(timeline) {
		recovery = strconv.FormatFloat(max(float64(recoverySecond)-servingAt.Seconds(), 0), 'f', 1, 64)
	}
	baselineP99, _ := findRecovery(timeline, outageSecond)
	return fmt.Sprintf("outage_s=%.1f recovery_s=%s failed_requests=%d failed_after_first_second=%d failed_after_outage=%d "+
		"seconds_with_errors=%d p99_before_ms=%.1f p99_ms=%.1f p99_worst_second_ms=%.1f",
		servingAt.Seconds()-outageSecond, recovery, report.ErrorCount, lateErrorCount, postOutageErrorCount, errorSecondCount,
		baselineP99, max(report.WriteP99, report.ReadP99), worstP99)
}
