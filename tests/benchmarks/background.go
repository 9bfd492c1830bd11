package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/devcluster"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	// importKeyDivisor is the number of the workload's keys for each row of the imported file.
	importKeyDivisor = 8
	// idleDelay precedes each job on the idle cluster. A node keeps its limit for up to 2 s after the last request.
	idleDelay = 3 * time.Second
)

var backupDirectory = flag.String("backup-directory", "",
	"where the scenario background writes its backups; the default is on the disk of the nodes")

// backgroundJob is one command without a rate limit.
type backgroundJob struct {
	name string
	run  func(ctx context.Context) error
	// isRepeatable is set if the job may run again and again beside the workload.
	isRepeatable bool
}

// measureBackgroundWork times each job on an idle cluster, and compares the workload without and with it.
func measureBackgroundWork(ctx context.Context, e *environment) (string, error) {
	filter, err := regexp.Compile(e.filter)
	if err != nil {
		return "", fmt.Errorf("-filter: %w", err)
	}
	e.maxNodeCount = nodeCount + 2
	e.configureCluster = func(config *devcluster.Config) {
		config.ServerArguments = append(config.ServerArguments, "--move-bandwidth", "4GiB")
	}
	spec, err := e.startWorkload(ctx, e.workloadPath)
	if err != nil {
		return "", err
	}
	spec.Scans = nil
	jobs, err := e.prepareBackgroundJobs()
	if err != nil {
		return "", err
	}
	var lines []string
	for _, job := range jobs {
		if !filter.MatchString(job.name) {
			continue
		}
		line, err := e.measureJob(ctx, spec, job)
		if err != nil {
			return strings.Join(lines, "; "), fmt.Errorf("%s: %w", job.name, err)
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "; "), nil
}

func (e *environment) prepareBackgroundJobs() ([]backgroundJob, error) {
	rowsPath := filepath.Join(e.directory, "rows")
	backupPath := filepath.Join(cmp.Or(*backupDirectory, e.directory), filepath.Base(e.directory)+".backup")
	rowSettings := e.settings
	rowSettings.keyCount /= importKeyDivisor
	generator := bulkRun{environment: &environment{settings: rowSettings}}
	if err := generator.generateRows(rowsPath, "json"); err != nil {
		return nil, err
	}
	runCommand := func(ctx context.Context, arguments ...string) error {
		return e.newCommand(ctx, io.Discard, arguments...).Run()
	}
	replaced := e.cluster.ListNodes()[0]
	return []backgroundJob{
		{name: "scan", isRepeatable: true, run: func(ctx context.Context) error {
			return runCommand(ctx, "scan", "", "--output", "json")
		}},
		{name: "backup", isRepeatable: true, run: func(ctx context.Context) error {
			return errors.Join(runCommand(ctx, "backup", backupPath), os.RemoveAll(backupPath))
		}},
		{name: "import", isRepeatable: true, run: func(ctx context.Context) error {
			return runCommand(ctx, "import", rowsPath)
		}},
		{name: "copy", run: func(ctx context.Context) (err error) {
			name := replaced.Name
			e.removedNodes = append(e.removedNodes, name)
			replaced, err = e.cluster.AddNode("", replaced.Zone)
			if err != nil {
				return err
			}
			return errors.Join(e.waitForNode(ctx, replaced.Name), runCommand(ctx, "node", "decommission", name))
		}},
	}, nil
}

func (e *environment) waitForNode(ctx context.Context, name string) error {
	return e.waitForStatus(ctx, func(status *cutlinev1.Status) error {
		for _, node := range status.Nodes {
			if node.Name == name && node.Live {
				return nil
			}
		}
		return fmt.Errorf("node %s has not joined", name)
	})
}

func (e *environment) measureJob(ctx context.Context, spec *workload.Workload, job backgroundJob) (string, error) {
	sleepUntil(ctx, time.Now().Add(idleDelay))
	startTime := time.Now()
	if err := job.run(ctx); err != nil {
		return "", err
	}
	idleDuration := time.Since(startTime)
	if err := e.waitForPreferredLeaders(ctx); err != nil {
		return "", err
	}
	without, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true})
	if err != nil {
		return "", err
	}
	var running errgroup.Group
	var isFinished atomic.Bool
	runCount := 0
	repeatJob := func() (err error) {
		for err == nil && (runCount == 0 || job.isRepeatable && !isFinished.Load()) {
			err = job.run(ctx)
			runCount++
		}
		return err
	}
	with, err := e.runGenerator(ctx, bench.Options{Workload: spec, SkipLoad: true, OnStart: func(start time.Time) {
		startTime = start.Add(e.warmup)
		running.Go(func() error {
			sleepUntil(ctx, startTime)
			return repeatJob()
		})
	}})
	isFinished.Store(true)
	if err := errors.Join(err, running.Wait()); err != nil {
		return "", err
	}
	loadedSeconds := time.Since(startTime).Seconds() / float64(runCount)
	return fmt.Sprintf("%s idle_s=%.2f loaded_s=%.2f write_p99_ms=%s read_p99_ms=%s send_p99_ms=%s errors=%d",
		job.name, idleDuration.Seconds(), loadedSeconds, formatRatio(with.WriteP99, without.WriteP99),
		formatRatio(with.ReadP99, without.ReadP99), formatRatio(with.SendDelay.P99, without.SendDelay.P99),
		with.ErrorCount), nil
}

func formatRatio(with, without bench.Milliseconds) string {
	return fmt.Sprintf("%.1f/%.1f=%.2f", with, without, with/without)
}
