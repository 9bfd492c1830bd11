package monitor

// collectPeerTraffic exports what this node sends to the others.
func collectPeerTraffic(metrics sink, running *Running) {
	traffic := running.GetPeerTraffic()
	addCounter(metrics, "peer_sent_frames_total", "Frames written to the connections to other nodes.", traffic.FrameCount)
	addCounter(metrics, "peer_sent_bytes_total", "Size of those frames.", traffic.ByteCount)
	addCounter(metrics, "forwarded_operations_total", "Attempts of operations that this node has passed to another node.",
		running.Gateway.GetStatistics().ForwardedCount.Load())
}
