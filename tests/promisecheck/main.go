// Command promisecheck starts a Cutline cluster, records what clients observe while it injects
// faults, and checks that history against the documented promises. See README.md.
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	exitPassed    = 0
	exitViolation = 1
	exitError     = 2

	defaultRetention = time.Hour
)

// Settings holds the command-line flags.
type Settings struct {
	binary, faults, flushSize, historyFile string
	duration, replaceAfter, retention      time.Duration
	seed                                   uint64
	basePort, benchRate, fastRate          int
	keepDirectory, useTLS, useMirrors      bool
	skipMutations, useProxy, usesRecovery  bool
	usesRestore, usesArchive               bool
	nodesPerRegion, replicaCount           int
	processorCounts                        string
	// regionSizes replaces nodesPerRegion for the first regions.
	regionSizes    []int
	spareNodeCount int
}

func (s *Settings) getRegionSize(regionIndex int) int {
	if regionIndex < len(s.regionSizes) {
		return max(s.nodesPerRegion, s.regionSizes[regionIndex])
	}
	return s.nodesPerRegion
}

// countNodes includes the spare nodes.
func (s *Settings) countNodes() int {
	nodeCount := s.spareNodeCount
	for regionIndex := range regionNames {
		nodeCount += s.getRegionSize(regionIndex)
	}
	return nodeCount
}

func parseFlags() *Settings {
	defaultFaults := slices.DeleteFunc(
		slices.Sorted(maps.Keys(faultsByName)),
		func(name string) bool {
			return name == rollbackFault || slices.Contains(recoveryFaults, name) || slices.Contains(poolFaults, name)
		},
	)
	settings := &Settings{}
	flag.StringVar(&settings.binary, "binary", "", "path of the cutline binary")
	flag.DurationVar(&settings.duration, "duration", 120*time.Second, "time during which faults start")
	flag.Uint64Var(&settings.seed, "seed", 1, "seed of the faults and the workload")
	flag.StringVar(&settings.faults, "faults", strings.Join(defaultFaults, ","),
		"comma-separated fault names; "+rollbackFault+" must cause a violation")
	flag.IntVar(&settings.basePort, "base-port", 26000, "first of 1,000 loopback ports, of which a run takes 100, or three for each node")
	flag.IntVar(&settings.benchRate, "bench-rate", 0, "requests per second of the background cutline bench; 0 disables it")
	flag.StringVar(&settings.flushSize, "flush-size", "1MiB", "--flush-size of the servers")
	flag.DurationVar(&settings.replaceAfter, "replace-after", 5*time.Minute, "--replace-after of the servers")
	flag.DurationVar(&settings.retention, "retention", defaultRetention,
		"retention window; below the default, history is collected during the run")
	flag.BoolVar(&settings.keepDirectory, "keep", false,
		"keep the temporary directory, which otherwise remains only after a failure")
	flag.StringVar(&settings.historyFile, "history", "", "check this saved history.gob instead of running a cluster")
	flag.IntVar(&settings.nodesPerRegion, "nodes", 4, "nodes in each region")
	flag.Func("region-size", "nodes in the next region, if more than -nodes; may be repeated", func(text string) error {
		size, err := strconv.Atoi(text)
		settings.regionSizes = append(settings.regionSizes, size)
		return err
	})
	flag.IntVar(&settings.spareNodeCount, "spare-nodes", 0, "nodes that the fault resize-region adds to the first region and removes")
	flag.IntVar(&pinnedRate, "pinned-rate", 200, "operations per second of the client that uses only one node, for each node")
	flag.IntVar(&settings.replicaCount, "replicas", 3, "replicas of each cell, and zones of each region: 3 or 5")
	flag.StringVar(&settings.processorCounts, "procs", "2",
		"comma-separated GOMAXPROCS values; each start of a node takes a random one")
	flag.BoolVar(&settings.useTLS, "tls", false, "use mutual TLS")
	flag.BoolVar(&settings.useMirrors, "mirrors", false, "mirror three of the shards, and read from the mirrors")
	flag.BoolVar(&settings.skipMutations, "skip-mutations", false, "do not test the checks after a pass")
	flag.IntVar(&settings.fastRate, "fast-rate", 5000, "operations per second of the fast client of each region")
	flag.Int64Var(&largeValuePeriod, "large-period", 0,
		"one value in this many has 20 to 900 KiB; 0 disables large values")
	flag.IntVar(&workersPerNode, "workers", 2, "workers for each node")
	flag.BoolVar(&settings.useProxy, "proxy", false,
		"relay all connections through "+proxyHost+", and disturb single connections throughout")
	flag.BoolVar(&settings.usesRecovery, "recover", false,
		"mirror all keys and omit the continuous feeds, as the faults "+strings.Join(recoveryFaults, ", ")+" need")
	flag.IntVar(&maxPrintedViolations, "max-printed", 12, "maximum number of printed violations of each check")
	flag.BoolVar(&settings.usesRestore, "restore", false, "back up during the faults, and restore into a new cluster")
	flag.BoolVar(&settings.usesArchive, "archive", false, "archive each region, and read the archives during and after the faults")
	flag.IntVar(&roundTripMilliseconds, "round-trip-ms", 70, "shortest round trip between regions")
	flag.Parse()
	return settings
}

