//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/internal/platform/jsonfile"
	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/devcluster"
	"github.com/muralto/cutline/internal/tools/workload"
)

// writeWorkload copies the workload at sourcePath to outputPath, without the scans whose period exceeds duration.
// Each of those would start once in a short run, and so have a multiple of its share of the work.
func writeWorkload(sourcePath, outputPath string, duration time.Duration) error {
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	var fields map[string]any
	if err := json.Unmarshal(content, &fields); err != nil {
		return err
	}
	if scans, hasScans := fields["scans"].([]any); hasScans {
		fields["scans"] = slices.DeleteFunc(scans, func(scan any) bool {
			scanFields, _ := scan.(map[string]any)
			periodSeconds, _ := scanFields["period_s"].(float64)
			return periodSeconds > duration.Seconds()
		})
	}
	return jsonfile.Write(outputPath, fields)
}

// listTrafficArguments returns the flags of a generator whose warm-up begins at startAt.
func (r *run) listTrafficArguments(startAt time.Time) ([]string, error) {
	spec, err := workload.Load(r.workloadPath)
	if err != nil {
		return nil, err
	}
	arguments := []string{
		"--skip-load", "--timeline", "--start-at", startAt.Format(time.RFC3339Nano),
		"--warmup", (r.warmup + r.faultLead).String(), "--duration", r.duration.String(),
		"--clients", strconv.Itoa(r.connectionsPerCore * r.getCoreCount() * spec.ClientsPerConnection),
	}
	if r.scenario.isClosedLoop {
		return append(arguments, "--in-flight", strconv.Itoa(r.inFlightPerCore*r.getCoreCount())), nil
	}
	return append(arguments, "--rate", strconv.FormatFloat(r.rate, 'f', 0, 64)), nil
}

// startGenerators starts `cutline bench` with arguments on each host after those of the nodes, and returns the process IDs.
// Each process has a goroutine in processes, which fails if the process finds a wrong answer.
func (r *run) startGenerators(ctx context.Context, processes *errgroup.Group, arguments ...string) (processIDs []int, err error) {
	for index, host := range r.region.network.ListHosts()[r.nodeCount:] {
		commandLine := slices.Concat(host.GetCommandPrefix(), []string{
			"taskset", "-c", r.layout.generators.String(), r.binaryPath, "bench", "--workload", r.workloadPath, "--regions", "1",
			"--keys", strconv.Itoa(r.keysPerCore * r.getCoreCount()), "--result-file", r.getGeneratorPath(index, "json"),
			"--process-count", strconv.Itoa(generatorCount), "--process-index", strconv.Itoa(index),
		}, r.region.cluster.ListClientArguments(), arguments)
		logFile, err := os.Create(r.getGeneratorPath(index, "log"))
		if err != nil {
			return nil, err
		}
		command := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
		command.Stdout, command.Stderr = logFile, logFile
		command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", max(2, int(r.layout.generatorCores+0.5))))
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		started := make(chan error)
		processes.Go(func() error { return runProcess(command, logFile, started) })
		if err := <-started; err != nil {
			return nil, err
		}
		processIDs = append(processIDs, command.Process.Pid)
	}
	return processIDs, nil
}

// runProcess sends the result of starting command to started, and then waits for it.
func runProcess(command *exec.Cmd, logFile *os.File, started chan<- error) error {
	// Pdeathsig refers to the thread that starts the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := command.Start()
	_ = logFile.Close() // Only the process writes to the file.
	started <- err
	if err != nil {
		return nil
	}
	if err := command.Wait(); err != nil {
		return fmt.Errorf("a generator has failed (%w); %s ends with:\n%s", err, logFile.Name(), devcluster.ReadLogTail(logFile.Name()))
	}
	return nil
}

func (r *run) getGeneratorPath(generatorIndex int, extension string) string {
	return filepath.Join(r.directory, fmt.Sprintf("generator%d.%s", generatorIndex, extension))
}

// mergeResults fails if an answer was wrong.
func (r *run) mergeResults() (*bench.Result, error) {
	results := make([]*bench.Result, generatorCount)
	for index := range results {
		var err error
		if results[index], err = bench.ReadResult(r.getGeneratorPath(index, "json")); err != nil {
			return nil, err
		}
	}
	merged, err := bench.MergeResults(results)
	if err == nil && merged.WrongAnswerCount > 0 {
		err = fmt.Errorf("%d answers were wrong: %q", merged.WrongAnswerCount, merged.WrongAnswerExamples)
	}
	return merged, err
}
