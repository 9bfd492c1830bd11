package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"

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
		log, logErr := os.ReadFile(node.LogFile)
		residentKiB, residentErr := parseField(status, "VmRSS:")
		peakKiB, peakErr := parseField(status, "VmHWM:")
		cpuSeconds, cpuErr := readMetric(ctx, node, "process_cpu_seconds_total")
		counters, countersErr := os.ReadFile(fmt.Sprintf("/proc/%d/io", node.PID))
		writtenBytes, writtenErr := parseField(counters, "write_bytes:")
		if err := errors.Join(countersErr, writtenErr, statusErr, logErr, residentErr, peakErr, cpuErr); err != nil {
			return usage{}, fmt.Errorf("read the resource usage of node %s: %w", node.Name, err)
		}
		total.cpuSeconds += cpuSeconds
		total.writtenBytes += writtenBytes
		total.electionCount += bytes.Count(log, []byte("became the leader"))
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

func readMetric(ctx context.Context, node devcluster.Node, name string) (float64, error) {
	metrics, err := readMetrics(ctx, node)
	if err != nil {
		return 0, err
	}
	return parseField(metrics, name)
}

func readMetrics(ctx context.Context, node devcluster.Node) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.MetricsURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	return io.ReadAll(response.Body)
}

// parseField returns the number after name, which is the first word of a line of text.
func parseField(text []byte, name string) (float64, error) {
	for line := range bytes.Lines(text) {
		if words := bytes.Fields(line); len(words) > 1 && string(words[0]) == name {
			return strconv.ParseFloat(string(words[1]), 64)
		}
	}
	return 0, fmt.Errorf("field %q is missing", name)
}
