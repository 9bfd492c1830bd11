package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/devcluster"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	nodeCount    = 3
	startTimeout = 2 * time.Minute
	// gcPercent is that of "cutline bench".
	gcPercent = 400
)

// environment is the cluster of a scenario.
type environment struct {
	settings
	directory string
	cluster   *devcluster.Cluster
	client    *client.Client
	// readyAt is when every cell had a leader and was in a cut.
	readyAt time.Time
	// status is that after the start.
	status *cutlinev1.Status
	// failedNode names the node that the scenario has stopped, if any.
	failedNode string
	// removedNodes names the nodes that it has decommissioned.
	removedNodes []string
	// configureCluster, if set, changes the cluster of the scenario, which then has up to maxNodeCount nodes.
	configureCluster func(*devcluster.Config)
	maxNodeCount     int
	usesTLS          bool
}

// useRegionNodeCount gives the cluster the nodes of -nodes.
func (e *environment) useRegionNodeCount() {
	e.maxNodeCount = e.regionNodeCount
	e.configureCluster = func(config *devcluster.Config) { config.NodesPerRegion = e.regionNodeCount }
}

// readWorkload returns the workload at path for one region, with the sizes of the flags.
func (e *environment) readWorkload(path string) (*workload.Workload, error) {
	spec, err := workload.Load(path)
	if err != nil {
		return nil, err
	}
	spec.RegionCount, spec.KeyCount, spec.Warmup, spec.Duration = 1, e.keyCount, e.warmup, e.duration
	spec.ScaleRate(e.rate)
	return spec, spec.Validate()
}

// startWorkload starts a cluster with the cells of the workload at path, divided further
// at splitKeys, and loads the keys.
func (e *environment) startWorkload(ctx context.Context, path string, splitKeys ...[]byte) (*workload.Workload, error) {
	spec, err := e.readWorkload(path)
	if err != nil {
		return nil, err
	}
	if err := e.startCluster(ctx, provision.Plan{Workload: spec, SplitKeys: splitKeys}); err != nil {
		return nil, err
	}
	_, err = e.runGenerator(ctx, bench.Options{Workload: spec, LoadOnly: true})
	return spec, err
}

func (e *environment) startCluster(ctx context.Context, plan provision.Plan) (err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if e.directory, err = os.MkdirTemp("", "cutline."); err != nil {
		return err
	}
	plan.CellCount, plan.Retention, plan.Progress = e.cellCount, e.retention, os.Stderr
	config := devcluster.Config{Binary: e.binaryPath, Directory: e.directory, NodesPerRegion: nodeCount, CPUsPerNode: e.cpusPerNode, FirstCPU: e.firstCPU, Plan: plan}
	config.UsesTLS = e.usesTLS
	config.BasePort = e.basePort
	if e.isProfiling {
		config.ServerArguments = []string{"--profiling"}
	}
	if e.configureCluster != nil {
		e.configureCluster(&config)
	}
	if e.cluster, err = devcluster.Start(ctx, config); err != nil {
		return err
	}
	e.readyAt = time.Now()
	if e.client, err = client.New(client.Config{Endpoints: e.cluster.ListEndpoints(), TLS: e.cluster.GetAdminFiles()}); err != nil {
		return err
	}
	if err := e.waitForPreferredLeaders(ctx); err != nil {
		return err
	}
	debug.SetGCPercent(gcPercent)
	return e.pinGenerator(ctx)
}

// waitForPreferredLeaders sets status.
func (e *environment) waitForPreferredLeaders(ctx context.Context) (err error) {
	e.status, err = devcluster.WaitForPreferredLeaders(ctx, e.client)
	return err
}

// pinGenerator moves this process to the CPUs after those of the nodes.
func (e *environment) pinGenerator(ctx context.Context) error {
	if e.cpusPerNode == 0 {
		return nil
	}
	cpuCount := runtime.NumCPU() - max(nodeCount, e.maxNodeCount)*e.cpusPerNode
	if cpuCount < 1 {
		return fmt.Errorf("-cpus-per-node %d leaves none of the %d CPUs for the generator", e.cpusPerNode, runtime.NumCPU())
	}
	return e.pinToLastCPUs(ctx, cpuCount)
}

// pinToLastCPUs moves this process to the last cpuCount of its CPUs.
func (e *environment) pinToLastCPUs(ctx context.Context, cpuCount int) error {
	cpus := fmt.Sprintf("%d-%d", e.firstCPU+runtime.NumCPU()-cpuCount, e.firstCPU+runtime.NumCPU()-1)
	if output, err := exec.CommandContext(ctx, "taskset", "-a", "-c", "-p", cpus, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("pin the generator to CPUs %s: %w: %s", cpus, err, output)
	}
	runtime.GOMAXPROCS(cpuCount)
	return nil
}

// stopCluster fails if a node has exited by itself. After any failure, the logs remain.
func (e *environment) stopCluster(hasFailed bool) (err error) {
	if e.client != nil {
		err = e.client.Close()
	}
	if e.cluster == nil {
		return errors.Join(err, os.RemoveAll(e.directory))
	}
	for _, node := range e.cluster.ListNodes() {
		shouldRun := node.Name != e.failedNode && !slices.Contains(e.removedNodes, node.Name)
		if shouldRun && !e.cluster.IsRunning(node.Name) {
			err = errors.Join(err, fmt.Errorf("node %s has exited", node.Name))
		}
	}
	if err = errors.Join(err, e.cluster.Stop()); err == nil && !hasFailed {
		return os.RemoveAll(e.directory)
	}
	for _, node := range e.cluster.ListNodes() {
		err = errors.Join(err, os.RemoveAll(node.DataDirectory))
	}
	fmt.Fprintf(os.Stderr, "The logs of the nodes remain in %s.\n", e.directory)
	return err
}

// runGenerator fails if an answer was wrong.
func (e *environment) runGenerator(ctx context.Context, options bench.Options) (*bench.Report, error) {
	store, err := bench.NewCutlineStore(e.status, 1)
	if err != nil {
		return nil, err
	}
	// Only this setting moves clients to the nodes that a scenario adds.
	store.ClientConfig.FollowRedirects = e.maxNodeCount > len(e.status.Nodes)
	options.ProcessCount, options.UsesKernelTimer, options.Progress = 1, true, os.Stderr
	result, err := bench.Run(ctx, store, options)
	if err != nil {
		return nil, err
	}
	report := result.BuildReport()
	fmt.Print(report.FormatText())
	if options.HasTimeline {
		fmt.Println("Goodput, p99 and errors of each second:", report.Timeline)
	}
	if report.WrongAnswerCount > 0 {
		return nil, fmt.Errorf("%d answers were wrong", report.WrongAnswerCount)
	}
	return report, nil
}

// sleepUntil returns false if ctx has ended.
func sleepUntil(ctx context.Context, instant time.Time) bool {
	select {
	case <-time.After(time.Until(instant)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
