package node

import (
	"time"

	"github.com/muralto/cutline/internal/root/state"
)

const (
	// A disk is under pressure if it is low, or would reach the reserve within pressureLeadTime.
	// From an hour, the default window takes 90 s to shrink to its minimum.
	pressureLeadTime      = 2 * time.Minute
	pressureCheckInterval = state.ShrinkInterval / 2
)

// reportDiskPressure asks the root to shorten the default window, and to release the history that awaits an archive,
// while the disk is under pressure, if the operator has permitted that.
func (n *Node) reportDiskPressure() {
	usage := n.usage.Load()
	cluster := n.GetDirectory()
	if !n.config.Budgets.MayShrinkRetention || usage == nil || cluster.Retention <= state.MinShrunkWindow && len(cluster.Archives) == 0 {
		return
	}
	if usage.IsDiskLow || usage.SecondsUntilFull < pressureLeadTime.Seconds() {
		n.Root.ShrinkDefaultWindow(n.config.Identity.Name, pressureCheckInterval, func(err error) {
			n.config.Logger.Warn("asked the root to shorten the default retention window", "disk_free_bytes", usage.DiskFreeBytes,
				"window", n.Replicas.GetRetention().Summary.DefaultWindow, "error", err)
		})
	}
}
