//go:build linux

package main

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/muralto/cutline/internal/tools/bench"
)

const (
	slowReadThreshold = 50 * time.Millisecond
	// reactionTime is how long a region may take to react to a lasting fault.
	reactionTime = 2 * time.Second
)

// measurement is the outcome of one run.
type measurement struct {
	result *bench.Result
	report *bench.Report
	costs  costs
	// faultLead is how long the fault has preceded the measured time.
	faultLead time.Duration
	// exposedTime is the part of the measured time in which an arriving read has met the fault.
	exposedTime time.Duration
}

func (m measurement) getGoodput() float64 { return m.report.ReadsPerSecond + m.report.WritesPerSecond }

// getSlowReadPercentage divides the reads above slowReadThreshold by the reads that have arrived in exposedTime.
//
// A generator does not record when a slow read arrived. With stalls, the result is therefore an upper bound:
// it also counts the slow reads that arrived between the stalls.
func (m measurement) getSlowReadPercentage() float64 {
	exposedCount := float64(m.report.InRegionReads.Count) * m.exposedTime.Seconds() / m.report.Settings.DurationSeconds
	return 100 * float64(m.result.Reads.InRegion.CountAbove(slowReadThreshold)) / max(exposedCount, 1)
}

// getSettledP99 covers the reads and writes that have arrived at least reactionTime after the start of the fault.
func (m measurement) getSettledP99() bench.Milliseconds {
	skippedSeconds := int(math.Ceil(max(0, reactionTime-m.faultLead).Seconds()))
	return m.result.Timeline[min(skippedSeconds, len(m.result.Timeline)):].GetP99()
}

// divideByRequests takes an amount of costs, whose period differs a little from the measured time.
func (m measurement) divideByRequests(amount float64) float64 {
	requestRate := float64(m.report.RequestCount) / m.report.Settings.DurationSeconds
	return amount / max(requestRate*m.costs.elapsed.Seconds(), 1)
}

// formatDetails returns the generators' report, and the p99 and the errors of each second.
func (m measurement) formatDetails() string {
	var latencies, errorCounts []string
	for _, second := range m.report.Timeline {
		latencies = append(latencies, formatNumber(convertLatency(second.P99)))
		errorCounts = append(errorCounts, fmt.Sprint(second.ErrorCount))
	}
	return fmt.Sprintf("%sp99 of each second, ms: %s\nErrors of each second: %s\n\n",
		m.report.FormatText(), strings.Join(latencies, " "), strings.Join(errorCounts, " "))
}

// convertLatency returns positive infinity for the latency of a failed request.
func convertLatency(latency bench.Milliseconds) float64 {
	if latency == bench.InfiniteMilliseconds {
		return math.Inf(1)
	}
	return float64(latency)
}
