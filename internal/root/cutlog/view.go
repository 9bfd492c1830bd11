package cutlog

import (
	"fmt"
	"sort"
	"sync/atomic"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// fileCaches is what the views of a Log share.
type fileCaches struct {
	summaries atomic.Pointer[manifestSummary]
	indexes   cache[uint64, []segment]
	segments  cache[location, []byte]
}

type manifestSummary struct {
	manifest *checkpoint.Manifest
	files    []logFile
}

// view is an immutable snapshot of a Log, for one read on a worker. It numbers the segments
// of its files, and then those in memory, from 0.
type view struct {
	version   *checkpoint.Version
	unwritten []segment
	caches    *fileCaches

	files        []logFile
	writtenCount int
}

func (v *view) loadFiles() error {
	summary := v.caches.summaries.Load()
	if summary == nil || summary.manifest != v.version.Manifest {
		files, err := decodeFiles(v.version.Manifest)
		if err != nil {
			return err
		}
		summary = &manifestSummary{manifest: v.version.Manifest, files: files}
		v.caches.summaries.Store(summary)
	}
	if v.files = summary.files; len(v.files) > 0 {
		last := &v.files[len(v.files)-1]
		// A checkpoint may have written segments that the loop still holds.
		for len(v.unwritten) > 0 && v.unwritten[0].last.Number <= last.last.Number {
			v.unwritten = v.unwritten[1:]
		}
		v.writtenCount = last.endIndex
	}
	return nil
}

func (v *view) getSegmentCount() int { return v.writtenCount + len(v.unwritten) }

func (v *view) loadIndex(file *logFile) ([]segment, error) {
	return v.caches.indexes.loadValue(file.Number, func() ([]segment, error) { return readIndex(v.version, file) })
}

// searchSegments returns the index of the first segment whose last cut matches, or the number
// of segments. If a cut matches, every later one must. It reads the index of at most one file.
func (v *view) searchSegments(matches func(cut.Header) bool) (int, error) {
	segments, firstIndex := v.unwritten, v.writtenCount
	if index := sort.Search(len(v.files), func(index int) bool { return matches(v.files[index].last) }); index < len(v.files) {
		var err error
		if segments, err = v.loadIndex(&v.files[index]); err != nil {
			return 0, err
		}
		firstIndex = v.files[index].endIndex - len(segments)
	}
	return firstIndex + sort.Search(len(segments), func(index int) bool { return matches(segments[index].last) }), nil
}

func (v *view) scanCuts(query *cut.Query, visit func(*cut.Cut) bool) error {
	if err := v.loadFiles(); err != nil {
		return err
	}
	index, err := v.findStart(query)
	isFound, isDone := false, false
	for ; err == nil && !isDone && index < v.getSegmentCount(); index++ {
		err = v.visitSegment(index, query.MinNumber, func(current *cut.Cut) bool {
			isFound = isFound || query.IsSatisfiedBy(current)
			isDone = isFound && !visit(current)
			return !isDone
		})
	}
	if err == nil && !isFound {
		return fmt.Errorf("%w: the cut log holds no cut that satisfies %+v", codec.ErrCorrupt, *query)
	}
	return err
}

// findStart returns the index of a segment such that the first cut that satisfies
// query is in it, or is the keyframe of its successor. The index entries decide
// every query except one on the position of a key, which they only narrow down.
func (v *view) findStart(query *cut.Query) (int, error) {
	low, err := v.searchSegments(func(last cut.Header) bool {
		isPossible, _ := query.Evaluate(last)
		return isPossible
	})
	if err != nil {
		return 0, err
	}
	high, err := v.searchSegments(func(last cut.Header) bool {
		_, isCertain := query.Evaluate(last)
		return isCertain
	})
	for high = min(high, v.getSegmentCount()-1); err == nil && low < high; {
		middle, isSatisfied := (low+high+1)/2, false
		err = v.visitSegment(middle, 0, func(keyframe *cut.Cut) bool {
			isSatisfied = query.IsSatisfiedBy(keyframe)
			return false
		})
		if isSatisfied {
			high = middle - 1
		} else {
			low = middle
		}
	}
	return low, err
}

// visitSegment may omit the cuts below minNumber.
func (v *view) visitSegment(index int, minNumber uint64, visit func(*cut.Cut) bool) error {
	if index >= v.writtenCount {
		return v.unwritten[index-v.writtenCount].data.VisitFrom(minNumber, visit)
	}
	file := &v.files[sort.Search(len(v.files), func(fileIndex int) bool { return v.files[fileIndex].endIndex > index })]
	segments, err := v.loadIndex(file)
	if err != nil {
		return err
	}
	entry := &segments[index-(file.endIndex-file.segmentCount)]
	data, err := v.caches.segments.loadValue(entry.location, func() ([]byte, error) { return readSealed(v.version, entry.location) })
	if err != nil {
		return fmt.Errorf("read the segment that ends with cut %d: %w", entry.last.Number, err)
	}
	return cut.Segment(data).VisitFrom(minNumber, visit)
}
