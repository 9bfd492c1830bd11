package replica

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/lease"
)

// The log has the times of proposals. A leader that cannot commit goes on proposing for a while, and those entries
// divide the outage into intervals that the cell counts towards its TTLs. The leader therefore measures the time
// between two commits, and starts its next entries with a command that excludes all of it. It does the same for a
// shorter interval in which its majority has restarted.

// stallDetector has the concurrency rules of expiryTiming.
type stallDetector struct {
	// lastApply is zero if the last apply had no cluster time, or the cell no expiries.
	lastApply applySample
	// minSkippedTime is the cell.Cell.GetSkippedTime that excludes the last stall of the current leadership, or 0.
	minSkippedTime int64
}

// applySample describes a replica after the apply of an entry.
type applySample struct {
	elapsed                                time.Duration
	clusterTime, skippedTime, skippedUntil int64
	isLeader                               bool
}

// detectStall follows the apply of each entry.
func (r *replica) detectStall() {
	if !r.cell.HasExpiries() {
		return
	}
	detector := &r.expiry.stalls
	previous := detector.lastApply
	now, isValid := r.config.Clock.GetClusterTime()
	if !isValid {
		detector.lastApply = applySample{}
		return
	}
	current := applySample{
		elapsed: r.config.Clock.GetElapsed(), clusterTime: now, isLeader: r.group.IsLeader(),
		skippedTime: r.cell.GetSkippedTime(), skippedUntil: r.cell.GetSkippedUntil(),
	}
	detector.lastApply = current
	if !current.isLeader || previous.clusterTime == 0 {
		return
	}
	start, interval := previous.clusterTime, current.elapsed-previous.elapsed
	firstEntryTime := r.expiry.timing.firstEntryTime
	isOwnEntry := firstEntryTime != 0 && r.getLastEntryTime() >= firstEntryTime
	// The log shows the gap before the first entry of a leader, but no restart within it. A voter that had returned
	// before the predecessor was lost has caused no outage.
	sinceLeaderLoss := min(interval, current.elapsed-r.group.GetLeaderLossTime())
	if !previous.isLeader && (!isOwnEntry || !r.group.HasQuorumRestartedWithin(sinceLeaderLoss)) {
		// A follower may not have learned of the last commit of its leader, which was no earlier than this entry.
		start = max(start, r.getLastEntryTime())
	}
	// A step of cluster time is no stall.
	length := min(now-start, interval.Microseconds())
	if length > maxEntryInterval || length > cell.TimingTolerance && r.group.HasQuorumRestartedWithin(interval) {
		skippedTime := max(previous.skippedTime, detector.minSkippedTime)
		detector.minSkippedTime = skippedTime + max(now-max(start, previous.skippedUntil), 0)
		r.writes.advanceAt = 0
	}
}

// hasUnexcludedStall reports whether this leader has measured a stall that the cell still counts towards its TTLs.
func (r *replica) hasUnexcludedStall() bool {
	return r.expiry.stalls.minSkippedTime > r.cell.GetSkippedTime()
}

// appendStallExclusion appends the command for a stall that the cell has not yet excluded to the start of an entry.
func (r *replica) appendStallExclusion(entry []byte) []byte {
	if !r.hasUnexcludedStall() {
		return entry
	}
	arguments := lease.Arguments{Action: lease.ActionExcludeStall, Time: r.expiry.stalls.minSkippedTime}
	return cell.AppendCommand(entry, r.newExpiryOperation(cutlinev1.OperationExpire, arguments.Encode()))
}
