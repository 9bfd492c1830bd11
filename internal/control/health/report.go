// Package health derives the warnings of a status from what the nodes report. It does no I/O.
//
// A condition that one node detects by itself is a NodeWarning, and needs only a row in the table
// of package node. A condition that compares nodes or groups needs a function in warningChecks.
package health

import (
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// MaxClockOffset is the largest difference between two clocks that causes no warning.
const MaxClockOffset = 500 * time.Millisecond

// Report is what a node adds to a status about its own health.
type Report struct {
	Warnings []NodeWarning `json:"warnings,omitempty"`
	// ClusterTime is 0 unless it is valid.
	ClusterTime int64 `json:"cluster_time,omitempty"`
	// LatestCut is nil unless the node has a root replica and a valid cluster time.
	LatestCut *CutSummary `json:"latest_cut,omitempty"`
	// DownVoters names the nodes that vote in a group with this node, and that it does not reach.
	DownVoters []string `json:"down_voters,omitempty"`
	Speed      Speed    `json:"speed,omitzero"`
	// Release is cutlinev1.Release, SupportedLevel the level of that release, and EnabledLevel the level in the directory
	// of the node. cutlinev1.MinPeerRelease omits all three.
	Release        string                 `json:"release,omitempty"`
	SupportedLevel directory.FeatureLevel `json:"supported_level,omitempty"`
	EnabledLevel   directory.FeatureLevel `json:"enabled_level,omitempty"`
}

// Kind classifies a NodeWarning. It is the value of the label "kind" of the metric cutline_node_warning.
type Kind string

// The kinds of a NodeWarning.
const (
	KindRefusingPuts      Kind = "refusing_puts"
	KindLowDisk           Kind = "low_disk"
	KindClockOffset       Kind = "clock_offset"
	KindSlow              Kind = "slow"
	KindPacketLoss        Kind = "packet_loss"
	KindMirrorLag         Kind = "mirror_lag"
	KindThrottling        Kind = "throttling"
	KindUnconfirmedCopy   Kind = "unconfirmed_copy"
	KindDamagedFiles      Kind = "damaged_files"
	KindFailingFlushes    Kind = "failing_flushes"
	KindIncompleteHistory Kind = "incomplete_history"
	KindLostHistory       Kind = "lost_history"
	KindTxnInDoubt        Kind = "transactions_in_doubt"
	KindUnconfirmedRoot   Kind = "unconfirmed_root"
)

// NodeWarning is a condition of one node that needs an operator.
type NodeWarning struct {
	Kind Kind `json:"kind"`
	// Message completes a sentence that starts with "node NAME".
	Message string `json:"message"`
}

// CutSummary describes the latest cut of a root replica.
type CutSummary struct {
	Number uint64 `json:"number"`
	// Age is the time since the seal of the cut, and Lag the time from its watermark to its seal.
	Age               time.Duration `json:"age"`
	Lag               time.Duration `json:"lag"`
	LaggingRangeCount int           `json:"lagging_range_count,omitempty"`
}

// HasWarning reports whether r has a warning of kind.
func (r Report) HasWarning(kind Kind) bool {
	for _, warning := range r.Warnings {
		if warning.Kind == kind {
			return true
		}
	}
	return false
}

// DescribeOffset returns, for example, "1.5s ahead of" or "1.5s behind".
func DescribeOffset(offset time.Duration) string {
	if offset < 0 {
		return formatDuration(offset.Abs()) + " behind"
	}
	return formatDuration(offset) + " ahead of"
}

func formatDuration(duration time.Duration) string {
	return duration.Round(100 * time.Millisecond).String()
}
