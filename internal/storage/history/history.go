// Package history stores the versions of one cell's keys, and reads them at any
// retained position.
//
// Recent versions are in append-only memory segments. A flush turns segments into a
// delta, a file with every version in a revision interval. A base is a file with the
// live records at one revision. The chain of a position is the newest base at or
// below it (or the empty state at revision 0) and the deltas from there on. late_versions.go
// extends that to versions that are appended out of revision order, and absorption.go to the keys of merged cells.
//
// Invariants:
//   - Deltas are disjoint, and a file never omits a version of the keys that it covers,
//     so a read whose chain has no gap is exact. Any other read fails with ErrExpired, or with ErrIncomplete (gap.go).
//   - The chain of the head, the newest revision in any file, has no gap and covers all keys.
//   - A segment is dropped only after a durable manifest lists its delta, or a base that replaces it.
//
// Append, StartFlush, NewView, GetUnflushedBytes and Close belong to one event loop, and
// never wait for I/O or for a sort. The other Get methods are cheap
// and safe anywhere. All other methods run on workers, concurrently with each other.
package history

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// ErrExpired reports a position whose history has been collected.
var ErrExpired = errors.New("position is no longer retained")

// A block ends with the entry that reaches defaultBlockBytes. Most thus stay below 16 KiB, from which S2 uses a hash
// table that exceeds the L1 cache (journal/flush-costs.md).
const defaultBlockBytes = 15 << 10

// Config configures a History.
type Config struct {
	Store *checkpoint.Store
	// Memory holds the unflushed versions. nil selects an arena of its own.
	Memory *arena.Arena
	// ReplayBuffer, if set, is shared by the histories of a node.
	ReplayBuffer *ReplayBuffer
	// IndexCache, if set, is shared likewise.
	IndexCache *IndexCache
	// Range holds the keys of the cell. Records outside it are never read or merged.
	Range keyspace.Range
	// MinBaseIntervalBytes is the least uncompressed size of the deltas between two consecutive
	// bases of a busy cell. 0 selects 4 MiB.
	MinBaseIntervalBytes int64
	// IsSpaceLow, if set, reports that writes are refused for lack of space. Superseded
	// versions are then freed sooner, at the cost of more I/O. It runs on any goroutine.
	IsSpaceLow func() bool
	// GetDiskPressure, if set, returns 0 while the disk has ample space, and up to 1 as it fills. It runs on any
	// goroutine.
	GetDiskPressure func() float64
	// BlockBytes is the uncompressed size of the data blocks of new files. 0 selects 15 KiB.
	BlockBytes int
	// SkipsCompression stores the blocks of new files as they are, so that no size depends on the content of values.
	SkipsCompression bool
	// MaxInlineStateBytes is the largest caller's state that a flush stores in the
	// manifest. 0 selects 64 KiB.
	MaxInlineStateBytes int
	// OpenVerifyBytes is how much Open verifies beyond the chain of the head. 0 selects 64 MiB.
	OpenVerifyBytes int64
}

// History is the history of one cell.
type History struct {
	config   Config
	isClosed atomic.Bool

	// These fields belong to the event loop.
	active segment
	// ownedKeys is Config.Range, less what Narrow has given away.
	ownedKeys keyspace.Range
	absorbed  absorptions
	// lastRevision is that of the last Append; sealedRevision that of the last StartFlush.
	lastRevision, sealedRevision int64
	// resolvedRevision is that of the last StartResolvedFlush.
	resolvedRevision int64

	// sealedBytes is the size of sealed.
	sealedBytes atomic.Int64
	// stateBytes is derived from layout. Each write reads it, and layout is seldom in the CPU cache.
	stateBytes atomic.Int64
	// sealedMutex guards sealed, whose array is never modified, oldest segment first. It also
	// guards changeHint and the replacement of active.
	sealedMutex sync.Mutex
	sealed      []segment
	changeHint  changeHint

	// liveBytes is the last argument of SetLiveBytes.
	liveBytes atomic.Int64

	// bypassesCache is set while the files have too few readers to be worth the page cache; see selectCacheMode.
	bypassesCache atomic.Bool

	// lastRetention is the last argument of Maintain.
	lastRetention atomic.Pointer[cut.Retention]
	// rangeSizes belongs to Maintain.
	rangeSizes map[uint64]*rangeSize

	// flushMutex serializes flushes, and guards the two fields that follow it.
	flushMutex sync.Mutex
	// hasDeltaLackedSpace is set if the last flush wrote a delta, and failed on a full disk.
	hasDeltaLackedSpace bool
	// oversizedBaseRevision is that of the last base that failed with errBaseTooLarge.
	oversizedBaseRevision int64
	// layoutMutex orders the stores to layout.
	layoutMutex sync.Mutex
	layout      atomic.Pointer[layout]
	storedKeys  atomic.Pointer[keyspace.Range]
	// hasFailedUpdate is set while the store keeps files of a failed update.
	hasFailedUpdate atomic.Bool
	// unverified holds the numbers of the files that VerifyNextFile has yet to verify.
	unverified []uint64
}

