package monitor

// collectPeerTraffic exports what this node sends to the others.
func collectPeerTraffic(metrics sink, running *Running) {
	traffic := running.GetPeerTraffic()
	addCounter(metrics, "peer_sent_frames_total", "Frames written to the connections to other nodes.", traffic.FrameCount)
	addCounter(metrics, "peer_sent_bytes_total", "Size of those frames.", traffic.ByteCount)
	addCounter(metrics, "forwarded_operations_total", "Attempts of operations that this node has passed to another node.",
		running.Gateway.GetStatistics().ForwardedCount.Load())
	readCount, fallbackCount := running.Gateway.CountBoundedReads()
	addCounter(metrics, "bounded_reads_total",
		"Gets and pages of lists that clients have sent to this node with a bound.", readCount)
	addCounter(metrics, "bounded_read_fallbacks_total",
		"Bounded reads that no replica in this region could answer without a quorum.", fallbackCount)
}
