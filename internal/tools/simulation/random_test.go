package simulation

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/muralto/cutline/internal/tools/checker"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 40, "number of seeds of TestRandomFaults")
	isLogged  = flag.Bool("log", false, "print the node logs and faults of TestRandomFaults")
)

func TestRandomFaults(t *testing.T) {
	var log io.Writer
	if *isLogged {
		log = os.Stdout
	}
	var mutex sync.Mutex
	totals, totalsDuringFaults := map[string]int{}, map[string]int{}
	t.Cleanup(func() {
		for _, name := range slices.Sorted(maps.Keys(totals)) {
			t.Logf("%-20s %d", name, totals[name])
		}
		// A single run may lack a rare request until its faults have ended. On average, each must have one.
		if runCount := totals["runs"]; runCount >= 10 {
			// This step ends early after a split or a move of its cell.
			if stepCount := totals["forwarded_reads_after_removal"]; stepCount < runCount/2 {
				t.Errorf("forwardReadsPastRemovedVoter has completed in %d of %d runs", stepCount, runCount)
			}
			if faultCount := totals["faults_beside_history_gap"]; faultCount < runCount {
				t.Errorf("%d faults of %d runs have hit a cluster in which a replica lacked older history", faultCount, runCount)
			}
			minimumCounts := checker.AddRowsMinimumCounts(checker.AddFeedMinimumCounts(checker.NewMinimumCounts(1), 1), 1)
			minimumCounts["bounded_read/ok"] = 1
			for name := range checker.AddTransferMinimumCounts(minimumCounts, 1) {
				t.Logf("%-20s %d during faults", name, totalsDuringFaults[name])
				if totalsDuringFaults[name] < runCount {
					t.Errorf("the count of %s during the faults of %d runs is %d", name, runCount, totalsDuringFaults[name])
				}
			}
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			defer func() {
				if cause := recover(); cause != nil {
					t.Fatalf("seed %d panicked: %v\n%s", seed, cause, debug.Stack())
				}
			}()
			result := RunRandom(t, seed, log)
			mutex.Lock()
			defer mutex.Unlock()
			totals["runs"]++
			for name, count := range result.CountsDuringFaults {
				totalsDuringFaults[name] += count
			}
			totals["constant_sum"] += result.Report.Promises[checker.PromiseConstantSum].CheckCount
			totals["operations"] += result.OperationCount
			for _, name := range []string{"expiry/ok", "lock/ok", "fenced_put/ok", "fenced_put/condition_failed"} {
				totals[name] += result.Report.RequestCounts[name]
			}
			for name, count := range result.FaultCounts {
				totals[name] += count
			}
		})
	}
}

func TestSeedReplaysRun(t *testing.T) {
	t.Parallel()
	first, second, other := RunRandom(t, 7, nil), RunRandom(t, 7, nil), RunRandom(t, 8, nil)
	if first.TraceHash != second.TraceHash || first.TraceHash == other.TraceHash {
		t.Fatalf("trace hashes are %x and %x for seed 7, and %x for seed 8", first.TraceHash, second.TraceHash, other.TraceHash)
	}
}

// One core has a single loop with both roles, and eight have several consensus loops and loops for peers.
func TestOneAndEightCoresUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/8); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomVariant(t, seed, nil, func(config *Config) {
				config.CoreCounts = []int{1, 8}
				config.NodesPerRegion = max(config.NodesPerRegion, 4)
			})
		})
	}
}
