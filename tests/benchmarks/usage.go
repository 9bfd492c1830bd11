package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

// usage describes the nodes since their last start.
type usage struct {
	// cpuSeconds, writtenBytes and electionCount are sums, and the sizes are those of the largest node.
	cpuSeconds, writtenBytes     float64
	electionCount                int
	residentMiB, peakResidentMiB float64
}

func (e *environment) readUsage(ctx context.Context) (total usage, err error) {
	for _, node := range e.cluster.ListNodes() {
		status, statusErr := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
		electionCount, logErr := node.CountElections()
		residentKiB, residentErr := devcluster.ParseField(status, "VmRSS:")
		peakKiB, peakErr := devcluster.ParseField(status, "VmHWM:")
		cpuSeconds, cpuErr := node.ReadMetric(ctx, "process_cpu_seconds_total")
		counters, countersErr := os.ReadFile(fmt.Sprintf("/proc/%d/io", node.PID))
		writtenBytes, writtenErr := devcluster.ParseField(counters, "write_bytes:")
		if err := errors.Join(countersErr, writtenErr, statusErr, logErr, residentErr, peakErr, cpuErr); err != nil {
			return usage{}, fmt.Errorf("read the resource usage of node %s: %w", node.Name, err)
		}
		total.cpuSeconds += cpuSeconds
		total.writtenBytes += writtenBytes
		total.electionCount += electionCount
		total.residentMiB, total.peakResidentMiB = max(total.residentMiB, residentKiB/1024), max(total.peakResidentMiB, peakKiB/1024)
	}
	return total, nil
}

// measureUsage returns the CPU time and the elections during action, and the sizes after it.
func (e *environment) measureUsage(ctx context.Context, action func() error) (usage, error) {
	initial, err := e.readUsage(ctx)
	if err != nil {
		return usage{}, err
	}
	if err := action(); err != nil {
		return usage{}, err
	}
	final, err := e.readUsage(ctx)
	final.cpuSeconds -= initial.cpuSeconds
	final.writtenBytes -= initial.writtenBytes
	final.electionCount -= initial.electionCount
	return final, err
}
