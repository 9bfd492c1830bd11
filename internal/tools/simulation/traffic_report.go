package simulation

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
)

// Window is an interval of virtual time, and what happened to the leaders of all groups in it.
type Window struct {
	StartAt, EndAt time.Duration
	// ElectionCount counts the leaders that won a campaign. TermCount is the rise of the terms of the
	// committed entries, so it includes transfers of leadership, and omits a leader that has committed nothing.
	ElectionCount, TermCount int
}

// RunWindow runs the cluster for duration.
func (c *Cluster) RunWindow(duration time.Duration) Window {
	window := Window{StartAt: c.Scheduler.GetTime(), EndAt: c.Scheduler.GetTime() + duration}
	groups := c.ListGroups()
	for _, group := range groups {
		window.TermCount -= int(c.GetTerm(group))
	}
	// A replica takes its count with it when it stops, so the counts are polled.
	knownCounts := make(map[*multiraft.Group]uint64)
	c.countNewElections(knownCounts)
	for c.Scheduler.GetTime() < window.EndAt {
		c.Scheduler.RunFor(min(pollInterval, window.EndAt-c.Scheduler.GetTime()))
		window.ElectionCount += c.countNewElections(knownCounts)
	}
	for _, group := range groups {
		window.TermCount += int(c.GetTerm(group))
	}
	return window
}

// countNewElections updates knownCounts, and returns the sum of their increases.
func (c *Cluster) countNewElections(knownCounts map[*multiraft.Group]uint64) (electionCount int) {
	for _, group := range c.ListGroups() {
		for _, member := range c.Nodes {
			if replica := member.GetGroup(group); replica != nil {
				electionCount += int(replica.GetWonElectionCount() - knownCounts[replica])
				knownCounts[replica] = replica.GetWonElectionCount()
			}
		}
	}
	return electionCount
}

// InfiniteLatency is the latency of a request that failed. Otherwise refusals would improve the percentiles.
const InfiniteLatency time.Duration = math.MaxInt64

// Percentiles summarizes latencies. All are 0 if there are none.
type Percentiles struct{ P50, P99, Max time.Duration }

func computePercentiles(latencies []time.Duration) Percentiles {
	if len(latencies) == 0 {
		return Percentiles{}
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) time.Duration { return latencies[(len(latencies)*percent+99)/100-1] }
	return Percentiles{P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}

func formatLatency(latency time.Duration) string {
	if latency == InfiniteLatency {
		return "failed"
	}
	return latency.Round(100 * time.Microsecond).String()
}

func (p Percentiles) String() string {
	return fmt.Sprintf("p50 %s, p99 %s", formatLatency(p.P50), formatLatency(p.P99))
}

// TrafficReport describes the requests that were sent in a Window.
type TrafficReport struct {
	Window
	// RefusedCount requests had no effect, and UnknownCount have an unknown outcome.
	SentCount, RefusedCount, UnknownCount int
	// Goodput is the rate per second of successful results that arrived in the Window, whenever they were sent.
	Goodput                 float64
	Writes, Reads, Refusals Percentiles
	// LongestWriteOutage is the longest time from the sending of a put until it, or a later put to the
	// same cell, succeeded. An outage that does not end counts until the last put has its result.
	LongestWriteOutage time.Duration
}

// GetErrorFraction returns the fraction of the sent requests that failed.
func (r TrafficReport) GetErrorFraction() float64 {
	return float64(r.RefusedCount+r.UnknownCount) / float64(r.SentCount)
}

func (r TrafficReport) String() string {
	return fmt.Sprintf("goodput %.0f/s; %d sent, %d refused (%v), %d unknown; writes %v; reads %v; "+
		"write outage %s; %d elections, %d terms",
		r.Goodput, r.SentCount, r.RefusedCount, r.Refusals, r.UnknownCount, r.Writes, r.Reads,
		formatLatency(r.LongestWriteOutage), r.ElectionCount, r.TermCount)
}

// SummarizeWindow must follow Stop, because the slowest requests would otherwise be missing.
func (t *Traffic) SummarizeWindow(window Window) TrafficReport {
	if !t.isStopped {
		t.cluster.Failf("SummarizeWindow was called before Stop")
	}
	report := TrafficReport{Window: window, LongestWriteOutage: t.findLongestWriteOutage(window)}
	var writes, reads, refusals []time.Duration
	successCount := 0
	for _, request := range t.requests {
		if request.failure == nil && window.containsTime(request.finishedAt) {
			successCount++
		}
		if !window.containsTime(request.sentAt) {
			continue
		}
		latency := request.finishedAt - request.sentAt
		if request.isRefused() {
			refusals = append(refusals, latency)
		} else if request.failure != nil {
			report.UnknownCount++
		}
		if request.failure != nil {
			latency = InfiniteLatency
		}
		if request.isWrite {
			writes = append(writes, latency)
		} else {
			reads = append(reads, latency)
		}
	}
	report.SentCount = len(writes) + len(reads)
	report.RefusedCount = len(refusals)
	report.Goodput = float64(successCount) / (window.EndAt - window.StartAt).Seconds()
	report.Writes = computePercentiles(writes)
	report.Reads = computePercentiles(reads)
	report.Refusals = computePercentiles(refusals)
	return report
}

func (w Window) containsTime(instant time.Duration) bool {
	return w.StartAt <= instant && instant < w.EndAt
}

func (t *Traffic) findLongestWriteOutage(window Window) (longest time.Duration) {
	var lastResultAt time.Duration
	for _, request := range t.requests {
		if request.isWrite {
			lastResultAt = max(lastResultAt, request.finishedAt)
		}
	}
	// nextSuccessAt holds the first success among the puts to each cell from the current one on.
	nextSuccessAt := make(map[directory.GroupID]time.Duration)
	for _, request := range slices.Backward(t.requests) {
		if !request.isWrite {
			continue
		}
		endAt, isKnown := nextSuccessAt[request.key.cell]
		if !isKnown {
			endAt = lastResultAt
		}
		if request.failure == nil {
			endAt = min(endAt, request.finishedAt)
		}
		nextSuccessAt[request.key.cell] = endAt
		if window.containsTime(request.sentAt) {
			longest = max(longest, endAt-request.sentAt)
		}
	}
	return longest
}
