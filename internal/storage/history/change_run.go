package history

import (
	"slices"
	"sync"

	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/timeslice"
)

// A chunk of a run ends with the revision at which it has runChunkBytes. Most thus fit an allocation of 16 KiB.
const runChunkBytes = 15 << 10

// changeRun holds the versions of one range in (after, position], ordered by revision and key. It also holds the
// versions of revision position+1 whose keys are below nextKey. The content of its chunks is immutable.
type changeRun struct {
	after, position int64
	nextKey         []byte
	chunks          []runChunk
	// sizeBytes is the memory of chunks.
	sizeBytes int64
	// passedBytes is the size of all versions that were read to collect the run.
	passedBytes int
}

// runChunk holds whole revisions, in the format of ChangePage.Entries.
type runChunk struct {
	entries                     []byte
	firstRevision, lastRevision int64
}

// copyPage returns the first page of query, whose After must not be below r.after.
func (r *changeRun) copyPage(query *ChangeQuery) ChangePage {
	page := ChangePage{Position: r.position, NextKey: slices.Clone(r.nextKey)}
	page.Entries = make([]byte, 0, min(int64(query.MaxBytes+query.MaxBytes/16), r.sizeBytes))
	limit := pageLimit{maxBytes: query.MaxBytes, partBytes: query.getPartBytes()}
	for _, chunk := range r.chunks {
		for remaining := chunk.entries; len(remaining) > 0; {
			key, body, rest, _ := splitChangeEntry(remaining)
			if revision := record.GetRevision(body); revision > query.After {
				if !limit.admitVersion(&page, key, revision) {
					return page
				}
				page.Entries = append(page.Entries, remaining[:len(remaining)-len(rest)]...)
			}
			remaining = rest
		}
	}
	return page
}

// dropThrough frees the leading chunks that have no version above revision.
func (r *changeRun) dropThrough(revision int64) {
	count := 0
	for ; count < len(r.chunks) && r.chunks[count].lastRevision <= revision; count++ {
		r.after = r.chunks[count].lastRevision
		r.sizeBytes -= int64(cap(r.chunks[count].entries))
	}
	if count > 0 {
		// A reader may still use the old array.
		r.chunks = slices.Clone(r.chunks[count:])
	}
}

// shrinkTo frees trailing chunks until r has at most maxBytes.
func (r *changeRun) shrinkTo(maxBytes int64) {
	count := len(r.chunks)
	for ; count > 0 && r.sizeBytes > maxBytes; count-- {
		r.position = r.chunks[count-1].firstRevision - 1
		r.nextKey = nil
		r.sizeBytes -= int64(cap(r.chunks[count-1].entries))
	}
	r.chunks = slices.Clone(r.chunks[:count])
}

// runCollector turns the versions of one pass, which arrive in key order, into a changeRun.
type runCollector struct {
	// query.MaxBytes is the intended size of the run, which may have twice as much.
	query *ChangeQuery
	// collected holds the versions through its Position. Those of one revision are in key order.
	collected ChangePage
	// No version of the range is in (collected.Position, nextRevision).
	nextRevision int64
	// collected is shortened once it exceeds overflowBytes.
	overflowBytes int
	passedBytes   int
}

var runCollectorPool = sync.Pool{New: func() any { return new(runCollector) }}

// newRunCollector returns a collector of the versions of query through position, in a source that is complete through
// lastRevision. The caller must end it with finishRun.
func newRunCollector(query *ChangeQuery, position, lastRevision int64, expectedBytes int) *runCollector {
	collector := runCollectorPool.Get().(*runCollector)
	*collector = runCollector{
		query: query, nextRevision: lastRevision + 1, overflowBytes: 2 * query.MaxBytes,
		collected: ChangePage{Entries: slices.Grow(collector.collected.Entries[:0], expectedBytes), Position: position},
	}
	return collector
}

// addVersion reports whether the run may have a later key.
func (c *runCollector) addVersion(version *entry) (shouldContinue bool) {
	c.passedBytes += len(version.key) + len(version.body)
	if version.revision > c.collected.Position {
		// Once collected.NextKey is set, all further keys are above it, so this leaves no gap in the last revision.
		c.nextRevision = min(c.nextRevision, version.revision)
	} else if version.revision > c.query.After {
		c.collected.Entries = appendChangeEntry(c.collected.Entries, version.key, version.body)
		if len(c.collected.Entries) > c.overflowBytes {
			c.dropLatestVersions()
		}
	}
	// If the run is full within its lowest possible revision, no further key belongs to it. Without this exit, each
	// part of a large revision would read all later parts.
	return c.collected.Position > c.query.After
}

func (c *runCollector) dropLatestVersions() {
	page := &c.collected
	unsortedPosition := page.Position
	if page.sortEntries(c.query); page.Position < unsortedPosition {
		c.nextRevision = page.Position + 1
	}
	c.overflowBytes = max(c.overflowBytes, 2*len(page.Entries))
	if page.Position == c.query.After+1 {
		// The page has one revision, so sorting removes nothing until it exceeds a part.
		c.overflowBytes = len(page.Entries) + c.query.getPartBytes()
	}
}

// finishRun sorts the collected versions by revision, and releases c.
func (c *runCollector) finishRun() changeRun {
	defer runCollectorPool.Put(c)
	run := changeRun{after: c.query.After, position: c.nextRevision - 1, nextKey: c.collected.NextKey, passedBytes: c.passedBytes}
	entries := c.collected.Entries
	s := sorterPool.Get().(*sorter)
	defer sorterPool.Put(s)
	items := s.sortByRevision(entries)
	var chunk []byte
	for start, index := 0, 0; index < len(items); index++ {
		if index%prefetchedEntryCount == 0 {
			var batch cpucache.Batch
			for next := index + prefetchedEntryCount; next < min(len(items), index+2*prefetchedEntryCount); next++ {
				cpucache.AddSlice(&batch, entries[items[next].location:], entryPrefetchBytes)
			}
			batch.PrefetchRanges()
		}
		timeslice.YieldEvery(sortedEntriesPerSlice, index)
		remaining := entries[items[index].location:]
		_, _, rest, _ := splitChangeEntry(remaining)
		chunk = append(chunk, remaining[:len(remaining)-len(rest)]...)
		revision := items[index].abbreviatedKey
		if index+1 == len(items) || len(chunk) >= runChunkBytes && items[index+1].abbreviatedKey != revision {
			added := runChunk{entries: slices.Clone(chunk), firstRevision: int64(items[start].abbreviatedKey), lastRevision: int64(revision)}
			run.chunks = append(run.chunks, added)
			run.sizeBytes += int64(cap(added.entries))
			chunk, start = chunk[:0], index+1
		}
	}
	return run
}

// sortByRevision returns the revision and the offset of each of entries, sorted stably by revision. The result is
// valid until the next use of s.
func (s *sorter) sortByRevision(entries []byte) []sortItem {
	for remaining := entries; len(remaining) > 0; {
		_, body, rest, _ := splitChangeEntry(remaining)
		s.items = append(s.items, sortItem{uint64(record.GetRevision(body)), address(len(entries) - len(remaining))})
		s.countSteps(1)
		remaining = rest
	}
	items := s.items
	if s.items = s.items[:0]; len(items) > 0 {
		s.scratch = slices.Grow(s.scratch[:0], len(items))
		s.sortByRadix(items)
	}
	return items
}
