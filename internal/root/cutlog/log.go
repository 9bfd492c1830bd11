// Package cutlog stores the retained cuts of one root replica.
//
// The newest cuts are held decoded. All retained cuts are also in segments, which
// stay in memory until the next checkpoint writes them to one file. After that, they
// cost no memory: each file has its own index, and is read through small caches.
//
// Invariants:
//   - The segments hold every cut from the floor through the latest. Only a recovery of the
//     root and the completion of a restore skip numbers.
//   - A checkpoint lists a file until all its cuts are below the checkpoint's floor.
//
// A Log belongs to one event loop: call its methods there. It reads and writes
// files only on workers.
package cutlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	defaultSegmentCutCount = 256
	maxPendingReadCount    = 1024
)

// ErrOverloaded reports that too many reads wait for a worker.
var ErrOverloaded = errors.New("too many pending reads of the cut log")

// Config holds the dependencies of a Log.
type Config struct {
	Store                           *checkpoint.Store
	Loop, FlushWorkers, ReadWorkers executor.Executor
	// FloorWorkers run the reads of FindFloor; nil selects ReadWorkers.
	FloorWorkers executor.Executor
	// SegmentCutCount bounds the cuts in a segment, and those held decoded. 0
	// selects the default.
	SegmentCutCount int
	// MergeFileCount is the number of files above which they are merged. 0 selects the default.
	MergeFileCount int
	// OnMergeError runs on Loop. The merge is tried again after the next checkpoint.
	OnMergeError func(error)
}

// Log is the cut log of one replica.
type Log struct {
	config Config
	// recent holds the newest cuts in order.
	recent []*cut.Cut
	// unwritten holds the complete segments that are in no file, in order. Workers read
	// copies of the slice, so its elements are never modified.
	unwritten []segment
	// builder holds the cuts after unwritten, from builderFirstNumber; it may be nil.
	builder            *cut.SegmentBuilder
	builderFirstNumber uint64
	floorNumber        uint64
	caches             fileCaches
	// foundCuts holds old cuts by number, because reads at one cut come in series.
	foundCuts               cache[uint64, *cut.Cut]
	clientReads, floorReads readQueue
	isMerging               bool
	verification            verificationSchedule
}

type readQueue struct {
	workers      executor.Executor
	pendingCount int
}

// segment is the index entry of a cut.Segment, which is either in data or in a file.
type segment struct {
	// firstNumber is set only in memory.
	firstNumber uint64
	last        cut.Header
	data        cut.Segment
	location    location
}

type location struct {
	fileNumber   uint64
	offset, size int64
}

// Open returns the log in the checkpoint of config.Store, whose state has the given
// floor and latest cut. It reads no file, and may be called on any goroutine.
func Open(config Config, floorNumber uint64, latest *cut.Cut) (*Log, error) {
	config.SegmentCutCount = cmp.Or(config.SegmentCutCount, defaultSegmentCutCount)
	config.MergeFileCount = cmp.Or(config.MergeFileCount, defaultMergeFileCount)
	version := config.Store.Acquire()
	defer version.Release()
	files, err := decodeFiles(version.Manifest)
	if err != nil {
		return nil, err
	}
	var firstNumber, lastNumber uint64
	if len(files) > 0 {
		firstNumber, lastNumber = files[0].firstNumber, files[len(files)-1].last.Number
	}
	hasFloor := firstNumber <= floorNumber || floorNumber == 0 && cut.CanFollow(firstNumber, 0)
	if !hasFloor || lastNumber != latest.Number {
		return nil, fmt.Errorf("%w: the cut log holds cuts %d to %d, expected %d to %d", codec.ErrCorrupt, firstNumber, lastNumber, floorNumber, latest.Number)
	}
	log := &Log{config: config, floorNumber: floorNumber}
	log.clientReads.workers = config.ReadWorkers
	log.floorReads.workers = cmp.Or(config.FloorWorkers, config.ReadWorkers)
	if latest.Number > 0 {
		log.recent = []*cut.Cut{latest}
	}
	return log, nil
}

