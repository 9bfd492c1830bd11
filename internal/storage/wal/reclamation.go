package wal

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// retryInterval separates the attempts to allocate a segment on a full disk.
	retryInterval = 100 * time.Millisecond
	// pressureInterval separates the calls of OnPressure for one segment.
	pressureInterval = time.Second
)

// reclamation is the part of the state of a Log that bounds its disk space.
type reclamation struct {
	// required maps each group to the oldest batch that its recovery needs.
	required map[directory.GroupID]location
	// isStalled is set while the next batch waits for disk space.
	isStalled   bool
	isTimerSet  bool
	hasAppended bool
	// pressureSegment and pressureTime describe the last call of OnPressure.
	pressureSegment uint64
	pressureTime    time.Duration
}

// advanceTail accounts for a durable batch of sectorCount sectors at the tail, and reports whether
// maintainSpace may have work.
func (l *Log) advanceTail(records []Record, sectorCount uint64) (needsMaintenance bool) {
	for index := range records {
		record := &records[index]
		_, isKnown := l.required[record.Group]
		if record.IsRemoval {
			delete(l.required, record.Group)
		} else if record.IsBase || !isKnown {
			l.required[record.Group] = l.tail
		}
		needsMaintenance = needsMaintenance || record.IsBase || record.IsRemoval
	}
	start := l.tail.position
	l.tail = location{position: start + sectorCount, sequence: l.tail.sequence + 1}
	l.syncedSequence.Store(l.tail.sequence)
	return needsMaintenance || l.segments.getNumber(start) != l.segments.getNumber(l.tail.position)
}

// maintainSpace reclaims segments and asks for base records. A timer repeats it while space is short.
func (l *Log) maintainSpace() {
	if l.hasFailed.Load() {
		return
	}
	if err := l.reclaimSegments(); err != nil {
		l.recordFailure(err)
		return
	}
	if l.IsDiskFull() || l.GetSizeBytes() > l.config.TargetBytes {
		l.setTimer()
		l.reportPressure()
	}
}

// reclaimSegments releases the obsolete segments and replaces a used spare.
func (l *Log) reclaimSegments() error {
	start := l.tail
	for _, required := range l.required {
		if required.position < start.position {
			start = required
		}
	}
	// Pressure starts only with the segment that exceeds the target.
	retainedBytes := l.config.TargetBytes + l.segments.getSegmentBytes()
	if l.segments.isDiskFull {
		retainedBytes = 0
	}
	if err := l.segments.truncateSegments(start, retainedBytes); err != nil {
		return err
	}
	// On a full disk only the timer tries again, not every batch.
	if !l.segments.isDiskFull {
		if err := l.segments.ensureSpare(); err != nil {
			return err
		}
	}
	l.publishSpace()
	return nil
}

func (l *Log) publishSpace() {
	l.sizeBytes.Store(l.segments.getUsedBytes())
	l.allocatedBytes.Store(l.segments.getUsedBytes() + int64(len(l.segments.spares))*l.segments.getSegmentBytes())
	isFull := l.segments.isDiskFull || l.isStalled
	if isFull == l.isDiskFull.Swap(isFull) {
		return
	}
	if isFull {
		l.config.Logger.Warn("WAL cannot allocate a segment: the disk is full", "directory", l.config.Directory)
	} else {
		l.config.Logger.Info("WAL has a spare segment again", "directory", l.config.Directory)
	}
}

func (l *Log) setTimer() {
	if !l.isTimerSet {
		l.isTimerSet = true
		l.config.Executor.PostAfter(retryInterval, l.handleTimer)
	}
}

func (l *Log) handleTimer() {
	l.isTimerSet = false
	l.segments.isDiskFull = false
	if l.isStalled {
		l.isStalled = false
		l.flushBatch()
	}
	l.maintainSpace()
}

func (l *Log) reportPressure() {
	first, now := l.segments.getFirstNumber(), l.config.Clock.GetElapsed()
	isRepetition := first == l.pressureSegment && now-l.pressureTime < pressureInterval
	if !l.hasAppended || l.config.OnPressure == nil || isRepetition {
		return
	}
	if groups := l.listHolders(first); len(groups) > 0 {
		l.pressureSegment = first
		l.pressureTime = now
		l.config.OnPressure(groups)
	}
}

// listHolders returns the groups whose base records would release the segment with number.
func (l *Log) listHolders(number uint64) (groups []directory.GroupID) {
	if number == l.segments.getNumber(l.tail.position) {
		return nil
	}
	for group, required := range l.required {
		if l.segments.getNumber(required.position) == number {
			groups = append(groups, group)
		}
	}
	slices.Sort(groups)
	return groups
}
