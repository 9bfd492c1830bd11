//go:build linux

package main

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/muralto/cutline/internal/tools/bench"
)

// labelHeading names the figures of the latency columns, in the space above the labels.
const labelHeading = "p50/p99/p99.9"

// table has one row for each scenario and binary, in the order of their first runs.
type table struct {
	roundTrip time.Duration
	labels    []string
	// rounds holds the measurements of each label.
	rounds map[string][]measurement
}

// column has one or more figures, which are separated by slashes.
type column struct {
	heading    string
	getFigures func(m measurement) []float64
	// showsWorstRound selects the maximum of the rounds instead of their median.
	showsWorstRound bool
}

func (t *table) addMeasurement(label string, measured measurement) {
	if t.rounds == nil {
		t.rounds = map[string][]measurement{}
	}
	if t.rounds[label] == nil {
		t.labels = append(t.labels, label)
	}
	t.rounds[label] = append(t.rounds[label], measured)
}

func newColumn(heading string, getFigure func(m measurement) float64) column {
	return column{heading: heading, getFigures: func(m measurement) []float64 { return []float64{getFigure(m)} }}
}

func newWorstRoundColumn(heading string, getFigure func(m measurement) float64) column {
	worst := newColumn(heading, getFigure)
	worst.showsWorstRound = true
	return worst
}

// listLatencies returns the p50, the p99 and the p99.9 as multiples of unit.
func listLatencies(latencies bench.Percentiles, unit time.Duration) []float64 {
	factor := float64(time.Millisecond) / float64(unit)
	return []float64{factor * convertLatency(latencies.P50), factor * convertLatency(latencies.P99), factor * convertLatency(latencies.P999)}
}

func (t *table) listColumns() []column {
	return []column{
		newColumn("k/s", func(m measurement) float64 { return m.getGoodput() / 1000 }),
		{heading: "read_ms", getFigures: func(m measurement) []float64 { return listLatencies(m.report.InRegionReads, time.Millisecond) }},
		{heading: "write_ms", getFigures: func(m measurement) []float64 { return listLatencies(m.report.InRegionWrites, time.Millisecond) }},
		{heading: "read_rt", getFigures: func(m measurement) []float64 { return listLatencies(m.report.InRegionReads, t.roundTrip) }},
		{heading: "write_rt", getFigures: func(m measurement) []float64 { return listLatencies(m.report.InRegionWrites, t.roundTrip) }},
		newColumn("p99>2s", func(m measurement) float64 { return convertLatency(m.getSettledP99()) }),
		newColumn("slow%", measurement.getSlowReadPercentage),
		newWorstRoundColumn("errors", func(m measurement) float64 { return float64(m.report.ErrorCount + m.report.WarmupErrorCount) }),
		newWorstRoundColumn("outage", func(m measurement) float64 { return convertLatency(m.report.MaxWriteOutage) }),
		newColumn("leaders", func(m measurement) float64 { return float64(m.costs.electionCount) }),
		newColumn("pkts", func(m measurement) float64 { return m.divideByRequests(float64(m.costs.traffic.PacketCount)) }),
		newColumn("bytes", func(m measurement) float64 { return m.divideByRequests(float64(m.costs.traffic.ByteCount)) }),
		newColumn("fwd", func(m measurement) float64 { return m.divideByRequests(m.costs.forwardedCount) }),
		newWorstRoundColumn("late%", func(m measurement) float64 {
			return 100 * float64(m.costs.traffic.LatePacketCount) / float64(max(m.costs.traffic.PacketCount, 1))
		}),
	}
}

func (t *table) formatRows() string {
	var text strings.Builder
	writer, columns := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0), t.listColumns()
	fmt.Fprint(writer, labelHeading)
	for _, current := range columns {
		fmt.Fprint(writer, "\t", current.heading)
	}
	for _, label := range t.labels {
		fmt.Fprint(writer, "\n", label)
		for _, current := range columns {
			fmt.Fprint(writer, "\t", current.formatCell(t.rounds[label]))
		}
	}
	_ = writer.Flush() // A strings.Builder does not fail.
	return text.String() + "\n"
}

func (c column) formatCell(rounds []measurement) string {
	var parts []string
	for figureIndex := range c.getFigures(rounds[0]) {
		var figures []float64
		for _, measured := range rounds {
			figures = append(figures, c.getFigures(measured)[figureIndex])
		}
		slices.Sort(figures)
		figure := (figures[(len(figures)-1)/2] + figures[len(figures)/2]) / 2
		if c.showsWorstRound {
			figure = figures[len(figures)-1]
		}
		parts = append(parts, formatNumber(figure))
	}
	return strings.Join(parts, "/")
}

// formatNumber rounds to a whole number from 10, to one decimal from 1, and otherwise to three decimals.
func formatNumber(number float64) string {
	scale := 1000.0
	switch {
	case math.IsInf(number, 1):
		return "inf"
	case number >= 10:
		scale = 1
	case number >= 1:
		scale = 10
	}
	return strconv.FormatFloat(math.Round(number*scale)/scale, 'f', -1, 64)
}
