package replica

import (
	"bytes"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/history"
)

// SnapshotRowBuffer holds the result of one FindSnapshotRow at a time. Its zero value is ready for use.
type SnapshotRowBuffer struct {
	row     cutlinev1.Row
	version record.Record
	content []byte
}

// AddSnapshotKey announces a FindSnapshotRow. key must not change until PrefetchSnapshotKeys.
func (r *Reader) AddSnapshotKey(cellID directory.GroupID, key []byte) {
	if queue := r.findQueue(cellID); queue != nil {
		r.snapshotKeys = append(r.snapshotKeys, confirmedRead{})
		added := &r.snapshotKeys[len(r.snapshotKeys)-1]
		added.queue = queue
		added.Key = key
	}
}

// PrefetchSnapshotKeys loads the live records of the added keys into the CPU cache, so that their misses overlap.
// It affects no result, and waits for no lock. It must not run within a ReadHandler.
func (r *Reader) PrefetchSnapshotKeys() {
	if len(r.snapshotKeys) > 0 {
		r.lockAndPrefetch(r.snapshotKeys, false)
		unlockCells(r.snapshotKeys)
		clear(r.snapshotKeys)
		r.snapshotKeys = r.snapshotKeys[:0]
	}
}

// FindSnapshotRow answers request, whose range is a single key, from memory and on the calling goroutine. row has no
// key, and is nil if the key was absent. isAnswered is false if the row is only in a file, and in every case in which
// ReadPage would wait or fail.
func (m *Manager) FindSnapshotRow(
	request *PageRequest, buffer *SnapshotRowBuffer,
) (row *cutlinev1.Row, isAnswered bool) {
	if !m.CanReadHistory(request.Cell, request.Position) {
		return nil, false
	}
	target, refusal := m.registry.Load().findHistoryReplica(request.Cell)
	if refusal != nil || target.checkPageRequest(request) != nil {
		return nil, false
	}
	return target.findSnapshotRow(request, buffer)
}

// findSnapshotRow requires that request has passed checkPageRequest.
func (r *replica) findSnapshotRow(
	request *PageRequest, buffer *SnapshotRowBuffer,
) (row *cutlinev1.Row, isAnswered bool) {
	key, version := request.Range.Start, &buffer.version
	*version = record.Record{}
	r.cellMutex.RLock()
	defer r.cellMutex.RUnlock()
	// The cell may have split since the check, and purged the key from its table.
	if r.isClosed.Load() || !r.cell.GetRange().Contains(key) {
		return nil, false
	}
	if r.cell.GetResolvedRevision(request.Range) < request.Position {
		return nil, false
	}
	isLive := r.cell.FindLiveRecord(key, version)
	if isLive && version.Revision <= request.Position {
		buffer.content = append(buffer.content[:0], version.Value...)
		version.Value = buffer.content
	} else {
		// The table has no tombstones, so an absent key may have been deleted after the position.
		var result history.LookupResult
		buffer.content, result = r.history.FindRecentVersion(key, request.Position, buffer.content[:0])
		if result != history.LookupFound || version.DecodeBody(key, buffer.content) != nil {
			return nil, result == history.LookupUnchanged && !isLive
		}
	}
	if version.Deleted || version.Expiry.IsLeaseRecord() {
		return nil, true
	}
	cell.SetSnapshotRow(&buffer.row, version)
	return &buffer.row, true
}

// readKeyPage returns nil unless findSnapshotRow answers request.
func (r *replica) readKeyPage(request *PageRequest) *Page {
	if !request.IsSingleKey() || request.DigestOnly || request.RangeOptions != (RangeOptions{}) {
		return nil
	}
	if request.IncludesLeases || request.UsesCurrentDeadlines {
		return nil
	}
	buffer := new(SnapshotRowBuffer)
	row, isAnswered := r.findSnapshotRow(request, buffer)
	switch {
	case !isAnswered:
		return nil
	case row == nil:
		return &Page{}
	}
	row.Key = bytes.Clone(request.Range.Start)
	return &Page{Rows: []*cutlinev1.Row{row}, RowCount: 1, CostBytes: cell.GetRowBytes(&buffer.version)}
}