// Open returns the history in config.Store, after it has verified the checksum of
// its recent files. Damage yields an error that wraps codec.ErrCorrupt.
func Open(config Config) (*History, error) {
	config.MinBaseIntervalBytes = cmp.Or(config.MinBaseIntervalBytes, 4<<20)
	config.BlockBytes = cmp.Or(config.BlockBytes, defaultBlockBytes)
	config.MaxInlineStateBytes = cmp.Or(config.MaxInlineStateBytes, 64<<10)
	config.OpenVerifyBytes = cmp.Or(config.OpenVerifyBytes, 64<<20)
	if config.Memory == nil {
		config.Memory = new(arena.Arena)
	}
	version := config.Store.Acquire()
	defer version.Release()
	files, err := decodeLayout(version.Manifest, &layout{indexCache: config.IndexCache})
	if err != nil {
		return nil, err
	}
	history := &History{
		config: config, lastRevision: files.flushedRevision, sealedRevision: files.flushedRevision,
		absorbed: files.absorbed,
	}
	if err := history.verifyRecentFiles(version, files); err != nil {
		return nil, err
	}
	history.setLayout(files)
	history.SetRange(config.Range)
	return history, nil
}

// GetFlushedRevision returns the revision through which the files are complete.
func (h *History) GetFlushedRevision() int64 { return h.layout.Load().flushedRevision }

// GetUnflushedBytes returns the size of the versions that are only in memory,
// including those of a flush that is running or has failed.
func (h *History) GetUnflushedBytes() int { return h.active.size + int(h.sealedBytes.Load()) }

// SetLiveBytes tells maintenance the size of the live records in memory, which exceeds their size
// in an uncompressed file. While the chain of the head is smaller than that, a new base would mostly copy it.
// It is safe on any goroutine.
func (h *History) SetLiveBytes(size int64) { h.liveBytes.Store(size) }

// LoadLatest visits every live record at the flushed revision, in key order. The
// record is valid only during visit.
func (h *History) LoadLatest(visit func(*record.Record)) error {
	view := &View{
		history: h, layout: h.layout.Load(), version: h.config.Store.Acquire(), lastRevision: math.MaxInt64,
		keys: h.config.Range, absorbed: h.absorbed,
	}
	defer view.Release()
	return view.Read(h.config.Range, math.MaxInt64, func(row *record.Record) bool {
		visit(row)
		return true
	})
}

// Append copies version, which may be a tombstone. Its revision must not be below
// that of the previous one, and must exceed that of the last flush. Of two versions
// with the same key and revision, the later one counts.
func (h *History) Append(version *record.Record) {
	if version.Revision < h.lastRevision || version.Revision <= h.sealedRevision {
		panic(fmt.Sprintf("history %v: append at revision %d after revision %d and a flush through %d",
			h.config.Range, version.Revision, h.lastRevision, h.sealedRevision))
	}
	h.lastRevision = version.Revision
	h.active.appendVersion(version, h.config.Memory)
}

// NewView returns an immutable view of everything that was appended.
func (h *History) NewView() *View {
	// The segments are captured before the files: a flush that ends in between then
	// duplicates versions, which is harmless, and cannot hide them.
	h.sealedMutex.Lock()
	segments := h.sealed
	retainSegments(segments...)
	h.sealedMutex.Unlock()
	if h.active.size > 0 {
		retainSegments(h.active)
		segments = append(slices.Clip(segments), h.active)
	}
	return &View{
		history: h, segments: segments, layout: h.layout.Load(), version: h.config.Store.Acquire(), lastRevision: h.lastRevision,
		keys: h.config.Range, absorbed: h.absorbed,
	}
}

// Close makes running and later flushes and merges fail with checkpoint.ErrClosed,
// unless they are already updating the manifest. It drops the unflushed versions, so
// only existing views may be read afterwards. It does not close the store.
func (h *History) Close() {
	h.isClosed.Store(true)
	h.sealActiveSegment()
	h.dropSegments(math.MaxInt64)
}

// updateManifest applies change, and publishes the new layout.
func (h *History) updateManifest(change func(*checkpoint.Manifest)) error {
	err := h.config.Store.Update(change)
	h.hasFailedUpdate.Store(err != nil)
	if err != nil {
		return err
	}
	h.layoutMutex.Lock()
	version := h.config.Store.Acquire()
	defer version.Release() // It may do I/O, so it runs after Unlock.
	defer h.layoutMutex.Unlock()
	files, err := decodeLayout(version.Manifest, h.layout.Load())
	if err == nil {
		files.evictIdleIndexes()
		h.setLayout(files)
	}
	return err
}

// prepareWrite fails after Close. After a failed update it rewrites the manifest,
// which deletes the file of that update, so that retries do not fill the disk.
func (h *History) prepareWrite() error {
	if h.isClosed.Load() {
		return checkpoint.ErrClosed
	}
	if h.hasFailedUpdate.Load() {
		return h.updateManifest(func(*checkpoint.Manifest) {})
	}
	return nil
}
