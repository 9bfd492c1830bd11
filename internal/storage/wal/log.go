// Package wal is the write-ahead log that all Raft groups of a node share.
//
// The log is a sequence of checksummed 512-byte sectors, stored in fixed-size
// segment files. A batch holds whole Append calls, occupies whole sectors and may
// span segments. A manifest names the first batch and the last segment.
//
// Invariants:
//   - A batch is written only after the previous one is durable. Any sector of a
//     batch therefore proves that everything before that batch was synced.
//   - Each sector names its position in the log and the Open call (the epoch) that
//     preceded it, so neither the old content of a recycled segment nor the remains
//     of a torn batch can become part of a batch.
//   - A segment has its full size and a durable name before the manifest covers it,
//     and is reused or deleted only after the manifest has durably excluded it.
//   - Writes to covered segments and to the manifest allocate no disk space.
//
// The disk must write a sector atomically. A partly written sector is reported as
// corruption.
//
// The methods of Log, except Close, are safe for concurrent use and never wait for
// I/O. All I/O after Create or Open, and all callbacks, run on Config.Executor.
package wal

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/latency"
)

const (
	defaultSegmentBytes = 32 << 20
	defaultTargetBytes  = 512 << 20
	minSegmentBytes     = 2 * sectorBytes
	// maxBatchBytes limits a batch, unless a single Append call is larger.
	maxBatchBytes = 4 << 20
)

// Config holds the dependencies and settings of a Log.
type Config struct {
	FS        filesystem.FS
	Directory string
	// Executor is serial, may block on I/O and is used only by the log.
	Executor executor.Executor
	Clock    interface{ GetElapsed() time.Duration }
	// SegmentBytes is a multiple of 512; 0 selects 32 MiB. An existing log keeps
	// the value with which it was created.
	SegmentBytes int64
	// TargetBytes is the size above which OnPressure is called; 0 selects 512 MiB.
	// Obsolete segments are kept for reuse up to about this size.
	TargetBytes int64
	Logger      *slog.Logger
	// OnPressure names, in ascending order, the groups that hold the oldest segment
	// while the size exceeds TargetBytes or the disk is full. Each should append a
	// base record. The call is repeated about once a second while that lasts, and is
	// never made before the first Append.
	OnPressure func(groups []directory.GroupID)
	// OnFailure is called once if I/O fails. No callback runs afterwards.
	OnFailure func(error)
}

// Log is an open write-ahead log.
type Log struct {
	config    Config
	flushTask func()

	syncedSequence atomic.Uint64
	latency        latency.Histogram
	pendingBytes   atomic.Int64
	sizeBytes      atomic.Int64
	isDiskFull     atomic.Bool

	mutex sync.Mutex
	// calls and records hold the appends that are not durable. The executor reads a
	// prefix of each without mutex, and only the executor removes elements.
	calls   []appendCall
	records []Record
	// isFlushDue is set while a flush is posted, running or waiting for disk space.
	isFlushDue bool
	hasFailed  bool

	// The remaining fields belong to the executor.
	segments  *segmentSet
	writer    batchWriter
	tail      location
	callbacks []func()
	reclamation
}

// appendCall describes one call of Append.
type appendCall struct {
	recordCount  int
	encodedBytes int64
	startTime    time.Duration
	done         func()
}

// location identifies the start of a batch.
type location struct {
	// position is the number of sectors before the batch.
	position uint64
	// sequence is the number of batches before the batch.
	sequence uint64
}

// Create returns a new, empty log. It removes whatever is in config.Directory.
func Create(config Config) (*Log, error) {
	segmentBytes := cmp.Or(config.SegmentBytes, defaultSegmentBytes)
	if segmentBytes < minSegmentBytes || segmentBytes%sectorBytes != 0 {
		return nil, fmt.Errorf("create WAL: SegmentBytes %d is not a multiple of %d that is at least %d",
			segmentBytes, sectorBytes, minSegmentBytes)
	}
	segments, err := createSegmentSet(config.FS, config.Directory, uint64(segmentBytes/sectorBytes))
	if err != nil {
		return nil, fmt.Errorf("create WAL in %s: %w", config.Directory, err)
	}
	log := newLog(config, segments)
	log.publishSpace()
	return log, nil
}

func newLog(config Config, segments *segmentSet) *Log {
	config.TargetBytes = cmp.Or(config.TargetBytes, defaultTargetBytes)
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	log := &Log{config: config, segments: segments, writer: batchWriter{segments: segments}, tail: segments.manifest.start}
	log.flushTask = log.flushBatch
	log.required = make(map[directory.GroupID]location)
	return log
}

// Append queues records. Calls become durable in call order, and the records of
// one call atomically. done, if not nil, runs on the executor once these and all
// earlier records are durable, in call order. A call without records is a barrier
// and causes no fsync. Append retains the payloads, but not the records slice.
// Callers bound the queue with GetPendingBytes.
func (l *Log) Append(records []Record, done func()) {
	call := appendCall{recordCount: len(records), startTime: l.config.Clock.GetElapsed(), done: done}
	for index := range records {
		call.encodedBytes += records[index].getEncodedBytes()
	}
	l.mutex.Lock()
	if l.hasFailed {
		l.mutex.Unlock()
		return
	}
	l.calls, l.records = append(l.calls, call), append(l.records, records...)
	l.pendingBytes.Add(call.encodedBytes)
	wasFlushDue := l.isFlushDue
	l.isFlushDue = true
	l.mutex.Unlock()
	if !wasFlushDue {
		l.config.Executor.Post(l.flushTask)
	}
}

// GetSyncedSequence returns the number of durable batches since Create. It
// includes a batch before the done callbacks of that batch run.
func (l *Log) GetSyncedSequence() uint64 { return l.syncedSequence.Load() }

