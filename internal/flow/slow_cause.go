package flow

import "time"

const (
	// A resource explains the Lateness of a node if its delay exceeds the median of the region by minCauseDelay.
	minCauseDelay = 5 * time.Millisecond
	// minCauseShortage is the same for NodeReport.CPUShortage.
	minCauseShortage = time.Second / 5
)

// SlowCause is the resource that most likely makes a node late. It is for operators, and affects no decision.
type SlowCause string

// These are the values of SlowCause. A node without a penalty has the empty one.
const (
	SlowCPU  SlowCause = "cpu"
	SlowDisk SlowCause = "disk"
	SlowLink SlowCause = "link"
)

// FindSlowCause compares the node's own measurements with those of its region. If they explain nothing, the delay arises
// between the nodes.
func (c Comparison) FindSlowCause() SlowCause {
	_, medianSyncLatency := c.GetMedians()
	syncExcess, loopExcess := c.Own.SyncLatency-medianSyncLatency, c.Own.LoopDelay-c.GetMedianLoopDelay()
	// The WAL of a node without CPU time is slow too, because its writer waits for a CPU before and after each sync.
	switch {
	case c.hasCPUShortage() || loopExcess > max(minCauseDelay, syncExcess/4):
		return SlowCPU
	case syncExcess > minCauseDelay:
		return SlowDisk
	default:
		return SlowLink
	}
}

// hasCPUShortage reports whether the node lacks much more CPU time than most of its region.
func (c Comparison) hasCPUShortage() bool {
	return c.Own.CPUShortage-c.getMedian(func(report NodeReport) time.Duration { return report.CPUShortage }) > minCauseShortage
}
