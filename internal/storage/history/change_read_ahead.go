package history

import (
	"bytes"
	"slices"
	"sync"
	"weak"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

const (
	// One pass over a delta collects readAheadFactor pages, and at most maxChangeRunBytes.
	readAheadFactor   = 64
	maxChangeRunBytes = 2 << 20
	// maxReadAheadCacheBytes bounds the runs of a ChangeReadAhead, and maxChangeRunCount the runs that a read examines.
	maxReadAheadCacheBytes = 32 << 20
	maxChangeRunCount      = 256
)

// ChangeReadAhead lets consecutive small pages of changes share one pass over a delta. A delta is immutable, and each
// read checks the floor and the position itself, so nothing invalidates a run. Its zero value is empty, and it is
// safe for concurrent use.
type ChangeReadAhead struct {
	mutex sync.Mutex
	// runs are ordered by their last use.
	runs       []*changeRun
	totalBytes int
}

// changeRun is an immutable page of the versions of keys in delta that are above after.
type changeRun struct {
	delta weak.Pointer[tableFile]
	keys  keyspace.Range
	after int64
	page  ChangePage
}

// readDeltaPage is readDeltaChanges through Config.ReadAhead.
func (v *View) readDeltaPage(delta *tableFile, query *ChangeQuery) (ChangePage, error) {
	cache := v.history.config.ReadAhead
	if cache == nil || query.MaxBytes <= 1 || query.MaxBytes >= maxChangeRunBytes/2 {
		return v.readDeltaChanges(delta, query)
	}
	run := cache.takeRun(delta, query)
	if run == nil {
		extended := *query
		extended.MaxBytes = min(readAheadFactor*query.MaxBytes, maxChangeRunBytes)
		extended.MaxPartBytes = query.getPartBytes()
		page, err := v.readDeltaChanges(delta, &extended)
		if err != nil || len(page.Entries) <= query.MaxBytes {
			return page, err
		}
		keys := keyspace.Range{Start: bytes.Clone(query.Range.Start), End: bytes.Clone(query.Range.End)}
		run = &changeRun{delta: weak.Make(delta), keys: keys, after: query.After, page: page}
	}
	page := run.copyPage(query)
	if page.Position < run.page.Position {
		cache.addRun(run)
	}
	return page, nil
}

// copyPage returns the first page of query, whose After must lie within r.
func (r *changeRun) copyPage(query *ChangeQuery) ChangePage {
	var references []entryReference
	sizeBytes := 0
	for remaining := r.page.Entries; len(remaining) > 0; {
		_, body, rest, _ := splitChangeEntry(remaining)
		current := entryReference{record.GetRevision(body), len(references), remaining[:len(remaining)-len(rest)]}
		remaining = rest
		if current.revision <= query.After {
			continue
		}
		// The first version beyond the page gives appendSortedEntries its position.
		isBeyondPage := sizeBytes >= query.MaxBytes && current.revision != references[len(references)-1].revision
		references = append(references, current)
		if isBeyondPage {
			break
		}
		sizeBytes += len(current.encoded)
	}
	page := ChangePage{Entries: make([]byte, 0, sizeBytes), Position: r.page.Position, NextKey: bytes.Clone(r.page.NextKey)}
	page.appendSortedEntries(references, query.MaxBytes, query.getPartBytes())
	return page
}

// takeRun removes and returns a run that continues query in delta, or returns nil.
func (c *ChangeReadAhead) takeRun(delta *tableFile, query *ChangeQuery) *changeRun {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	identity := weak.Make(delta)
	for index, run := range slices.Backward(c.runs) {
		if run.delta == identity && run.after <= query.After && query.After < run.page.Position && run.keys.Equal(query.Range) {
			c.removeRun(index)
			return run
		}
	}
	return nil
}

// addRun adds run, and evicts the least recently used runs beyond the limits.
func (c *ChangeReadAhead) addRun(run *changeRun) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runs = append(c.runs, run)
	c.totalBytes += cap(run.page.Entries)
	for c.totalBytes > maxReadAheadCacheBytes || len(c.runs) > maxChangeRunCount {
		c.removeRun(0)
	}
}

// removeRun requires the mutex.
func (c *ChangeReadAhead) removeRun(index int) {
	c.totalBytes -= cap(c.runs[index].page.Entries)
	c.runs = slices.Delete(c.runs, index, index+1)
}
