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
	// isTruncationDue is set when the first segment may have become obsolete.
	isTruncationDue bool
	// isStalled is set while the next batch waits for disk space.
	isStalled   bool
	isTimerSet  bool
	hasAppended bool
	// pressureSegment and pressureTime describe the last call of OnPressure.
	pressureSegment uint64
	pressureTime    time.Duration
}

// trackRecord updates l.required for a durable record in the batch at the tail.
func (l *Log) trackRecord(record *Record) {
	previous, isKnown := l.required[record.Group]
	if isKnown && !record.IsBase && !record.IsRemoval {
		return
	}
	if isKnown && l.segments.getNumber(previous.position) == l.segments.getFirstNumber() {
		l.isTruncationDue = true
	}
	if record.IsRemoval {
		delete(l.required, record.Group)
	} else {
		l.required[record.Group] = l.tail
	}
}

// maintainSpace reclaims segments and asks for base records. It runs after each
// batch, and from a timer while space is short.
func (l *Log) maintainSpace() {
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
	if l.isTruncationDue {
		l.isTruncationDue = false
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
	// Only the executor writes hasFailed, so it may read it without the mutex.
	if l.hasFailed {
		return
	}
	l.isTimerSet, l.segments.isDiskFull = false, false
	if l.isStalled {
		l.isStalled = false
		l.flushBatch()
	} else {
		l.maintainSpace()
	}
}

func (l *Log) reportPressure() {
	first, now := l.segments.getFirstNumber(), l.config.Clock.GetElapsed()
	isRepetition := first == l.pressureSegment && now-l.pressureTime < pressureInterval
	if !l.hasAppended || l.config.OnPressure == nil || isRepetition || first == l.segments.getNumber(l.tail.position) {
		return
	}
	l.pressureSegment, l.pressureTime = first, now
	var groups []directory.GroupID
	for group, required := range l.required {
		if l.segments.getNumber(required.position) == first {
			groups = append(groups, group)
		}
	}
	slices.Sort(groups)
	l.config.OnPressure(groups)
}
