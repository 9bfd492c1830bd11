package monitor

import "github.com/muralto/cutline/internal/flow"

// collectFlowControl exports the state of the node's flow control.
func collectFlowControl(metrics sink, running *Running) {
	background := running.Background.GetStatus()
	addGauge(metrics, "background_limit_bytes_per_second",
		"The current limit of scans, bulk writes and replica moves.", background.BytesPerSecond)
	addCounter(metrics, "background_bytes_total", "Size of that work.", uint64(background.TotalBytes))
	addCounter(metrics, "background_throttled_milliseconds_total",
		"Time in which some of that work waited for the limit.", uint64(background.ThrottledTime.Milliseconds()))
	speed := running.GetSpeedStatus()
	addGauge(metrics, "slow_penalty_ratio", "The part of its leaderships and clients that this node has lost as slow.",
		float64(speed.Penalty)/float64(flow.MaxPenalty))
	addCounter(metrics, "slow_demotions_total", "Times that this node was demoted as slow.", speed.DemotionCount)
	addGauge(metrics, "peer_round_trip_seconds", "The round trip to this node that most of its peers observe.",
		speed.RoundTrip.Seconds())
	addGauge(metrics, "loop_delay_seconds", "How long a task waits for the slowest event loop of this node.",
		speed.LoopDelay.Seconds())
	addGauge(metrics, "cpu_shortage_ratio", "The part of the time in which this node could not get a CPU.",
		speed.CPUShortage.Seconds())
}
