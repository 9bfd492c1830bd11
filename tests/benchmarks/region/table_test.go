//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/testbed"
)

// parseRow returns the cells of the row of text that starts with label, by their headings.
func parseRow(t *testing.T, text, label string) map[string]string {
	t.Helper()
	var headings []string
	for line := range strings.Lines(text) {
		if rest, isHeading := strings.CutPrefix(line, labelHeading); isHeading {
			headings = strings.Fields(rest)
		} else if rest, isRow := strings.CutPrefix(line, label+" "); isRow && headings != nil {
			cells := map[string]string{}
			for index, cell := range strings.Fields(rest) {
				cells[headings[index]] = cell
			}
			return cells
		}
	}
	t.Fatalf("no row has the label %q in:\n%s", label, text)
	return nil
}

// newTestMeasurement has 10 s with 1,000 reads and 1,000 writes. Of the reads, 20 take 100 ms and errorCount fail.
// The first 2 s of the timeline have only failures, and the third has a request of 15 µs.
func newTestMeasurement(t *testing.T, errorCount int) measurement {
	t.Helper()
	result := new(bench.Result)
	result.Timeline = make(bench.Timeline, 3)
	encoded := fmt.Sprintf(`{"settings": {"duration_s": 10}, "error_counts": {"TIMEOUT": %[1]d}, "warmup_error_count": 1, "max_write_outage_ns": 300000000,
		"reads": {"achieved_count": 1000, "in_region": {"counts": {"1000": %[2]d, "100000": 20}, "infinite_count": %[1]d}},
		"writes": {"achieved_count": 1000, "in_region": {"counts": {"2000": 1000}}}}`, errorCount, 980-errorCount)
	if err := json.Unmarshal([]byte(encoded), result); err != nil {
		t.Fatal(err)
	}
	for secondIndex := range 2 {
		counts := &result.Timeline[secondIndex].LatencyCounts
		counts[len(counts)-1] = 1
	}
	result.Timeline[2].LatencyCounts[15] = 1
	initial := counters{traffic: testbed.Traffic{PacketCount: 100, ByteCount: 100}, nodes: []nodeCounters{{1, 500, 0}, {2, 700, 0}}}
	// The second node has been killed.
	final := counters{
		sampledAt: initial.sampledAt.Add(20 * time.Second),
		traffic:   testbed.Traffic{PacketCount: 1100, ByteCount: 2_000_100, LatePacketCount: 30}, nodes: []nodeCounters{{5, 900, 0}, {3, 0, 0}},
	}
	return measurement{result: result, report: result.BuildReport(), costs: computeCosts(initial, final), exposedTime: 2 * time.Second}
}

func TestTableHasEveryFigure(t *testing.T) {
	results := table{roundTrip: 500 * time.Microsecond}
	results.addMeasurement("stalls A", newTestMeasurement(t, 4))
	expected := map[string]string{
		"k/s": "0.2", "read_ms": "1/100/inf", "write_ms": "2/2/2", "read_rt": "2/200/inf", "write_rt": "4/4/4", "p99>2s": "0.015", "slow%": "12",
		"errors": "5", "outage": "300", "leaders": "5", "pkts": "0.25", "bytes": "500", "fwd": "0.1", "late%": "3",
	}
	if actual := parseRow(t, results.formatRows(), "stalls A"); !maps.Equal(actual, expected) {
		t.Errorf("the row is %v; expected %v", actual, expected)
	}
}

func TestRoundsShowMedianButWorstErrors(t *testing.T) {
	results := table{roundTrip: time.Millisecond}
	for _, errorCount := range []int{80, 0, 10} {
		results.addMeasurement("none A", newTestMeasurement(t, errorCount))
		results.addMeasurement("none B", newTestMeasurement(t, 0))
	}
	first, second := parseRow(t, results.formatRows(), "none A"), parseRow(t, results.formatRows(), "none B")
	if first["slow%"] != "15" || first["errors"] != "81" || second["errors"] != "1" {
		t.Errorf("the rows are %v and %v; expected a slow%% of 15, and 81 and 1 errors", first, second)
	}
}

func TestStalledTimeCoversOnlyMeasuredTime(t *testing.T) {
	// The stalls last from 0.25 to 0.35 s, from 1.75 to 1.95 s, from 3.25 to 3.65 s, and from 4.75 to 4.85 s.
	for _, test := range []struct{ startMilliseconds, endMilliseconds, expectedMilliseconds float64 }{{0, 5000, 800}, {1800, 3300, 200}, {400, 1700, 0}} {
		actual := sumStalledTime(convertMilliseconds(test.startMilliseconds), convertMilliseconds(test.endMilliseconds))
		if actual != convertMilliseconds(test.expectedMilliseconds) {
			t.Errorf("%+v gives %v", test, actual)
		}
	}
}
