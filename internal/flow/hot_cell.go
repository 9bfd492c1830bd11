package flow

import "time"

// The links, the loops and the WAL of a node are first-in, first-out queues, so the writes of all its cells wait behind
// the uncommitted entries of one. A cell is hot if it writes most of the bytes of its leader's node, and has a standing
// queue. While other cells write too, its uncommitted entries must fit a window (journal/scheduler.md):
//
//  1. Its further writes wait at its leader. Admission refuses them once that queue is too long.
//  2. The window has minHotWindowBytes until the time that a commit takes stops falling. That time is the baseline.
//  3. It then gets the size at which the earlier rate of the cell would need that time.
//  4. From there it follows a delay target, like the rates of a Scheduler. A batch passes the stages of a commit in
//     turn, so a low target costs the cell throughput. The target is therefore higher the less the other cells write.
//  5. A low target must not sustain the queue of a load that the cell can serve, and the leader does not see the writes
//     that gateways refuse. The highest target therefore applies until a standing queue has not shrunk for
//     maxDrainTime. It is tried again after each of a series of growing intervals.

const (
	minHotWindowBytes = 16 << 10
	maxHotWindowBytes = 8 << 20
	// A hot cell writes minHotBytes in an adjustmentInterval, and twice as much as all other cells of the node. Its
	// queue holds the writes of minHotDelay. It meets those conditions in minHotIntervalCount intervals in a row.
	minHotBytes         = 256 << 10
	minHotDelay         = 20 * time.Millisecond
	minHotIntervalCount = 3
	// The target is the baseline, or minCommitBaseline, times a tolerance within these bounds.
	minHotTolerance, maxHotTolerance = 1.25, 4.0
	minCommitBaseline                = 2500 * time.Microsecond
	// The limit ends once it has held back no write, or no other cell has written, for hotCellHoldTime.
	hotCellHoldTime = time.Second
	// It also ends while the cell commits nothing, so that the waiting writes get their timeouts.
	maxCommitGap = 500 * time.Millisecond
	// See step 5.
	maxDrainTime                       = 2 * time.Second
	minDrainInterval, maxDrainInterval = 8 * time.Second, 64 * time.Second
)

// CellUsage is the input of HotCellLimit.UpdateLimit.
type CellUsage struct {
	// CellBytes and NodeBytes count the applied writes of the cell, and of all cells of its node.
	CellBytes, NodeBytes int64
	// QueuedBytes is the size of the writes that the replica has accepted and not answered.
	QueuedBytes int
	// CanLimit is false unless the replica leads, within one region.
	CanLimit bool
}

// HotCellLimit bounds the uncommitted entries of one cell. Its zero value has no limit. It is not safe for concurrent use.
type HotCellLimit struct {
	// windowBytes is 0 without a limit.
	windowBytes      int
	hotIntervalCount int
	commits          delaySignal
	// These are in bytes per second. ownRate and otherRate are moving averages, and initialRate precedes startedAt.
	// It is 0 once the baseline is known.
	ownRate, otherRate, initialRate                          float64
	startedAt, adjustedAt, limitedAt, contendedAt, appliedAt time.Duration
	// The highest target applies before drainDeadline, and again drainInterval after it. drainQueuedBytes is the size of
	// the queue when drainDeadline was set.
	drainDeadline, drainInterval time.Duration
	drainQueuedBytes             int
	// usage is the argument of UpdateLimit at adjustedAt.
	usage CellUsage
}

// IsActive reports whether the cell has a limit.
func (l *HotCellLimit) IsActive() bool { return l.windowBytes > 0 }

// GetEntryCount returns the number of uncommitted entries that an active limit permits.
func (l *HotCellLimit) GetEntryCount() int { return min(max(l.windowBytes/minHotWindowBytes, 2), 4) }

// GetEntryBytes returns the size at which an entry ends under an active limit.
func (l *HotCellLimit) GetEntryBytes() int { return l.windowBytes / l.GetEntryCount() }

// RecordWaitingWrites reports that the limit has held back writes.
func (l *HotCellLimit) RecordWaitingWrites() { l.limitedAt = l.adjustedAt }

