package cutlog

import (
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/muralto/cutline/internal/checkpoint"
	"github.com/muralto/cutline/internal/codec"
	"github.com/muralto/cutline/internal/cut"
)

// view is an immutable snapshot of a Log, for one read on a worker.
type view struct {
	sealed  []segment
	open    *segment // may be nil
	version *checkpoint.Version
	cache   *segmentCache
}

func (v *view) getSegmentCount() int {
	if v.open == nil {
		return len(v.sealed)
	}
	return len(v.sealed) + 1
}

func (v *view) getSegment(index int) *segment {
	if index == len(v.sealed) {
		return v.open
	}
	return &v.sealed[index]
}

func (v *view) scan(query *cut.Query, visit func(*cut.Cut) bool) error {
	index, err := v.findStart(query)
	isFound, isDone := false, false
	for ; err == nil && !isDone && index < v.getSegmentCount(); index++ {
		err = v.visitSegment(index, func(current *cut.Cut) bool {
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
	low := sort.Search(v.getSegmentCount(), func(index int) bool {
		isPossible, _ := query.Evaluate(v.getSegment(index).last)
		return isPossible
	})
	high := sort.Search(v.getSegmentCount()-1, func(index int) bool {
		_, isCertain := query.Evaluate(v.getSegment(index).last)
		return isCertain
	})
	for low < high {
		middle, isSatisfied := (low+high+1)/2, false
		if err := v.visitSegment(middle, func(keyframe *cut.Cut) bool {
			isSatisfied = query.IsSatisfiedBy(keyframe)
			return false
		}); err != nil {
			return 0, err
		}
		if isSatisfied {
			high = middle - 1
		} else {
			low = middle
		}
	}
	return low, nil
}

func (v *view) visitSegment(index int, visit func(*cut.Cut) bool) error {
	entry := v.getSegment(index)
	data := entry.data
	if data == nil {
		data = v.cache.find(entry.location)
	}
	if data == nil {
		var err error
		if data, err = readSegment(v.version, entry.location); err != nil {
			return fmt.Errorf("read cuts %d to %d: %w", entry.firstNumber, entry.last.Number, err)
		}
		v.cache.add(entry.location, data)
	}
	return data.Visit(visit)
}

const cachedSegmentCount = 16

// segmentCache holds the most recently used segments of files. It is safe for
// concurrent use.
type segmentCache struct {
	mutex   sync.Mutex
	entries []cachedSegment // least recently used first
}

type cachedSegment struct {
	location location
	data     cut.Segment
}

// find returns the segment at source, or nil.
func (c *segmentCache) find(source location) cut.Segment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.entries, func(entry cachedSegment) bool { return entry.location == source })
	if index < 0 {
		return nil
	}
	entry := c.entries[index]
	c.entries = append(slices.Delete(c.entries, index, index+1), entry)
	return entry.data
}

func (c *segmentCache) add(source location, data cut.Segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.entries) == cachedSegmentCount {
		c.entries = slices.Delete(c.entries, 0, 1)
	}
	c.entries = append(c.entries, cachedSegment{location: source, data: data})
}
