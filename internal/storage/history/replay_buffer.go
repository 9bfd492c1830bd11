package history

import (
	"cmp"
	"slices"
	"sync"
	"time"
	"weak"
)

// Files are sorted by key, and a feed needs their versions by revision, in many small pages. A replay therefore works
// like the merge phase of an external sort (journal/feed-replay.md):
//
//  1. The first page of a range in a file takes one sequential pass over that range, which collects a changeRun. That
//     is the rest of the file if the memory allows, and otherwise the earliest versions that fit.
//  2. Each further page is a copy of the next chunks of that run, and frees the chunks before it.
//  3. Above its limit, the buffer shortens its longest runs. Evicting whole runs instead would fail for a feed of many
//     cells: it reads them in turn, so the least recently used run is always the one that it needs next.
//
// A file is immutable, and each read checks the floor and the position itself, so nothing invalidates a run.
const (
	// maxRunBytes exceeds the usual delta. It bounds the memory of a pass in progress.
	maxRunBytes = 32 << 20
	// maxRunCount bounds the runs that a read examines.
	maxRunCount = 4096
	// A run is freed once it has had no read for runTimeout. After its last page, only a reader that has used a part of
	// that page needs it again, so finishedRunTimeout applies.
	runTimeout         = 30 * time.Second
	finishedRunTimeout = time.Second
)

// ReplayBuffer holds the runs from which the histories of a node serve the feeds that are behind. It is safe for
// concurrent use. Its zero value keeps nothing until the first Resize.
type ReplayBuffer struct {
	mutex sync.Mutex
	// runs is ordered by the time of addition.
	runs                   []*bufferedRun
	totalBytes, limitBytes int64
	// now is the argument of the last Resize.
	now time.Duration
}

// runOrigin identifies versions that never change: those of a delta, or those that a history has absorbed at
// mergeRevision.
type runOrigin struct {
	delta         weak.Pointer[tableFile]
	absorber      weak.Pointer[History]
	mergeRevision int64
}

type runKey struct {
	runOrigin
	start, end string
}

type bufferedRun struct {
	changeRun
	key    runKey
	readAt time.Duration
	// isFinished is set if the last page that was read reaches the end of the run.
	isFinished bool
}

// Resize sets the limit, and frees the runs that have timed out by now, a monotonic time. It must be called regularly.
func (b *ReplayBuffer) Resize(limitBytes int64, now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.limitBytes = limitBytes
	b.now = now
	b.removeRuns(func(run *bufferedRun) bool {
		return now-run.readAt > runTimeout || run.isFinished && now-run.readAt > finishedRunTimeout
	})
	b.enforceLimit()
}

// readPage returns the first page of query in origin. Unless b has that, it calls collectRun with a query that may have
// a higher MaxBytes. b may be nil.
func (b *ReplayBuffer) readPage(
	origin runOrigin, query *ChangeQuery, collectRun func(*ChangeQuery) (changeRun, error),
) (ChangePage, error) {
	// A MaxBytes of 1 continues a large revision, from a key that no other query has.
	if b == nil || query.MaxBytes <= 1 {
		run, err := collectRun(query)
		return run.copyPage(query), err
	}
	key := runKey{runOrigin: origin, start: string(query.Range.Start), end: string(query.Range.End)}
	buffered, run, shareBytes := b.findRun(key, query.After)
	if buffered != nil {
		page := run.copyPage(query)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		buffered.isFinished = page.Position >= buffered.position
		return page, nil
	}
	extended := query
	if shareBytes > max(query.MaxBytes, SmallPageBytes) {
		extended = &ChangeQuery{Range: query.Range, After: query.After, MaxBytes: shareBytes}
	}
	run, err := collectRun(extended)
	if err != nil {
		return ChangePage{}, err
	}
	page := run.copyPage(query)
	if run.passedBytes > query.MaxBytes && run.position > query.After {
		b.addRun(&bufferedRun{changeRun: run, key: key, isFinished: page.Position >= run.position})
	}
	return page, nil
}

// findRun returns the run of key that continues after, and an immutable copy of it. If there is none, it returns the
// size for a new run.
func (b *ReplayBuffer) findRun(key runKey, after int64) (found *bufferedRun, copied changeRun, shareBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	readerCount := int64(1)
	for _, run := range b.runs {
		// Of the runs of several readers, the one that starts last belongs to the caller.
		if run.key == key && run.after <= after && after < run.position && (found == nil || run.after > found.after) {
			found = run
		}
		if !run.isFinished {
			readerCount++
		}
	}
	if found == nil {
		// On average, a run has half of its initial size.
		return nil, changeRun{}, int(min(2*b.limitBytes/readerCount, b.limitBytes, maxRunBytes))
	}
	b.totalBytes -= found.sizeBytes
	found.dropThrough(after)
	b.totalBytes += found.sizeBytes
	found.readAt = b.now
	return found, found.changeRun, 0
}

func (b *ReplayBuffer) addRun(added *bufferedRun) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	added.readAt = b.now
	b.runs = append(b.runs, added)
	b.totalBytes += added.sizeBytes
	b.enforceLimit()
}

// enforceLimit requires the mutex.
func (b *ReplayBuffer) enforceLimit() {
	if b.totalBytes <= b.limitBytes && len(b.runs) <= maxRunCount {
		return
	}
	if b.removeRuns(func(run *bufferedRun) bool { return run.isFinished }); len(b.runs) > maxRunCount {
		idlest := slices.MinFunc(b.runs, func(a, b *bufferedRun) int { return cmp.Compare(a.readAt, b.readAt) })
		b.removeRuns(func(run *bufferedRun) bool { return run == idlest })
	}
	// From the shortest run to the longest, each keeps at most an equal share of what the earlier ones have left.
	bySize := slices.SortedStableFunc(slices.Values(b.runs), func(a, b *bufferedRun) int { return cmp.Compare(a.sizeBytes, b.sizeBytes) })
	b.totalBytes = 0
	for index, run := range bySize {
		if shareBytes := (b.limitBytes - b.totalBytes) / int64(len(bySize)-index); run.sizeBytes > shareBytes {
			run.shrinkTo(shareBytes)
		}
		b.totalBytes += run.sizeBytes
	}
}

// removeRuns requires the mutex.
func (b *ReplayBuffer) removeRuns(isRemoved func(*bufferedRun) bool) {
	b.runs = slices.DeleteFunc(b.runs, func(run *bufferedRun) bool {
		if !isRemoved(run) {
			return false
		}
		b.totalBytes -= run.sizeBytes
		return true
	})
}