// GetPendingBytes returns the encoded size of the records that are not durable.
func (l *Log) GetPendingBytes() int64 { return l.pendingBytes.Load() }

// GetStallDuration returns the age of the oldest append that is not durable, or 0.
func (l *Log) GetStallDuration() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.calls) == 0 {
		return 0
	}
	return l.config.Clock.GetElapsed() - l.calls[0].startTime
}

// GetLatency returns the live histogram of the age of each batch when it was durable.
func (l *Log) GetLatency() *latency.Histogram { return &l.latency }

// GetSizeBytes returns the size of the segments in use, without the spare ones.
func (l *Log) GetSizeBytes() int64 { return l.sizeBytes.Load() }

// IsDiskFull reports that the log has no spare segment and cannot allocate one.
// The remaining space is needed for base records: once other records have filled
// it, all appends stall until something else frees disk space.
func (l *Log) IsDiskFull() bool { return l.isDiskFull.Load() }

// Close releases the files. The executor must have stopped.
func (l *Log) Close() error { return l.segments.closeFile() }

// flushBatch makes one batch durable and runs its callbacks.
func (l *Log) flushBatch() {
	l.hasAppended = true
	calls, records, encodedBytes := l.selectBatch()
	if len(calls) == 0 {
		return
	}
	if len(records) > 0 {
		// The additional sector is for the marker.
		hasSpace, err := l.segments.extendSegments(l.tail.position + countSectors(encodedBytes) + 1)
		if err == nil && hasSpace {
			err = l.writeBatch(records, encodedBytes)
		}
		if err != nil {
			l.recordFailure(err)
			return
		}
		if !hasSpace {
			l.isStalled = true
			l.maintainSpace()
			return
		}
	}
	isIdle := l.dequeueCalls(len(calls), len(records), encodedBytes)
	// The marker costs about 3% of an fsync (journal/wal-format.md).
	if isIdle && l.writer.needsMarker {
		if err := l.writer.writeMarker(l.tail.position); err != nil {
			l.recordFailure(err)
			return
		}
	}
	for _, done := range l.callbacks {
		done()
	}
	clear(l.callbacks)
	l.maintainSpace()
}

// selectBatch returns the prefix of the queue that forms the next batch. It stays
// within the allocated space if it can, so that a full disk stalls as few calls as
// possible, and leading barriers wait for no fsync.
func (l *Log) selectBatch() (calls []appendCall, records []Record, encodedBytes int64) {
	limit := min(maxBatchBytes, int64(l.segments.getAllocatedEnd()-l.tail.position-1)*sectorPayloadBytes)
	l.mutex.Lock()
	calls, records = l.calls, l.records
	if l.hasFailed {
		calls = nil
	}
	l.mutex.Unlock()
	callCount, recordCount := 0, 0
	for _, call := range calls {
		if callCount > 0 && call.recordCount > 0 && (recordCount == 0 || encodedBytes+call.encodedBytes > limit) {
			break
		}
		callCount++
		recordCount += call.recordCount
		encodedBytes += call.encodedBytes
	}
	return calls[:callCount], records[:recordCount], encodedBytes
}

func (l *Log) writeBatch(records []Record, encodedBytes int64) error {
	l.writer.beginBatch(l.tail.position, l.segments.manifest.epoch, encodedBytes)
	var header [maxRecordHeaderBytes]byte
	for index := range records {
		l.writer.writeBytes(records[index].appendHeader(header[:0]))
		l.writer.writeBytes(records[index].Payload)
		l.writer.writeBytes(records[index].Suffix)
	}
	if err := l.writer.commitBatch(); err != nil {
		return err
	}
	l.advanceTail(records, countSectors(encodedBytes))
	return nil
}

// advanceTail accounts for a durable batch of sectorCount sectors at the tail.
func (l *Log) advanceTail(records []Record, sectorCount uint64) {
	for index := range records {
		l.trackRecord(&records[index])
	}
	end := location{position: l.tail.position + sectorCount, sequence: l.tail.sequence + 1}
	if l.segments.getNumber(end.position) != l.segments.getNumber(l.tail.position) {
		l.isTruncationDue = true
	}
	l.tail = end
	l.syncedSequence.Store(end.sequence)
}

// dequeueCalls removes a durable prefix from the queue, moves its callbacks to
// l.callbacks, and posts the next flush unless the queue is now empty.
func (l *Log) dequeueCalls(callCount, recordCount int, encodedBytes int64) (isIdle bool) {
	now := l.config.Clock.GetElapsed()
	l.mutex.Lock()
	if callCount > 0 {
		l.latency.AddDuration(now - l.calls[0].startTime)
	}
	l.callbacks = l.callbacks[:0]
	for _, call := range l.calls[:callCount] {
		if call.done != nil {
			l.callbacks = append(l.callbacks, call.done)
		}
	}
	l.calls, l.records = slices.Delete(l.calls, 0, callCount), slices.Delete(l.records, 0, recordCount)
	l.pendingBytes.Add(-encodedBytes)
	isIdle = len(l.calls) == 0
	l.isFlushDue = !isIdle
	l.mutex.Unlock()
	if !isIdle {
		l.config.Executor.Post(l.flushTask)
	}
	return isIdle
}

// recordFailure stops the log. Nothing is retried, because the kernel may have marked the
// unwritten pages as clean.
func (l *Log) recordFailure(err error) {
	l.mutex.Lock()
	l.hasFailed = true
	l.mutex.Unlock()
	if l.config.OnFailure != nil {
		l.config.OnFailure(fmt.Errorf("WAL in %s: %w", l.config.Directory, err))
	}
}
