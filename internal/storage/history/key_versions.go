package history

import (
	"errors"
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

// ErrRetentionOutdated reports that files were collected under a later retention than the caller's,
// whose list of pins may therefore be incomplete.
var ErrRetentionOutdated = errors.New("the node has not received the current pins from the root")

// ReadKeyVersions is ReadChanges for a query of one key, but omits what is no longer
// retained. Of the versions through floor it returns those that are live at floor or at
// one of the sorted pinned positions. A delete between two such positions becomes a tombstone
// with Version 0, whose Revision is an upper bound, and whose CreateRevision is that of the deleted row.
//
// If the state at query.After has been collected, the key may or may not have existed there. The page can then start
// with an assumed tombstone, whose CreateRevision is 0. It is a delete only for a reader that knows that the key existed.
func (v *View) ReadKeyVersions(query ChangeQuery, floor int64, pinned []int64, position int64) (ChangePage, error) {
	files, err := v.getLayout()
	if err != nil {
		return ChangePage{}, err
	}
	if err := files.checkVersionsAfter(query.After); err != nil {
		return ChangePage{}, err
	}
	oldest := files.getOldestGaplessPosition(query.Range)
	if floor = max(floor, min(oldest, files.gap.LostBefore)); oldest > max(floor, query.After) {
		return ChangePage{}, fmt.Errorf("%w: its floor is %d, and versions through %d were collected",
			ErrRetentionOutdated, floor, oldest)
	}
	floor = min(floor, position)
	if query.After >= floor {
		return v.ReadChanges(query, position)
	}
	pinnedCount, _ := slices.BinarySearch(pinned, floor)
	page, err := v.readRetainedVersions(query, append(pinned[:pinnedCount:pinnedCount], floor))
	if err != nil {
		return ChangePage{}, err
	}
	if page.Position < floor {
		page.HasMore = true
		return page, nil
	}
	// The floor keeps rising, so the page must continue beyond it.
	query.After = floor
	rest, err := v.ReadChanges(query, position)
	rest.Entries = append(page.Entries, rest.Entries...)
	return rest, err
}

// ReadRemainingKeyVersions is ReadKeyVersions for a caller whose pins are current although versions above its
// floor may have been collected.
func (v *View) ReadRemainingKeyVersions(query ChangeQuery, floor int64, pinned []int64, position int64) (ChangePage, error) {
	files, err := v.getLayout()
	if err != nil {
		return ChangePage{}, err
	}
	return v.ReadKeyVersions(query, max(floor, files.getOldestGaplessPosition(query.Range)), pinned, position)
}

// readRetainedVersions returns how the key of query differs from each of the sorted positions to the next.
func (v *View) readRetainedVersions(query ChangeQuery, positions []int64) (ChangePage, error) {
	page, key := ChangePage{Position: query.After}, query.Range.Start
	previous, err := v.readLiveRecord(query.Range, query.After)
	// A reader that resumes at a collected position may have received a put last.
	mayBeLive := previous != nil || errors.Is(err, ErrExpired)
	if err != nil && !errors.Is(err, ErrExpired) {
		return ChangePage{}, err
	}
	appendVersion := func(version *record.Record) {
		if version.Revision > page.Position {
			page.Entries = appendChangeEntry(page.Entries, key, version.AppendBody(nil))
		}
	}
	for _, position := range positions {
		if position <= query.After || len(page.Entries) >= query.MaxBytes {
			continue
		}
		live, err := v.readLiveRecord(query.Range, position)
		tombstone := record.Record{Deleted: true, Revision: position}
		if previous != nil {
			tombstone.CreateRevision = previous.CreateRevision
		}
		switch {
		case errors.Is(err, ErrExpired):
			// The pin was deleted.
			continue
		case err != nil:
			return ChangePage{}, err
		case live != nil:
			if mayBeLive && live.CreateRevision > page.Position {
				tombstone.Revision = live.CreateRevision - 1
				appendVersion(&tombstone)
			}
			appendVersion(live)
		case mayBeLive:
			appendVersion(&tombstone)
		}
		page.Position = position
		previous, mayBeLive = live, live != nil
	}
	return page, nil
}

// readLiveRecord returns a copy of the record of key, a range of one key, at position, or nil if it is absent.
func (v *View) readLiveRecord(key keyspace.Range, position int64) (found *record.Record, err error) {
	err = v.Read(key, position, func(live *record.Record) bool {
		found = new(*live)
		found.Key, found.Value = key.Start, slices.Clone(live.Value)
		return false
	})
	return found, err
}

// getOldestGaplessPosition returns the lowest position at which key, a range of one key, is
// readable, and after which none of its versions was collected.
func (l *layout) getOldestGaplessPosition(key keyspace.Range) int64 {
	oldest := l.headRevision
	for index := len(l.deltas) - 1; index >= 0 && l.deltas[index].revision >= oldest && l.deltas[index].coversRange(key); index-- {
		oldest = min(oldest, l.deltas[index].afterRevision)
	}
	if span := l.absorbed.findSpan(key); oldest < span.revision {
		return span.Floor
	}
	if _, isReadable := l.findChain(key, oldest); isReadable {
		return oldest
	}
	later := l.bases[countThrough(l.bases, oldest):]
	return later[slices.IndexFunc(later, func(base *tableFile) bool { return base.coversRange(key) })].revision
}
