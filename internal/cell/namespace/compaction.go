package namespace

import (
	"github.com/muralto/cutline/internal/model/keyspace"
)

// A compaction only raises the floor. Writes then purge the rows of earlier events in bounded steps, oldest first. They also
// purge events that are too old or exceed the quota, and raise the floor accordingly. The leader of the cell purges what they leave; see IsStepDue.
const (
	// minEventAge, in microseconds, protects recent events from any purge. A read that continues over several pages, and a
	// watch that is merely behind by its delivery, therefore do not fail at a concurrent compaction.
	minEventAge = 10_000_000
	// maxEventAge, in microseconds, is the age from which a write purges an event without a compaction.
	maxEventAge = 3600_000_000
	// maxPurgeCount bounds the events or rows that one command removes, to about 2 ms.
	maxPurgeCount = 1024
	// purgeStepBytes is the growth of the history after which a write purges, so that small writes share one search.
	purgeStepBytes = 32 << 10
	purgeBatchSize = 32
	// maxPurgeBytes is the budget of a command that only purges.
	maxPurgeBytes = 16 << 20
	// maxKeptRevisionBytes is the history of the current revision that no purge reduces.
	maxKeptRevisionBytes = 4 << 20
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

// purgeAfterWrite follows a write that has raised the history from initialBytes. It purges twice as fast as the history grows.
func (e *editor) purgeAfterWrite(initialBytes int64) {
	stepBytes := min(purgeStepBytes, max(e.quotaBytes/16, 1))
	if stepCount := e.state.historyBytes/stepBytes - initialBytes/stepBytes; stepCount > 0 {
		e.purgeEvents(2 * stepCount * stepBytes)
	}
}

// purgeEvents removes about budgetBytes of the events that are due, and reports whether more are.
func (e *editor) purgeEvents(budgetBytes int64) (hasMore bool) {
	targetBytes := e.state.historyBytes - budgetBytes
	var batch [purgeBatchSize]storedEvent
	for purgedCount := 0; ; {
		oldest := e.listOldestEvents(batch[:0], e.store.GetRevision())
		for _, event := range oldest {
			if !e.isPurgeDue(event.position.Revision, event.age) {
				return false
			}
			// Under an intent, the purge would get the cell revision of the first step, and change the snapshots of running reads.
			if purgedCount == maxPurgeCount || e.state.historyBytes <= targetBytes || e.store.HasIntent() {
				return true
			}
			e.purgeEvent(event.position, event.key)
			purgedCount++
		}
		if len(oldest) < len(batch) {
			return false
		}
	}
}

// IsStepDue reports whether a KindPurge at the cell revision now would continue a pending write of the namespace of target,
// or free events that are compacted or exceed its quota. An idle namespace keeps those that are merely old.
func IsStepDue(rows Rows, target *Target, now int64) bool {
	e := takeEditor(rows, target.Prefix)
	defer e.releaseEditor()
	e.quotaBytes = target.QuotaBytes
	if e.loadState(target); e.state.phase != phaseOpen {
		return false
	}
	if e.isPending() {
		return true
	}
	// A batch of one event is cheaper, but can only rule a purge out.
	var batch [purgeBatchSize]storedEvent
	oldest := e.listOldestEvents(batch[:0:1], now)
	if len(oldest) == 0 || !e.isPurgeDue(oldest[0].position.Revision, minEventAge) {
		return false
	}
	return e.listOldestEvents(batch[:0], now)[0].age >= minEventAge
}

type storedEvent struct {
	position Position
	key      []byte
	// age is in microseconds.
	age int64
}

// listOldestEvents fills the capacity of events, whose keys are valid until e.value changes.
func (e *editor) listOldestEvents(events []storedEvent, now int64) []storedEvent {
	e.value = e.value[:0]
	for row := range e.rows.ScanRows(e.buildRange(eventSection, keyspace.Range{})) {
		e.value = append(e.value, row.Value...)
		events = append(events, storedEvent{
			position: parsePositionKey(e.getSuffix(eventSection, row)), key: e.value[len(e.value)-len(row.Value):],
			age: now - row.Revision,
		})
		if len(events) == cap(events) {
			break
		}
	}
	if e.hasCorrectedRules && len(events) > 0 {
		e.limitEventAges(events, now)
	}
	return events
}

// limitEventAges counts the age of each of events from the last step of its revision, at which that has taken effect.
func (e *editor) limitEventAges(events []storedEvent, now int64) {
	if last := &events[len(events)-1]; len(events) == cap(events) {
		// Its revision may continue beyond events, and then has ended before the first event of the next one.
		later := keyspace.Range{Start: Position{Revision: last.position.Revision + 1}.appendKey(nil)}
		if e.findFirstRow(e.buildRange(eventSection, later), &e.found) {
			last.age = min(last.age, now-e.found.Revision)
		} else if e.state.purgedRevision < last.position.Revision && last.position.Revision == e.state.revision {
			// The last step of the current revision has written the state row, as each purge does.
			e.rows.FindRow(e.buildKey(stateSection, nil), &e.found)
			last.age = min(last.age, now-e.found.Revision)
		}
	}
	for index := len(events) - 2; index >= 0; index-- {
		if events[index].position.Revision == events[index+1].position.Revision {
			events[index].age = min(events[index].age, events[index+1].age)
		}
	}
}

// isPurgeDue keeps the events of the current revision, from which clients start watches, unless they are large and exceed
// the quota. After a deletion of all keys, a full node would accept no write that ends that revision.
func (e *editor) isPurgeDue(revision, age int64) bool {
	if age < minEventAge || revision > e.state.revision {
		return false
	}
	exceedsQuota := e.state.getLiveBytes()+e.state.historyBytes > e.quotaBytes
	if revision == e.state.revision {
		return e.hasCorrectedRules && exceedsQuota && e.state.historyBytes > maxKeptRevisionBytes && !e.isPending()
	}
	return revision < e.state.floor || age > maxEventAge || exceedsQuota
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
