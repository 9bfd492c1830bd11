//go:build linux

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/tools/testbed"
)

// TestMain also lets the test binary act as the command.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "-binaries" {
		main()
		return
	}
	os.Exit(m.Run())
}

// TestBenchmarkMeasuresRealCluster checks only lower bounds of latencies, which a busy machine cannot break.
func TestBenchmarkMeasuresRealCluster(t *testing.T) {
	if err := testbed.CheckRequirements(); err != nil {
		t.Skip(err)
	}
	binaryPath := filepath.Join(t.TempDir(), "cutline")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", binaryPath, "../../../cmd/cutline").CombinedOutput(); err != nil {
		t.Fatalf("build cutline: %v: %s", err, output)
	}
	// A request needs two round trips of at least 0.8 times the median. The slow node leads a third of the cells, so it
	// delays their writes. Reads can avoid it.
	checkMinimums(t, binaryPath, "10ms", "slow-link=100", map[string][]float64{
		"read_rt": {1.6}, "write_rt": {1.6, 20}, "write_ms": {16, 200}, "pkts": {0.1}, "bytes": {100}, "k/s": {0.05},
	})
	// At this round trip, no read can avoid the 50 ms from which it counts as slow.
	checkMinimums(t, binaryPath, "40ms", "none", map[string][]float64{"read_ms": {64, 64}, "slow%": {90}})
}

// checkMinimums runs one scenario. minimumsByHeading bounds the first figures of each column.
func checkMinimums(t *testing.T, binaryPath, roundTrip, scenario string, minimumsByHeading map[string][]float64) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), os.Args[0], "-binaries", binaryPath, "-workload", mainWorkloadPath, "-log-directory", t.TempDir(),
		"-nodes", "3", "-keys-per-core", "1000", "-cells-per-core", "2", "-connections-per-core", "1", "-rate", "500",
		"-round-trip", roundTrip, "-warmup", "1s", "-duration", "2s", scenario).CombinedOutput()
	if err != nil {
		t.Fatalf("the benchmark has failed: %v: %s", err, output)
	}
	row := parseRow(t, string(output), scenario+" A")
	for heading, minimums := range minimumsByHeading {
		figures := strings.Split(row[heading], "/")
		for index, minimum := range minimums {
			if actual, err := strconv.ParseFloat(figures[index], 64); err != nil || actual < minimum {
				t.Errorf("%s is %q; expected at least %v, in:\n%s", heading, row[heading], minimums, output)
			}
		}
	}
}
