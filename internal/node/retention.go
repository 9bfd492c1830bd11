package node

import (
	"time"

	"github.com/muralto/cutline/internal/root/state"
)

const (
	// A disk is under pressure below pressureReserveFactor times its reserve, or if it would
	// reach the reserve within pressureLeadTime. From an hour, the default window takes 90 s
	// to shrink to its minimum.
	pressureReserveFactor = 2
	pressureLeadTime      = 2 * time.Minute
	pressureCheckInterval = state.ShrinkInterval / 2
)

// reportDiskPressure asks the root to shorten the default window while the disk is under pressure.
func (n *Node) reportDiskPressure() {
	usage := n.usage.Load()
	if usage == nil || n.GetDirectory().Retention <= state.MinShrunkWindow {
		return
	}
	if usage.DiskFreeBytes < pressureReserveFactor*n.config.Budgets.DiskReserveBytes || usage.SecondsUntilFull < pressureLeadTime.Seconds() {
		n.Root.ShrinkDefaultWindow(n.config.Identity.Name, pressureCheckInterval, func(err error) {
			n.config.Logger.Warn("asked the root to shorten the default retention window", "disk_free_bytes", usage.DiskFreeBytes,
				"window", n.Replicas.GetRetention().Summary.DefaultWindow, "error", err)
		})
	}
}
