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
//   - Writes to covered segments and to the manifest allocate no disk space. On btrfs
//     that needs Log.PadManifest.
//
// The disk must write a sector atomically. A partly written sector is reported as
// corruption.
//
// The methods of Log, except Close, are safe for concurrent use and never wait for
// I/O. All I/O after Create or Open runs on Config.Executor (journal/wal-writer.md).
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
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
	// OnFailure is called once if I/O fails. No call is acknowledged afterwards.
	OnFailure func(error)
}

// Log is an open write-ahead log.
type Log struct {
	config    Config
	flushTask func()
	// ownAppender is the Appender of Config.Executor.
	ownAppender *Appender

	syncedSequence atomic.Uint64
	latency        latency.Histogram
	pendingBytes   atomic.Int64
	sizeBytes      atomic.Int64
	allocatedBytes atomic.Int64
	isDiskFull     atomic.Bool
	hasFailed      atomic.Bool

	mutex sync.Mutex
	// calls and records hold the appends that are not durable. While they are not empty, a flush is posted,
	// running or waiting for disk space. It reads a prefix of records without mutex, and only it removes elements.
	calls   []appendCall
	records []Record

	isManifestPadded atomic.Bool

	// The remaining fields belong to Config.Executor.
	segments *segmentSet
	writer   batchWriter
	batch    queuedBatch
	tail     location
	reclamation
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
	if err := log.writer.seekTail(0, 0); err != nil {
		return nil, fmt.Errorf("create WAL in %s: %w", config.Directory, errors.Join(err, log.Close()))
	}
	log.publishSpace()
	return log, nil
}

func newLog(config Config, segments *segmentSet) *Log {
	config.TargetBytes = cmp.Or(config.TargetBytes, defaultTargetBytes)
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	log := &Log{config: config, segments: segments, tail: segments.manifest.start}
	log.writer.segmentFiles = segments.segmentFiles
	log.flushTask = log.flushBatch
	log.ownAppender = log.NewAppender(config.Executor)
	log.required = make(map[directory.GroupID]location)
	return log
}

// Append queues records. Calls become durable in call order, and the records of
// one call atomically. done, if not nil, runs on the executor once these and all
// earlier records are durable, in call order. A call without records is a barrier
// and causes no fsync. Append retains the payloads, but not the records slice.
// Callers bound the queue with GetPendingBytes.
func (l *Log) Append(records []Record, done func()) { l.ownAppender.Append(records, done) }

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

// GetAllocatedBytes is GetSizeBytes including the spare segments.
func (l *Log) GetAllocatedBytes() int64 { return l.allocatedBytes.Load() }

// IsDiskFull reports that the log has no spare segment and cannot allocate one.
// The remaining space is needed for base records: once other records have filled
// it, all appends stall until something else frees disk space.
func (l *Log) IsDiskFull() bool { return l.isDiskFull.Load() }

// PadManifest changes the manifest to a format that release 0.4 cannot read, and whose overwrites need no space on
// btrfs either. It does nothing on a full disk, so the caller repeats it.
func (l *Log) PadManifest() {
	if l.isManifestPadded.Load() {
		return
	}
	l.config.Executor.Post(func() {
		if l.hasFailed.Load() {
			return
		}
		if err := l.segments.padManifest(); err != nil {
			l.recordFailure(err)
		}
		l.isManifestPadded.Store(l.segments.manifest.isPadded)
	})
}

// Close releases the files. The executor must have stopped.
func (l *Log) Close() error { return l.writer.closeFiles() }

// recordFailure stops the log. Nothing is retried, because the kernel may have marked the
// unwritten pages as clean.
func (l *Log) recordFailure(err error) {
	hadFailed := l.hasFailed.Swap(true)
	if !hadFailed && l.config.OnFailure != nil {
		l.config.OnFailure(fmt.Errorf("WAL in %s: %w", l.config.Directory, err))
	}
}
