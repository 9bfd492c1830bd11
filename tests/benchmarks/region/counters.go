//go:build linux

package main

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/internal/tools/testbed"
)

const metricsTimeout = 30 * time.Second

// counters are the totals of a region at one instant.
type counters struct {
	sampledAt time.Time
	traffic   testbed.Traffic
	// nodes has one element for each node.
	nodes []nodeCounters
}

type nodeCounters struct {
	electionCount  int
	forwardedCount float64
	writtenBytes   int64
}

// costs are the differences between two counters.
type costs struct {
	elapsed        time.Duration
	traffic        testbed.Traffic
	electionCount  int
	forwardedCount float64
}

// readCounters waits for nodes that are stopped. A killed node has no forwardedCount.
func (r *region) readCounters(ctx context.Context) (counters, error) {
	ctx, cancel := context.WithTimeout(ctx, metricsTimeout)
	defer cancel()
	sample := counters{sampledAt: time.Now(), traffic: r.network.GetTraffic(), nodes: make([]nodeCounters, len(r.nodes))}
	var reads errgroup.Group
	for nodeIndex, node := range r.nodes {
		reads.Go(func() (err error) {
			sampled := &sample.nodes[nodeIndex]
			if sampled.electionCount, err = node.CountElections(); err == nil {
				sampled.writtenBytes, err = r.disks[nodeIndex].ReadWrittenBytes()
			}
			if err == nil && !r.isKilled[nodeIndex] {
				sampled.forwardedCount, err = node.ReadMetric(ctx, "cutline_forwarded_operations_total")
			}
			if err != nil {
				return fmt.Errorf("read the counters of node %s: %w", node.Name, err)
			}
			return nil
		})
	}
	err := reads.Wait()
	return sample, err
}

func computeCosts(initial, final counters) costs {
	difference := costs{elapsed: final.sampledAt.Sub(initial.sampledAt), traffic: testbed.Traffic{
		PacketCount:     final.traffic.PacketCount - initial.traffic.PacketCount,
		ByteCount:       final.traffic.ByteCount - initial.traffic.ByteCount,
		LatePacketCount: final.traffic.LatePacketCount - initial.traffic.LatePacketCount,
	}}
	for nodeIndex, node := range final.nodes {
		difference.electionCount += node.electionCount - initial.nodes[nodeIndex].electionCount
		// The final count of a killed node is 0.
		difference.forwardedCount += max(0, node.forwardedCount-initial.nodes[nodeIndex].forwardedCount)
	}
	return difference
}

// computeDiskRates returns the bytes/s that each node has written between initial and final.
func computeDiskRates(initial, final counters) (rates []float64) {
	for nodeIndex, node := range final.nodes {
		rates = append(rates, float64(node.writtenBytes-initial.nodes[nodeIndex].writtenBytes)/final.sampledAt.Sub(initial.sampledAt).Seconds())
	}
	return rates
}
