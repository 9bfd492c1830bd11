package wal

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/platform/cpucache"
)

const (
	prefetchedRecordCount = 16
	// The processor detects the sequential reads of a longer record.
	maxPrefetchedRecordBytes = 2 << 10
)

// appendCall describes one call of Append.
type appendCall struct {
	appender     *Appender
	recordCount  int
	encodedBytes int64
	startTime    time.Duration
	done         func()
}

// queuedBatch is the prefix of the queue that is being made durable.
type queuedBatch struct {
	callCount    int
	records      []Record
	encodedBytes int64
}

// enqueueCall adds a call to the queue. If that was empty, the caller must post a flush.
func (l *Log) enqueueCall(appender *Appender, records []Record, done func()) (needsFlush bool) {
	call := appendCall{appender: appender, recordCount: len(records), startTime: l.config.Clock.GetElapsed(), done: done}
	for index := range records {
		call.encodedBytes += records[index].getEncodedBytes()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.hasFailed.Load() {
		return false
	}
	wasIdle := len(l.calls) == 0
	if wasIdle && len(records) == 0 {
		call.scheduleCallback(nil)
		return false
	}
	l.calls = append(l.calls, call)
	l.records = append(l.records, records...)
	l.pendingBytes.Add(call.encodedBytes)
	return wasIdle
}

// scheduleCallback passes done to its Appender, and wakes that unless it is current. The caller holds Log.mutex.
func (c *appendCall) scheduleCallback(current *Appender) {
	if c.done == nil {
		return
	}
	c.appender.callbacks = append(c.appender.callbacks, c.done)
	if c.appender != current {
		c.appender.callbackSignal.Raise()
	}
}

// selectBatch sets l.batch to the longest prefix of the queue within limitBytes, or else to its first call.
func (l *Log) selectBatch(limitBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.batch = queuedBatch{}
	for _, call := range l.calls {
		if l.batch.callCount > 0 && l.batch.encodedBytes+call.encodedBytes > limitBytes {
			break
		}
		l.batch.callCount++
		l.batch.records = l.records[:len(l.batch.records)+call.recordCount]
		l.batch.encodedBytes += call.encodedBytes
	}
}

// prefetchRecords overlaps the cache misses of the first records, which another core has written.
func prefetchRecords(records []Record) {
	var batch cpucache.Batch
	for index := range min(len(records), prefetchedRecordCount) {
		cpucache.AddSlice(&batch, records[index].Payload, cpucache.LineBytes)
		cpucache.AddSlice(&batch, records[index].Suffix, maxPrefetchedRecordBytes)
	}
	batch.PrefetchRanges()
}

func (l *Log) encodeBatch() {
	l.writer.beginBatch(l.batch.encodedBytes)
	var header [maxRecordHeaderBytes]byte
	for index := range l.batch.records {
		if index%prefetchedRecordCount == 0 {
			prefetchRecords(l.batch.records[index:])
		}
		record := &l.batch.records[index]
		l.writer.writeBytes(record.appendHeader(header[:0]))
		l.writer.writeBytes(record.Payload)
		l.writer.writeBytes(record.Suffix)
	}
}

// flushBatch makes one batch durable. The batch stays within
// the allocated space if it can, so that a full disk stalls as few calls as possible.
func (l *Log) flushBatch() {
	if l.hasFailed.Load() {
		return
	}
	l.hasAppended = true
	// One sector beyond the batch must exist, for the marker.
	allocatedBytes := int64(l.segments.getAllocatedEnd()-l.tail.position-1) * sectorPayloadBytes
	l.selectBatch(min(maxBatchBytes, allocatedBytes))
	hasSpace, err := l.segments.extendSegments(l.tail.position + countSectors(l.batch.encodedBytes) + 1)
	if err == nil && hasSpace {
		l.encodeBatch()
		err = l.writer.commitBatch()
	}
	switch {
	case err != nil:
		l.recordFailure(err)
	case hasSpace:
		l.finishBatch()
	default:
		l.isStalled = true
		l.maintainSpace()
	}
}

// finishBatch acknowledges l.batch, which is durable.
func (l *Log) finishBatch() {
	needsMaintenance := l.advanceTail(l.batch.records, countSectors(l.batch.encodedBytes))
	// Any later batch proves that this one was synced. Without one, a marker must (journal/wal-format.md).
	if l.GetPendingBytes() == l.batch.encodedBytes {
		if err := l.writer.writeMarker(); err != nil {
			l.recordFailure(err)
			return
		}
	}
	if isIdle := l.dequeueBatch(); !isIdle {
		l.config.Executor.Post(l.flushTask)
	}
	l.ownAppender.runCallbacks()
	// Open sets no timer for a log that exceeds its target.
	if needsMaintenance || !l.isTimerSet && l.GetSizeBytes() > l.config.TargetBytes {
		l.maintainSpace()
	}
}

// dequeueBatch removes l.batch and the barriers that follow it from the queue.
func (l *Log) dequeueBatch() (isIdle bool) {
	now := l.config.Clock.GetElapsed()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latency.AddDuration(now - l.calls[0].startTime)
	callCount := l.batch.callCount
	for callCount < len(l.calls) && l.calls[callCount].recordCount == 0 {
		callCount++
	}
	for index := range callCount {
		l.calls[index].scheduleCallback(l.ownAppender)
	}
	l.calls = slices.Delete(l.calls, 0, callCount)
	l.records = slices.Delete(l.records, 0, len(l.batch.records))
	l.pendingBytes.Add(-l.batch.encodedBytes)
	l.batch = queuedBatch{}
	return len(l.calls) == 0
}
