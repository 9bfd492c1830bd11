package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// SlowCause is a value of cutlinev1.NodeStatus.SlowCause.
type SlowCause string

// The causes of a slow node or link.
const (
	CauseCPU               SlowCause = "cpu"
	CauseDisk              SlowCause = "disk"
	CauseLinkDelay         SlowCause = "link_delay"
	CausePacketLoss        SlowCause = "packet_loss"
	CauseFailedConnections SlowCause = "failed_connections"
	// CauseUnknown is that of a slow node of release 0.5, which reports no Speed.
	CauseUnknown SlowCause = "unknown"
)

// Speed is what a node reports about its latency.
type Speed struct {
	// ReadP99 and WriteP99 are 0 without a recent operation.
	ReadP99  time.Duration `json:"read_p99,omitempty"`
	WriteP99 time.Duration `json:"write_p99,omitempty"`
	// SlowCause is empty unless the node is slow.
	SlowCause SlowCause  `json:"slow_cause,omitempty"`
	SlowLinks []SlowLink `json:"slow_links,omitempty"`
}

// SlowLink is a slow or lossy link to a peer in the region, as one end observes it.
type SlowLink struct {
	Peer      string        `json:"peer"`
	RoundTrip time.Duration `json:"round_trip,omitempty"`
	// LossRatio is 0 unless the link is lossy.
	LossRatio float64 `json:"loss_ratio,omitempty"`
}

// addSpeeds sets the p99 and the cause of each node of o.Status, and its SlowLinks.
func (o *Observation) addSpeeds() {
	hasNormalSpeed := make(map[string]bool)
	for _, node := range o.Status.Nodes {
		report, hasAnswered := o.Reports[node.Name]
		node.ReadP99Us = uint64(report.Speed.ReadP99.Microseconds())
		node.WriteP99Us = uint64(report.Speed.WriteP99.Microseconds())
		node.SlowCause = string(report.Speed.SlowCause)
		if report.HasWarning(KindSlow) {
			node.SlowCause = cmp.Or(node.SlowCause, string(CauseUnknown))
		}
		hasNormalSpeed[node.Name] = hasAnswered && node.SlowCause == ""
	}
	links := make(map[[2]string]*cutlinev1.SlowLink)
	for name, report := range o.Reports {
		for _, reported := range report.Speed.SlowLinks {
			// A node that is slow or silent explains all its links.
			if hasNormalSpeed[name] && hasNormalSpeed[reported.Peer] {
				ends := [2]string{min(name, reported.Peer), max(name, reported.Peer)}
				links[ends] = cmp.Or(links[ends], &cutlinev1.SlowLink{Nodes: ends[:], Cause: string(CauseLinkDelay)})
				mergeLink(links[ends], reported)
			}
		}
	}
	o.Status.SlowLinks = slices.SortedFunc(maps.Values(links), func(left, right *cutlinev1.SlowLink) int {
		return slices.Compare(left.Nodes, right.Nodes)
	})
}

func mergeLink(link *cutlinev1.SlowLink, reported SlowLink) {
	link.RoundTripUs = max(link.RoundTripUs, uint64(reported.RoundTrip.Microseconds()))
	link.LossRatio = max(link.LossRatio, reported.LossRatio)
	if link.LossRatio > 0 {
		link.Cause = string(CausePacketLoss)
	}
}

// describeSlowLinks returns one warning for each cause.
func (o *Observation) describeSlowLinks() (warnings []string) {
	var delayed, lossy []string
	for _, link := range o.Status.SlowLinks {
		name := link.Nodes[0] + " to " + link.Nodes[1]
		if link.Cause == string(CausePacketLoss) {
			lossy = append(lossy, fmt.Sprintf("%s (%.1f%%)", name, 100*link.LossRatio))
		} else {
			delayed = append(delayed, fmt.Sprintf("%s (round trip %.1fms)", name, float64(link.RoundTripUs)/1000))
		}
	}
	if len(lossy) > 0 {
		warnings = append(warnings, "packet loss slows "+FormatNames("link", lossy))
	}
	if len(delayed) > 0 {
		warnings = append(warnings, "link delay slows "+FormatNames("link", delayed))
	}
	return warnings
}

// FormatP99 formats NodeStatus.ReadP99Us or WriteP99Us for people.
func FormatP99(microseconds uint64) string {
	if microseconds == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1fms", max(float64(microseconds)/1000, 0.1))
}
