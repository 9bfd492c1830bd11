package namespace

import (
	"bytes"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

// A compaction only raises the floor. Writes then purge the rows of earlier events in bounded steps, oldest first. They also
// purge events that are too old or exceed the quota, and raise the floor accordingly.
const (
	// minEventAge, in microseconds, protects recent events from any purge. A read that continues over several pages, and a
	// watch that is merely behind by its delivery, therefore do not fail at a concurrent compaction.
	minEventAge = 10_000_000
	// maxEventAge, in microseconds, is the age from which a write purges an event without a compaction.
	maxEventAge = 3600_000_000
	// maxPurgeCount bounds the events or rows that one command removes, to about 2 ms.
	maxPurgeCount = 1024
	// minPurgeBytes lets each write remove a few small events more than it adds.
	minPurgeBytes = 1 << 10
	// maxPurgeBytes is the budget of a command that only purges.
	maxPurgeBytes = 16 << 20
)

func (e *editor) compactHistory(revision int64) Status {
	switch {
	case revision <= e.state.floor:
		return StatusCompacted
	case revision > e.state.revision:
		return StatusFutureRevision
	}
	e.state.floor = revision
	return StatusOK
}

// purgeEvents removes about budgetBytes of the events that are due, and reports whether more are.
func (e *editor) purgeEvents(budgetBytes int64) (hasMore bool) {
	events := e.buildRange(eventSection, keyspace.Range{})
	targetBytes := e.state.historyBytes - budgetBytes
	var oldest record.Record
	for purgedCount := 0; e.findFirstRow(events, &oldest); purgedCount++ {
		position := parsePositionKey(e.getSuffix(eventSection, &oldest))
		if !e.isPurgeDue(position.Revision, e.store.GetRevision()-oldest.Revision) {
			return false
		}
		if purgedCount == maxPurgeCount || e.state.historyBytes <= targetBytes {
			return true
		}
		e.purgeEvent(position, bytes.Clone(oldest.Value))
	}
	return false
}

// isPurgeDue keeps the events of the current revision, because the floor cannot exceed that revision.
func (e *editor) isPurgeDue(revision, age int64) bool {
	if age < minEventAge || revision >= e.state.revision {
		return false
	}
	return revision < e.state.floor || age > maxEventAge || e.state.getLiveBytes()+e.state.historyBytes > e.quotaBytes
}

func (e *editor) purgeEvent(position Position, key []byte) {
	e.deleteHistoryRow(e.buildEventKey(position))
	e.deleteHistoryRow(e.buildHistoryKey(key, position))
	if current := e.findCurrentVersion(key); !current.exists() && current.position == position {
		e.store.DeleteRow(e.buildKey(metadataSection, key))
	}
	e.state.purgedRevision = max(e.state.purgedRevision, position.Revision)
	e.state.floor = max(e.state.floor, position.Revision+1)
}

func (e *editor) deleteHistoryRow(key []byte) {
	if e.rows.FindRow(key, &e.found) {
		e.state.historyBytes -= measureRow(key, e.found.Value)
		e.store.DeleteRow(key)
	}
}
