//go:build linux

package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/muralto/cutline/internal/tools/testbed"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	zoneCount = 3
	// generatorCount is the number of generator processes. Each has a host of its own.
	generatorCount = 3
	// Binaries are labelled A to Z.
	maxBinaryCount = 26
)

// settings holds the command line.
type settings struct {
	scenarios                   []scenario
	binaryPaths                 []string
	workloadPath, logDirectory  string
	serverArguments             []string
	nodeCount, cpusPerNode      int
	keysPerCore, cellsPerCore   int
	connectionsPerCore          int
	inFlightPerCore             int
	mtu, roundCount             int
	rate, loadShare             float64
	roundTrip                   time.Duration
	warmup, faultLead, duration time.Duration
}

// parseSettings writes the help text to output if arguments ask for it or have an unknown flag.
func parseSettings(arguments []string, output io.Writer) (s settings, err error) {
	flags := flag.NewFlagSet("region", flag.ContinueOnError)
	flags.SetOutput(output)
	flags.Usage = func() {
		fmt.Fprintf(output, "Usage, as root: region [FLAG...] SCENARIO[=VALUE]...\n\nScenarios:\n%s\nFlags:\n", describeScenarios())
		flags.PrintDefaults()
	}
	binaries := flags.String("binaries", "bin/cutline", "comma-separated cutline executables, which alternate; each is both the server and the generator")
	serverFlags := flags.String("server-flags", "", "further flags of each server, separated by spaces")
	flags.StringVar(&s.workloadPath, "workload", "workloads/control-plane.json", "the workload file")
	flags.StringVar(&s.logDirectory, "log-directory", "", "keep the logs and results of each run in this directory")
	flags.IntVar(&s.nodeCount, "nodes", 12, "the nodes of the region, a multiple of 3")
	flags.IntVar(&s.cpusPerNode, "cpus-per-node", 1, "the CPUs of each node")
	flags.IntVar(&s.keysPerCore, "keys-per-core", 60_000, "keys for each CPU of the nodes")
	flags.IntVar(&s.cellsPerCore, "cells-per-core", 16, "cells for each CPU of the nodes")
	flags.IntVar(&s.connectionsPerCore, "connections-per-core", 7, "client connections for each CPU of the nodes")
	flags.IntVar(&s.inFlightPerCore, "in-flight-per-core", 8000, "outstanding requests of a closed loop for each CPU of the nodes")
	flags.IntVar(&s.mtu, "mtu", 9000, "the size of the largest IP packet, in bytes")
	flags.IntVar(&s.roundCount, "rounds", 1, "how often each scenario runs on each binary")
	flags.Float64Var(&s.rate, "rate", 0, "requests/s; 0 selects -load times the saturated rate of the first binary")
	flags.Float64Var(&s.loadShare, "load", 0.5, "the rate as a share of the saturated one, without -rate")
	flags.DurationVar(&s.roundTrip, "round-trip", 2*time.Millisecond, "the median round trip of every link")
	flags.DurationVar(&s.warmup, "warmup", 4*time.Second, "traffic before the fault")
	flags.DurationVar(&s.faultLead, "fault-lead", 0, "traffic with the fault before the measured time")
	flags.DurationVar(&s.duration, "duration", 15*time.Second, "the measured time, with which the fault ends")
	if err := flags.Parse(arguments); err != nil {
		return s, err
	}
	s.binaryPaths, s.serverArguments = strings.Split(*binaries, ","), strings.Fields(*serverFlags)
	if s.scenarios, err = parseScenarios(flags.Args()); err != nil {
		return s, err
	}
	if err := s.validateNumbers(); err != nil {
		return s, err
	}
	return s, s.resolvePaths()
}

func (s *settings) validateNumbers() error {
	switch {
	case s.nodeCount < zoneCount || s.nodeCount%zoneCount != 0:
		return fmt.Errorf("-nodes is %d; it must be a positive multiple of %d", s.nodeCount, zoneCount)
	case min(s.cpusPerNode, s.keysPerCore, s.cellsPerCore, s.connectionsPerCore, s.inFlightPerCore, s.roundCount) < 1:
		return errors.New("-cpus-per-node, -rounds and the flags that end in -per-core must be at least 1")
	case !(s.rate >= 0 && s.loadShare > 0):
		return fmt.Errorf("-rate is %v and -load is %v; -rate must not be negative, and -load must be above 0", s.rate, s.loadShare)
	case s.warmup < time.Second || s.duration < time.Second || s.faultLead < 0:
		return fmt.Errorf("-warmup is %v, -duration is %v and -fault-lead is %v; they must be at least 1s, 1s and 0s", s.warmup, s.duration, s.faultLead)
	case len(s.binaryPaths) > maxBinaryCount:
		return fmt.Errorf("-binaries has %d paths; the limit is %d", len(s.binaryPaths), maxBinaryCount)
	}
	return s.getNetworkConfig(1).Validate()
}

// resolvePaths makes binaryPaths absolute, and checks them and the workload.
func (s *settings) resolvePaths() (err error) {
	for index, path := range s.binaryPaths {
		if s.binaryPaths[index], err = filepath.Abs(path); err == nil {
			_, err = exec.LookPath(s.binaryPaths[index])
		}
		if err != nil {
			return fmt.Errorf("-binaries: %w", err)
		}
	}
	_, err = workload.Load(s.workloadPath)
	return err
}

func (s *settings) getNetworkConfig(threadCount int) testbed.NetworkConfig {
	return testbed.NetworkConfig{
		HostCount: s.nodeCount + generatorCount, RoundTrip: s.roundTrip, MTU: s.mtu, ThreadCount: threadCount, IncludesCaller: true,
	}
}

func (s *settings) getCoreCount() int { return s.nodeCount * s.cpusPerNode }

func (s *settings) hasOpenLoop() bool {
	return slices.ContainsFunc(s.scenarios, func(selected scenario) bool { return !selected.isClosedLoop })
}

func getBinaryLabel(binaryIndex int) string { return string(rune('A' + binaryIndex)) }

// describeRuns returns the heading of the table.
func (s *settings) describeRuns() string {
	var text strings.Builder
	for index, path := range s.binaryPaths {
		fmt.Fprintf(&text, "%s=%s ", getBinaryLabel(index), filepath.Base(path))
	}
	fmt.Fprintf(&text, "-nodes %d -round-trip %v -rate %.0f -duration %v -fault-lead %v -rounds %d",
		s.nodeCount, s.roundTrip, s.rate, s.duration, s.faultLead, s.roundCount)
	return text.String()
}
