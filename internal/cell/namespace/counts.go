package namespace

import "github.com/muralto/cutline/internal/model/keyspace"

// countedRowsPerVisit is the number of rows that Rows.CountRows covers in the time of one visited row.
const countedRowsPerVisit = 256

// countKeys returns the number of keys that the range keys has in snapshot, without reading their rows. It counts the
// rows of KeySection, and reverses the changes from snapshot on, which include the steps of a pending write. It returns
// false if those changes outnumber the keys or the budget. The caller then reads the rows.
func (v *view) countKeys(keys keyspace.Range, snapshot Position) (keyCount int64, isCounted bool) {
	laterEvents := v.buildRange(eventSection, keyspace.Range{Start: snapshot.appendKey(nil)})
	eventCount := v.rows.CountRows(laterEvents)
	if eventCount > v.maxVisitedCount-v.visitedCount {
		return 0, false
	}
	rowCount := v.rows.CountRows(v.buildRange(KeySection, keys))
	if eventCount > rowCount {
		return 0, false
	}
	v.visitedCount += eventCount + rowCount/countedRowsPerVisit
	keyCount = int64(rowCount)
	for event := range v.rows.ScanRows(laterEvents) {
		key := event.Value
		if !keys.Contains(key) {
			continue
		}
		current := v.findCurrentVersion(key)
		isLastChange := current.position == parsePositionKey(v.getSuffix(eventSection, event))
		isOnlyUpdated := current.exists() && current.createRevision < snapshot.Revision
		if !isLastChange || isOnlyUpdated {
			continue
		}
		if current.exists() {
			keyCount--
		}
		if selected := v.selectVersion(key, current, snapshot); selected.exists() {
			keyCount++
		}
	}
	return keyCount, true
}
