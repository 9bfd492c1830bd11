package namespace

import (
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

// readEvents returns the changes of scan.Keys from scan.Snapshot on, in their order. With scan.WithValues, each has the version
// that its revision replaced.
func (v *view) readEvents(scan *Scan, response *Response) {
	response.NextEvent = v.getCurrentSnapshot()
	events := v.buildRange(eventSection, keyspace.Range{Start: scan.Snapshot.appendKey(nil), End: response.NextEvent.appendKey(nil)})
	for row := range v.rows.ScanRows(events) {
		position := parsePositionKey(v.getSuffix(eventSection, row))
		if v.visitedCount >= v.maxVisitedCount || len(v.encodedRows) >= v.maxBytes {
			response.NextEvent = position
			break
		}
		v.visitedCount++
		if scan.Keys.Contains(row.Value) {
			v.visitedCount += replacedVersionCost
			v.encodedRows = v.appendEvent(v.encodedRows, row.Value, position, scan.WithValues)
		}
	}
	response.encodedEvents = v.encodedRows
}

func (v *view) appendEvent(buffer, key []byte, position Position, withPrevious bool) []byte {
	current := v.findCurrentVersion(key)
	written := v.selectVersion(key, current, Position{Revision: position.Revision, Index: position.Index + 1})
	if written.exists() {
		v.loadValue(key, &written)
	} else {
		written = version{position: position}
	}
	var previous version
	if withPrevious && written.createRevision != position.Revision {
		previous = v.selectPreviousVersion(key, current, position)
	}
	if previous.isDiscarded {
		previous = version{} // etcd also omits a previous row that is compacted.
	}
	buffer = codec.AppendBool(written.appendKeyValue(buffer, key), previous.exists())
	if previous.exists() {
		buffer = previous.appendKeyValue(buffer, nil)
	}
	return buffer
}

// selectPreviousVersion returns the version of key before the revision of its change at position. Unless that revision
// has changed key before, a hash lookup finds it. The search of selectVersion would delay the apply, which waits for reads.
func (v *view) selectPreviousVersion(key []byte, current version, position Position) version {
	if v.rows.FindRow(v.buildHistoryKey(key, position), &v.found) {
		if replaced := decodeReplacedVersion(v.found.Value); replaced.position.Revision < position.Revision {
			return replaced
		}
	}
	return v.selectVersion(key, current, Position{Revision: position.Revision})
}

// DecodeEvents returns the events of a KindReadEvents, which alias the response.
func (r *Response) DecodeEvents() (events []*mvccpb.Event) {
	for reader := codec.NewReader(r.encodedEvents); reader.HasMore(); {
		event := &mvccpb.Event{Kv: new(mvccpb.KeyValue)}
		readKeyValue(reader, event.Kv)
		if event.Kv.Version == 0 {
			event.Type = mvccpb.Event_DELETE
		}
		if reader.ReadBool() {
			event.PrevKv = new(mvccpb.KeyValue)
			readKeyValue(reader, event.PrevKv)
			event.PrevKv.Key = event.Kv.Key
		}
		events = append(events, event)
	}
	return events
}