func main() {
	exitCode, verdict := runCommand(parseFlags())
	fmt.Println(verdict)
	os.Exit(exitCode)
}

func runCommand(settings *Settings) (exitCode int, verdict string) {
	if settings.historyFile != "" {
		history, err := loadHistory(settings.historyFile)
		if err != nil {
			return exitError, fmt.Sprintf("ERROR: load -history: %v", err)
		}
		return checkHistory(history, settings.skipMutations)
	}
	if _, err := os.Stat(settings.binary); err != nil {
		return exitError, fmt.Sprintf("ERROR: -binary %q: %v", settings.binary, err)
	}
	if settings.usesRestore && (settings.useTLS || settings.usesRecovery) {
		return exitError, "ERROR: -restore excludes -tls and -recover"
	}
	for name := range strings.SplitSeq(settings.faults, ",") {
		if faultsByName[name] == nil {
			return exitError, fmt.Sprintf("ERROR: -faults has the unknown name %q", name)
		}
	}
	directory, err := os.MkdirTemp("", "promise-check-")
	if err != nil {
		return exitError, fmt.Sprintf("ERROR: %v", err)
	}
	history, err := recordHistory(settings, directory)
	if err != nil {
		return exitError, fmt.Sprintf("ERROR: %v; logs are in %s", err, directory)
	}
	exitCode, verdict = checkHistory(history, settings.skipMutations)
	verdict += fmt.Sprintf("; seed %d", settings.seed)
	if exitCode == exitPassed && !settings.keepDirectory {
		requireSuccess(os.RemoveAll(directory))
		return exitCode, verdict
	}
	requireSuccess(saveHistory(filepath.Join(directory, "history.gob"), history))
	return exitCode, verdict + "; logs and history.gob are in " + directory
}

// checkHistory runs all checks, and then tests them on mutations of a valid history.
func checkHistory(history *History, skipMutations bool) (exitCode int, verdict string) {
	history.Violations = append(history.Violations, history.checkKeysInDoubt()...)
	history.Violations = append(history.Violations, history.checkLostCuts()...)
	history.excludeLostCuts()
	history.excludeLostIntervals()
	checker := createChecker(history)
	printCounts(checker)
	printRangeCounts(history)
	for space := range keySpaceCount {
		printCallCounts(space, &history.Spaces[space])
	}
	printOutages(history)
	violations := history.Violations
	// Without Cuts the final state was unreadable, which is already a violation.
	if len(history.Cuts) > 0 {
		for _, name := range slices.Sorted(maps.Keys(checksByName)) {
			if !history.UsesRecovery || !slices.Contains([]string{"feeds", "causality", "key-history"}, name) {
				violations = append(violations, checker.runCheck(name)...)
			}
		}
	}
	summary := fmt.Sprintf("%d operations, %d cuts, %d scans, %d faults", len(history.Operations), len(history.Cuts),
		len(history.Snapshots), len(history.Episodes))
	if len(violations) > 0 {
		return exitViolation, fmt.Sprintf("FAIL: violations %v in %s", printViolations(violations), summary)
	}
	if len(history.Cuts) == 0 {
		return exitError, "ERROR: all change feeds fell behind -retention; lower the load"
	}
	if checker.isInconclusive {
		return exitError, "ERROR: a check is inconclusive on " + summary
	}
	if skipMutations || history.UsesRecovery { // The mutations assume that no interval is lost.
		return exitPassed, "PASS: no violation in " + summary
	}
	detectedCount, err := testMutations(history)
	if err != nil {
		return exitError, fmt.Sprintf("ERROR: no violation in %s, but %v", summary, err)
	}
	return exitPassed, fmt.Sprintf("PASS: no violation in %s; %d mutations applied and detected", summary, detectedCount)
}
