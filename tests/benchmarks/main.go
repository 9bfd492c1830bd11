// Command benchmarks runs one scenario on a temporary cluster of three nodes, and prints
// one summary line last. README.md describes the scenarios. It runs from the
// root of the repository, and reads the resource usage of the nodes from /proc.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

const defaultLoadFactor = 4

// settings holds the flags.
type settings struct {
	binaryPath, workloadPath    string
	keyCount                    int64
	rate, hotRate               float64
	warmup, duration, retention time.Duration
	cellCount, scannerCount     int
	cpusPerNode, firstCPU       int
	clientCount, valueBytes     int
	regionNodeCount             int
	basePort                    int
	downtime                    time.Duration
	loadFactor                  float64
	filter                      string
	caseDuration                time.Duration
	isProfiling                 bool
}

// scenario starts the cluster of e, and returns the summary line.
type scenario func(ctx context.Context, e *environment) (string, error)

var scenarios = map[string]scenario{
	"kill":       newFaultScenario(killNode),
	"pause":      newFaultScenario(pauseNode),
	"graceful":   newFaultScenario(restartGracefully),
	"hot-key":    measureHotKey,
	"overload":   measureOverload,
	"scan":       measureScans,
	"background": measureBackgroundWork,
	"restart":    measureRestart,
	"idle":       measureIdleLatency,
	"split":      measureSplits,
	"grow":       measureGrowth,
	"balance":    measureBalancerMoves,
	"replace":    measureReplacement,
	"move":       measureRegionMove,
	"saturation": measureSaturation,
	"scaling":    measureScaling,

	"peak":            measurePeak,
	"stall":           newOutageScenario(pauseAllNodes),
	"cold-start":      newOutageScenario(restartAllNodes),
	"rolling-restart": newOutageScenario(restartEachNode),
	"zone-loss":       newOutageScenario(restartZone),
	"long-outage":     measureLongOutage,

	"mirror":      measureMirror,
	"recover":     measureRecovery,
	"incremental": measureIncrementalBackup,
	"voters":      newVoterScenario(3),
	"five-voters": newVoterScenario(5),

	"access":       measureAccess,
	"operations":   measureOperations,
	"proxy":        measureProxy,
	"txn":          measureTransactions,
	"txn-regions":  measureCrossRegionTransactions,
	"large-values": measureLargeValues,
	"put-overload": measurePutOverload,
	"hot-cell":     measureHotCell,
	"stalled-cell": measureStalledCell,
	"bulk":         measureBulk,
	"load":         measureLoad,
	"local-reads":  measureLocalReads,
	"cut-gets":     measureSnapshotGets,
	"cut-scaling":  measureCutScaling,
	"old-cuts":     measureOldCuts,
	"feed":         measureFeed,
	"watch":        measureWatches,
	"replay":       measureReplay,
	"etcd-replay":  measureEtcdReplay,
	"watch-burst":  measureWatchBurst,
	"cuts":         measureCuts,
	"cut-readers":  measureCutReaders,
	"renewals":     measureRenewals,
	"mass-expiry":  measureMassExpiry,
	"expiry-delay": measureExpiryDelay,
	"churn":        measureChurn,
}

func parseFlags() (s settings) {
	flag.StringVar(&s.binaryPath, "binary", "bin/cutline", "the cutline executable")
	flag.StringVar(&s.workloadPath, "workload", "workloads/control-plane.json", "the workload file")
	flag.Int64Var(&s.keyCount, "keys", 200_000, "keys to load")
	flag.Float64Var(&s.rate, "rate", 5000, "requests/s of the workload")
	flag.Float64Var(&s.hotRate, "hot-rate", 350_000, "requests/s for the hot key")
	flag.DurationVar(&s.warmup, "warmup", 5*time.Second, "traffic before the measured time")
	flag.DurationVar(&s.duration, "duration", 20*time.Second, "the measured time")
	flag.DurationVar(&s.retention, "retention", 2*time.Minute, "how long each cut stays readable")
	flag.IntVar(&s.cellCount, "cells", 0, "the number of cells; 0 selects 2 per node")
	flag.IntVar(&s.scannerCount, "scanners", 3, "concurrent scans")
	flag.IntVar(&s.cpusPerNode, "cpus-per-node", 0, "pin each node to this many CPUs, and this process to the remaining ones")
	s.firstCPU = devcluster.FindFirstCPU()
	flag.IntVar(&s.basePort, "base-port", 0, "the first of three consecutive ports for each node; 0 selects free ports")
	flag.IntVar(&s.regionNodeCount, "nodes", 6, "the nodes of the scenarios that do not always have three")
	flag.DurationVar(&s.downtime, "downtime", 0, "how long the nodes are down; 0 selects 3s for stall, 10s for cold-start, 1m for zone-loss and 5m for long-outage")
	flag.IntVar(&s.clientCount, "clients", 64, "clients of large-values, put-overload and (per node) cut-readers")
	flag.IntVar(&s.valueBytes, "value-bytes", 160, "the size of each value of bulk, put-overload and watch-burst")
	flag.Float64Var(&s.loadFactor, "load-factor", 0, "the load as a multiple of the capacity; 0 selects 2 for overload, and otherwise 4")
	flag.StringVar(&s.filter, "filter", "",
		"a regular expression that selects jobs of background, phases of proxy, feeds of replay, or lines of operations by their SHAPE/MODE/OPERATION")
	flag.DurationVar(&s.caseDuration, "case-duration", 200*time.Millisecond, "the time for each line of operations")
	flag.BoolVar(&s.isProfiling, "profiling", false, "serve /debug/pprof/ on the metrics port of each node")
	flag.Parse()
	return s
}

func main() {
	e := &environment{settings: parseFlags()}
	runScenario, isKnown := scenarios[flag.Arg(0)]
	if !isKnown || flag.NArg() != 1 {
		fmt.Fprintf(os.Stderr, "The arguments are %q; expected one of %q.\n", flag.Args(), slices.Sorted(maps.Keys(scenarios)))
		os.Exit(2)
	}
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	summary, err := runScenario(ctx, e)
	err = errors.Join(err, e.stopCluster(err != nil))
	stopSignals()
	if summary != "" {
		fmt.Printf("%s: %s\n", flag.Arg(0), summary)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}
