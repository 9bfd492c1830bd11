//go:build linux

// Command region runs the main job on one region of emulated machines, injects faults from outside the nodes, and prints
// a table last. It starts only commands of the binaries under test, so it can measure an earlier release.
// It needs root. README.md describes the scenarios and the columns.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/muralto/cutline/internal/tools/devcluster"
	"github.com/muralto/cutline/internal/tools/testbed"
)

// calibrationDuration is the measured time of the run that finds the saturated rate.
const calibrationDuration = 4 * time.Second

func main() {
	s, err := parseSettings(os.Args[1:], os.Stderr)
	if errors.Is(err, flag.ErrHelp) {
		return
	}
	exitOnError(err, 2)
	layout, err := divideCPUs(devcluster.FindFirstCPU(), runtime.NumCPU(), s.nodeCount, s.cpusPerNode)
	exitOnError(err, 2)
	exitOnError(testbed.CheckRequirements(), 1)
	exitOnError(testbed.Isolate(), 1)
	exitOnError(layout.pinForwarders(), 1)
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err = runBenchmark(ctx, s, layout, os.Stdout)
	stopSignals()
	exitOnError(err, 1)
}

func exitOnError(err error, exitCode int) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(exitCode)
	}
}

// runBenchmark runs each scenario on each binary in turn. It prints the table of the finished runs even if a later one fails.
func runBenchmark(ctx context.Context, s settings, layout cpuLayout, output io.Writer) error {
	if s.rate == 0 && s.hasOpenLoop() {
		calibration := run{settings: s, layout: layout, name: "calibration", binaryPath: s.binaryPaths[0], scenario: saturation, output: output}
		calibration.duration = min(s.duration, calibrationDuration)
		saturated, err := calibration.measureScenario(ctx)
		if err != nil {
			return fmt.Errorf("find the saturated rate: %w", err)
		}
		s.rate = s.loadShare * saturated.getGoodput()
	}
	results := table{roundTrip: s.roundTrip}
	defer func() { fmt.Fprintf(output, "\n%s; %s\n%s", s.describeRuns(), layout, results.formatRows()) }()
	for round := range s.roundCount {
		for _, selected := range s.scenarios {
			for binaryIndex, binaryPath := range s.binaryPaths {
				label := getBinaryLabel(binaryIndex)
				name := fmt.Sprintf("%s.%s.%d", selected.label, label, round+1)
				current := run{settings: s, layout: layout, name: name, binaryPath: binaryPath, scenario: selected, output: output}
				measured, err := current.measureScenario(ctx)
				if err != nil {
					return fmt.Errorf("run %s: %w", name, err)
				}
				results.addMeasurement(selected.label+" "+label, measured)
			}
		}
	}
	return nil
}
