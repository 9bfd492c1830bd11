package namespace

import (
	"cmp"
)

// rowOverheadBytes approximates the memory of a row beyond its key and its value.
const rowOverheadBytes = 64

// maxUndiscardedBytes is the size of a value whose copy takes no more space than the other rows of its deletion.
const maxUndiscardedBytes = 256

func measureRow(key, value []byte) int64 { return int64(len(key) + len(value) + rowOverheadBytes) }

// measureVersion returns the size of the rows that hold stored as the current version of key.
func (e *editor) measureVersion(key []byte, stored *version) int64 {
	rowCount := int64(2)
	if stored.lease != 0 {
		rowCount++
	}
	return rowCount*measureRow(e.prefix, key) + int64(len(stored.value))
}

func (e *editor) exceedsQuota(addedBytes int64) bool {
	return addedBytes > 0 && e.state.getLiveBytes()+addedBytes > e.quotaBytes
}

// getNextPosition returns the position of the next change, which is also the snapshot of all changes so far.
func (e *editor) getNextPosition() Position {
	return Position{Revision: e.state.revision + 1, Index: e.state.changeIndex}
}

// finishRevision raises the revision if a key has changed.
func (e *editor) finishRevision() {
	if e.hasChanges {
		e.state.revision++
	}
	e.hasChanges = false
	e.state.changeIndex = 0
	e.state.author = 0
}

// putKey writes key in the next revision. value must not alias the cell.
func (e *editor) putKey(key, value []byte, lease int64) {
	current := e.findCurrentVersion(key)
	position := e.getNextPosition()
	e.changeKey(key, &current, &version{
		position: position, createRevision: cmp.Or(current.createRevision, position.Revision),
		writeCount: current.writeCount + 1, lease: lease, value: value,
	})
}

// deleteKey deletes key, which exists, in the next revision.
func (e *editor) deleteKey(key []byte) {
	current := e.findCurrentVersion(key)
	e.changeKey(key, &current, &version{position: e.getNextPosition()})
}

// changeKey moves current to the history, records the event of next, and stores next.
func (e *editor) changeKey(key []byte, current, next *version) {
	if current.exists() {
		e.loadValue(key, current)
		e.state.keyBytes -= e.measureVersion(key, current)
		isEarlier := current.position.Revision < next.position.Revision
		if e.discardsValues && isEarlier && !next.exists() && len(current.value) > maxUndiscardedBytes {
			e.state.floor = max(e.state.floor, next.position.Revision)
			e.value = current.appendDiscardedVersion(e.value[:0])
		} else {
			e.value = append(current.appendMetadata(e.value[:0]), current.value...)
		}
		e.putHistoryRow(e.buildHistoryKey(key, next.position), e.value)
	}
	e.putHistoryRow(e.buildEventKey(next.position), key)
	e.storeVersion(key, current, next)
	e.lastPosition = next.position
	e.state.changeIndex++
	e.hasChanges = true
}

func (e *editor) putHistoryRow(key, value []byte) {
	e.state.historyBytes += measureRow(key, value)
	e.store.PutRow(key, value, 0)
}

// storeVersion makes next the current version of key.
func (e *editor) storeVersion(key []byte, current, next *version) {
	if next.exists() {
		e.state.keyBytes += e.measureVersion(key, next)
		e.store.PutRow(e.buildKey(KeySection, key), next.value, 0)
	} else {
		e.store.DeleteRow(e.buildKey(KeySection, key))
	}
	e.value = next.appendMetadata(e.value[:0])
	e.store.PutRow(e.buildKey(metadataSection, key), e.value, 0)
	if current.lease == next.lease {
		return
	}
	if current.lease != 0 {
		e.store.DeleteRow(e.buildLeaseKey(attachmentSection, current.lease, key))
	}
	if next.lease != 0 {
		e.store.PutRow(e.buildLeaseKey(attachmentSection, next.lease, key), nil, 0)
	}
}