// RecordCommit adds the time from the proposal of an entry to its apply.
func (l *HotCellLimit) RecordCommit(delay, now time.Duration) {
	if now-delay >= l.startedAt {
		l.commits.addSample(delay)
	}
}

// UpdateLimit is called at least once in adjustmentInterval while the cell has writes.
func (l *HotCellLimit) UpdateLimit(usage CellUsage, now time.Duration) {
	elapsed := now - l.adjustedAt
	if elapsed < adjustmentInterval {
		return
	}
	ownBytes := float64(usage.CellBytes - l.usage.CellBytes)
	otherBytes := float64(usage.NodeBytes-l.usage.NodeBytes) - ownBytes
	lastRate := ownBytes / elapsed.Seconds()
	l.ownRate, l.otherRate = averageRate(l.ownRate, int(ownBytes), elapsed), averageRate(l.otherRate, int(otherBytes), elapsed)
	l.usage, l.adjustedAt = usage, now
	if ownBytes > 0 {
		l.appliedAt = now
	}
	if otherBytes > 0 {
		l.contendedAt = now
	}
	if ownBytes > max(2*otherBytes, minHotBytes) && float64(usage.QueuedBytes) >= lastRate*minHotDelay.Seconds() {
		l.hotIntervalCount++
		l.limitedAt = now
	} else {
		l.hotIntervalCount = 0
	}
	l.updateDrain(float64(usage.QueuedBytes) >= max(lastRate*minHotDelay.Seconds(), float64(l.windowBytes)), now)
	switch {
	case !usage.CanLimit || now-min(l.limitedAt, l.contendedAt) >= hotCellHoldTime || now-l.appliedAt >= maxCommitGap:
		l.windowBytes = 0
	case l.IsActive():
		l.scaleWindow(now)
	case l.hotIntervalCount >= minHotIntervalCount:
		l.windowBytes, l.startedAt, l.initialRate = minHotWindowBytes, now, lastRate
		l.commits = delaySignal{quantile: 0.5, isActive: true, startAt: now}
	}
}

// updateDrain schedules the periods with the highest target.
func (l *HotCellLimit) updateDrain(hasStandingQueue bool, now time.Duration) {
	switch {
	case !l.IsActive() || !hasStandingQueue:
		if l.drainInterval > minDrainInterval && now < l.drainDeadline {
			// The overload has ended.
			l.windowBytes = 0
		}
		l.drainInterval = minDrainInterval
	case now >= l.drainDeadline+l.drainInterval:
		l.drainInterval = min(2*l.drainInterval, maxDrainInterval)
	case now >= l.drainDeadline || l.usage.QueuedBytes >= l.drainQueuedBytes*7/8:
		return
	}
	l.drainDeadline, l.drainQueuedBytes = now+maxDrainTime, l.usage.QueuedBytes
}

func (l *HotCellLimit) scaleWindow(now time.Duration) {
	byteRatio := l.ownRate / max(l.otherRate, 1)
	tolerance := min(max(byteRatio/4, minHotTolerance), maxHotTolerance)
	if byteRatio < 1 {
		// The target rises again for a cell that writes less than the others together.
		tolerance = min(minHotTolerance/byteRatio, maxHotTolerance)
	}
	if now < l.drainDeadline {
		tolerance = maxHotTolerance
	}
	l.commits.minTarget = time.Duration(tolerance * float64(minCommitBaseline))
	l.commits.measureDelay(now, l.windowBytes == minHotWindowBytes)
	windowBytes := float64(l.windowBytes) * l.commits.getRateFactor(tolerance)
	if delay := l.commits.delay; delay != 0 {
		l.commits.baseline = min(l.commits.baseline, delay)
	}
	if l.initialRate > 0 {
		// The earlier entries have left the queues once the delay stops falling.
		if delay, previous := l.commits.delay, l.commits.recent[1]; previous == 0 || delay < previous*7/8 {
			return
		}
		windowBytes = max(windowBytes, l.initialRate*l.commits.baseline.Seconds())
		l.initialRate = 0
	}
	l.windowBytes = min(max(int(windowBytes), minHotWindowBytes), maxHotWindowBytes)
}