// Append adds the successor of the latest cut.
func (l *Log) Append(next *cut.Cut) {
	isFull := next.Number-l.builderFirstNumber >= uint64(l.config.SegmentCutCount)
	if l.builder == nil || isFull || !l.builder.Append(next) {
		l.sealSegment()
		l.builder, l.builderFirstNumber = cut.NewSegmentBuilder(next), next.Number
	}
	if len(l.recent) > 0 && next.Number != l.recent[len(l.recent)-1].Number+1 {
		// ListRecent finds a cut by its distance from the first one.
		l.recent = nil
	}
	if len(l.recent) == l.config.SegmentCutCount {
		l.recent[0], l.recent = nil, l.recent[1:]
	}
	l.recent = append(l.recent, next)
}

func (l *Log) getOpenSegment() segment {
	return segment{firstNumber: l.builderFirstNumber, last: l.recent[len(l.recent)-1].Header, data: l.builder.GetSegment()}
}

func (l *Log) sealSegment() {
	if l.builder != nil {
		l.unwritten, l.builder = append(l.unwritten, l.getOpenSegment()), nil
	}
}

// SetFloor lets the next checkpoint drop the files whose cuts are all below floorNumber.
func (l *Log) SetFloor(floorNumber uint64) { l.floorNumber = floorNumber }

// GetUnwrittenBytes returns the size of the complete segments that are in no file.
func (l *Log) GetUnwrittenBytes() (size int) {
	for _, unwritten := range l.unwritten {
		size += len(unwritten.data)
	}
	return size
}

// ListRecent returns the cuts from the number first, which must be published, through the
// latest. It returns nil if they are not all held decoded. The result is safe on any goroutine.
func (l *Log) ListRecent(first uint64) []*cut.Cut {
	if first < l.recent[0].Number {
		return nil
	}
	return slices.Clone(l.recent[first-l.recent[0].Number:])
}

// Scan calls visit with consecutive cuts, from the first that satisfies query,
// until visit returns false or the log ends. That first cut must exist, and must
// not be below the floor. visit runs inline or on a worker, and may retain only the
// cut for which it returns false. done runs on the loop, possibly inline.
func (l *Log) Scan(query cut.Query, visit func(*cut.Cut) bool, done func(error)) {
	l.scanInQueue(&l.clientReads, query, visit, done)
}

func (l *Log) scanInQueue(queue *readQueue, query cut.Query, visit func(*cut.Cut) bool, done func(error)) {
	first := sort.Search(len(l.recent), func(index int) bool { return query.IsSatisfiedBy(l.recent[index]) })
	if first > 0 || l.recent[0].Number == max(query.MinNumber, 1) {
		for _, current := range l.recent[first:] {
			if !visit(current) {
				break
			}
		}
		done(nil)
		return
	}
	if queue.pendingCount >= maxPendingReadCount {
		done(ErrOverloaded)
		return
	}
	queue.pendingCount++
	snapshot := &view{unwritten: l.unwritten, caches: &l.caches, version: l.config.Store.Acquire()}
	if l.builder != nil {
		snapshot.unwritten = append(slices.Clip(l.unwritten), l.getOpenSegment())
	}
	queue.workers.Post(func() {
		err := snapshot.scanCuts(&query, visit)
		snapshot.version.Release()
		l.config.Loop.Post(func() {
			queue.pendingCount--
			done(err)
		})
	})
}

// Find returns the first cut that satisfies query, under the rules of Scan.
func (l *Log) Find(query cut.Query, done func(*cut.Cut, error)) {
	l.findInQueue(&l.clientReads, query, done)
}

// FindFloor is Find for the next floor, which does not wait for the reads of clients.
func (l *Log) FindFloor(query cut.Query, done func(*cut.Cut, error)) {
	l.findInQueue(&l.floorReads, query, done)
}

func (l *Log) findInQueue(queue *readQueue, query cut.Query, done func(*cut.Cut, error)) {
	isByNumber := query.MinSealedAt == 0 && query.MinWatermark == 0 && query.MinPosition == 0 && query.MinNumber < l.recent[0].Number
	if isByNumber {
		if found, isCached := l.foundCuts.findValue(query.MinNumber); isCached {
			done(found, nil)
			return
		}
	}
	var found *cut.Cut
	l.scanInQueue(queue, query, func(first *cut.Cut) bool {
		found = first
		return false
	}, func(err error) {
		if err == nil && isByNumber {
			l.foundCuts.addValue(query.MinNumber, found)
		}
		done(found, err)
	})
}
