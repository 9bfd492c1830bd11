package node

import (
	"fmt"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

// warningChecks holds the conditions that a node detects by itself. Each row appears in the status, on the
// status page and as a series of the metric cutline_node_warning.
var warningChecks = []struct {
	kind health.Kind
	// describe returns a health.NodeWarning.Message, or "" while the condition is absent. It runs on any
	// goroutine, and must not block.
	describe func(*Node) string
}{
	{health.KindRefusingPuts, (*Node).describeRefusedPuts},
	{health.KindLowDisk, (*Node).describeLowDisk},
	{health.KindClockOffset, (*Node).describeClockOffset},
	{health.KindSlow, (*Node).describeSlowness},
	{health.KindPacketLoss, (*Node).describePacketLoss},
	{health.KindThrottling, (*Node).describeThrottling},
	{health.KindMirrorLag, (*Node).describeMirrorLag},
	{health.KindUnconfirmedCopy, (*Node).describeUnconfirmedCopy},
	{health.KindDamagedFiles, (*Node).describeDamagedFiles},
	{health.KindFailingFlushes, (*Node).describeFailingFlushes},
	{health.KindIncompleteHistory, (*Node).describeIncompleteHistory},
	{health.KindLostHistory, (*Node).describeLostHistory},
	{health.KindTxnInDoubt, (*Node).describeTxnsInDoubt},
	{health.KindUnconfirmedRoot, (*Node).describeUnconfirmedRoot},
}

// ListWarningKinds returns the kinds that the result of BuildHealthReport can have.
func ListWarningKinds() (kinds []health.Kind) {
	for _, check := range warningChecks {
		kinds = append(kinds, check.kind)
	}
	return kinds
}

// BuildHealthReport returns what the node adds to a status. It does not wait for an event loop.
func (n *Node) BuildHealthReport() (report health.Report) {
	report.Release, report.SupportedLevel = cutlinev1.Release, n.getSupportedFeatureLevel()
	report.EnabledLevel = n.GetDirectory().FeatureLevel
	for _, check := range warningChecks {
		if message := check.describe(n); message != "" {
			report.Warnings = append(report.Warnings, health.NodeWarning{Kind: check.kind, Message: message})
		}
	}
	report.Speed = n.buildSpeedReport()
	_, downNodes := n.Host.InspectVoters()
	for _, id := range downNodes {
		if down := n.GetDirectory().GetNode(id); down != nil && !down.Retired {
			report.DownVoters = append(report.DownVoters, down.Name)
		}
	}
	now, isValid := n.clock.GetClusterTime()
	if !isValid {
		return report
	}
	report.ClusterTime = now
	if latest := n.rootService.GetLatestCut(); latest != nil {
		sealTime := time.UnixMicro(latest.SealedAt)
		report.LatestCut = &health.CutSummary{
			Number:            latest.Number,
			Age:               time.UnixMicro(now).Sub(sealTime),
			Lag:               sealTime.Sub(time.UnixMicro(latest.Watermark)),
			LaggingRangeCount: len(apimodel.BuildCutMessage(latest, nil).Lagging),
		}
	}
	return report
}

func (n *Node) describeRefusedPuts() string {
	refusal := n.checkGrowth()
	if refusal == nil {
		return ""
	}
	return "refuses puts and increments in the cells that it leads: " + refusal.Message
}

func (n *Node) describeLowDisk() string {
	usage := n.GetUsage()
	if !usage.IsDiskLow {
		return ""
	}
	return fmt.Sprintf("has low disk space: %d bytes are free, and the reserve is %d",
		usage.DiskFreeBytes, n.config.Budgets.DiskReserveBytes)
}

func (n *Node) describeMirrorLag() string {
	laggingCount := 0
	var highestLag time.Duration
	for _, lag := range n.Replicas.GetMirrorLags() {
		if lag > cut.LagThreshold {
			laggingCount++
			highestLag = max(highestLag, lag)
		}
	}
	if laggingCount == 0 {
		return ""
	}
	return fmt.Sprintf("has %d mirrors that lag by up to %v", laggingCount, highestLag.Round(time.Second))
}

func (n *Node) describeDamagedFiles() string {
	var parts []string
	cellCount := 0
	for _, group := range n.Host.ListGroups() {
		switch {
		case !group.IsAwaitingRepair():
		case group.GetID() == directory.RootGroupID:
			parts = append(parts, "the cut log")
		default:
			cellCount++
		}
	}
	if cellCount > 0 {
		parts = append(parts, fmt.Sprintf("the history of %d cells", cellCount))
	}
	if len(parts) == 0 {
		return ""
	}
	return "has corrupt or unreadable files in " + strings.Join(parts, " and ") + ", and waits for an intact copy from a peer"
}

func (n *Node) describeFailingFlushes() string {
	groupCount := 0
	for _, group := range n.Host.ListGroups() {
		if group.HasFailingCheckpoints() {
			groupCount++
		}
	}
	if groupCount == 0 {
		return ""
	}
	return fmt.Sprintf("cannot flush %d replicas; its log names the error of the disk", groupCount)
}

func (n *Node) describeClockOffset() string {
	offset := n.getClockOffset()
	if offset.Abs() <= health.MaxClockOffset {
		return ""
	}
	message := "has a clock offset: its wall clock is " + health.DescribeOffset(offset) + " cluster time"
	if n.clock.GetUnconfirmedDowntime() != 0 {
		message += "; it refuses writes until the clocks are corrected, or one node is restarted with --accept-time"
	}
	return message
}

// getClockOffset returns the wall clock minus cluster time, or 0 while cluster time is not valid.
func (n *Node) getClockOffset() time.Duration {
	now, isValid := n.clock.GetClusterTime()
	if !isValid {
		return 0
	}
	return time.UnixMicro(n.config.Clock.GetWallTime()).Sub(time.UnixMicro(now))
}
