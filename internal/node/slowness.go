package node

import (
	"fmt"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/network/peer"
)

// GetSpeedStatus returns the last comparison of the node with its region.
func (n *Node) GetSpeedStatus() peer.SpeedStatus { return n.endpoint.GetSpeedStatus() }

func (n *Node) describeSlowness() string {
	const precision = 100 * time.Microsecond
	status := n.GetSpeedStatus()
	if status.Penalty == 0 {
		return ""
	}
	if status.HasFailedChannels {
		const format = "had stalled or refused connections with several live peers, and keeps %d/%d of its leaderships and clients; " +
			"check its firewall and MTU"
		return fmt.Sprintf(format, flow.MaxPenalty-status.Penalty, flow.MaxPenalty)
	}
	state := "is demoted as slow, and hands over its leaderships and clients"
	if status.Penalty < flow.MaxPenalty {
		state = fmt.Sprintf("was slow, and keeps %d/%d of its leaderships and clients",
			flow.MaxPenalty-status.Penalty, flow.MaxPenalty)
	}
	return fmt.Sprintf("%s; the likely cause is %s: round trips take %v (region: %v), and fsyncs %v (region: %v)", state, n.findSlowCause(status),
		status.RoundTrip.Round(precision), status.MedianRoundTrip.Round(precision),
		status.SyncLatency.Round(precision), status.MedianSyncLatency.Round(precision))
}

func (n *Node) describeThrottling() string {
	status := n.Background.GetStatus()
	if !status.IsThrottling {
		return ""
	}
	return fmt.Sprintf("throttles scans, bulk writes and replica moves to %.0f MiB/s, to protect other requests",
		status.BytesPerSecond/(1<<20))
}
