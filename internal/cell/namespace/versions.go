package namespace

import (
	"bytes"
	"encoding/binary"
	"iter"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Position identifies a change of one key. As a snapshot, it stands for the state before that change.
type Position struct {
	Revision int64
	// Index orders the changes of a revision. It is the number of their operation, shifted by operationShift, plus the
	// number of earlier changes of that operation.
	Index int64
}

const (
	positionBytes  = 16
	operationShift = 32
)

func (p Position) isBefore(other Position) bool {
	return p.Revision < other.Revision || p.Revision == other.Revision && p.Index < other.Index
}

// appendKey appends an encoding that sorts as the positions do.
func (p Position) appendKey(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(p.Revision)), uint64(p.Index))
}

func parsePositionKey(encoded []byte) Position {
	return Position{Revision: int64(binary.BigEndian.Uint64(encoded)), Index: int64(binary.BigEndian.Uint64(encoded[8:]))}
}

func (p Position) appendTo(buffer []byte) []byte {
	return codec.AppendInt(codec.AppendInt(buffer, p.Revision), p.Index)
}

func readPosition(reader *codec.Reader) Position {
	return Position{Revision: reader.ReadInt(), Index: reader.ReadInt()}
}

// version is one state of a key. Its zero value is that of a key that has never existed.
type version struct {
	position       Position
	createRevision int64
	// writeCount is etcd's version. It is 0 for a deletion.
	writeCount int64
	lease      int64
	value      []byte
	// isReplaced is set for a version from the history, which holds its value. A current one needs loadValue.
	isReplaced bool
	// isDiscarded is set for a replaced version without its value; see Target.DiscardsValues.
	isDiscarded bool
	// replacedAt is the revision of the cell at which the version was replaced. Only selectVersion sets it.
	replacedAt int64
}

func (v *version) exists() bool { return v.writeCount > 0 }

func (v *version) appendMetadata(buffer []byte) []byte {
	buffer = codec.AppendInt(v.position.appendTo(buffer), v.createRevision)
	return codec.AppendInt(codec.AppendInt(buffer, v.writeCount), v.lease)
}

func readMetadata(reader *codec.Reader) version {
	return version{
		position: readPosition(reader), createRevision: reader.ReadInt(), writeCount: reader.ReadInt(), lease: reader.ReadInt(),
	}
}

// appendDiscardedVersion appends the value of a history row without v.value. A negative create revision marks it.
func (v *version) appendDiscardedVersion(buffer []byte) []byte {
	marked := *v
	marked.createRevision = -v.createRevision
	return marked.appendMetadata(buffer)
}

// appendKeyValue appends the input of readKeyValue.
func (v *version) appendKeyValue(buffer, key []byte) []byte {
	return codec.AppendBytes(v.appendMetadata(codec.AppendBytes(buffer, key)), v.value)
}

// readKeyValue sets row, which then aliases the input of reader.
func readKeyValue(reader *codec.Reader, row *mvccpb.KeyValue) {
	row.Key = reader.ReadBytes()
	decoded := readMetadata(reader)
	row.ModRevision = decoded.position.Revision
	row.CreateRevision = decoded.createRevision
	row.Version = decoded.writeCount
	row.Lease = decoded.lease
	row.Value = reader.ReadBytes()
}

// findCurrentVersion returns the current version of key without its value.
func (v *view) findCurrentVersion(key []byte) version {
	if !v.rows.FindRow(v.buildKey(metadataSection, key), &v.found) {
		return version{}
	}
	return readMetadata(codec.NewReader(v.found.Value))
}

// loadValue completes selected, which exists. The value aliases the cell. It sets lacksValue if that was discarded, and
// v has no HistoricalRows.
func (v *view) loadValue(key []byte, selected *version) {
	if selected.isDiscarded {
		history, hasHistory := v.rows.(HistoricalRows)
		if hasHistory && history.FindEarlierRow(v.buildKey(KeySection, key), selected.replacedAt-1, &v.found) {
			selected.value, selected.isDiscarded = v.found.Value, false
		}
	}
	v.lacksValue = v.lacksValue || selected.isDiscarded
	if !selected.isReplaced && v.rows.FindRow(v.buildKey(KeySection, key), &v.found) {
		selected.value = v.found.Value
	}
}

// selectVersion returns the version of key in snapshot, given its current one.
func (v *view) selectVersion(key []byte, current version, snapshot Position) version {
	if current.position.isBefore(snapshot) {
		return current
	}
	// The first version that was replaced after the snapshot is in the snapshot, unless the key was created in between.
	start := bytes.Clone(v.buildHistoryKey(key, snapshot))
	end := keyspace.NewPrefixRange(start[:len(start)-positionBytes]).End
	var first record.Record
	if !v.findFirstRow(keyspace.Range{Start: start, End: end}, &first) {
		return version{}
	}
	replaced := decodeReplacedVersion(first.Value)
	if !replaced.position.isBefore(snapshot) {
		return version{}
	}
	replaced.replacedAt = first.Revision
	return replaced
}

// decodeReplacedVersion returns the version in the value of a history row, which it aliases.
func decodeReplacedVersion(value []byte) version {
	reader := codec.NewReader(value)
	replaced := readMetadata(reader)
	replaced.value = reader.ReadRest()
	replaced.isReplaced = true
	if replaced.isDiscarded = replaced.createRevision < 0; replaced.isDiscarded {
		replaced.createRevision = -replaced.createRevision
	}
	return replaced
}

func (v *view) findFirstRow(keys keyspace.Range, found *record.Record) bool {
	for row := range v.rows.ScanRows(keys) {
		*found = *row
		return true
	}
	return false
}

// scanExistingVersions is scanCurrentVersions without the deletions, whose number no budget of a write bounds.
func (v *view) scanExistingVersions(keys keyspace.Range) iter.Seq2[[]byte, version] {
	return func(yield func([]byte, version) bool) {
		yieldKey := func(key []byte) bool {
			current := v.findCurrentVersion(key)
			return !current.exists() || yield(key, current)
		}
		if keys.IsSingleKey() {
			yieldKey(keys.Start)
			return
		}
		if keys.IsEmpty() {
			return
		}
		for row := range v.rows.ScanRows(v.buildRange(KeySection, keys)) {
			if !yieldKey(v.getSuffix(KeySection, row)) {
				return
			}
		}
	}
}

// scanCurrentVersions yields the keys of a range with their current versions, deletions included. The keys alias
// the cell or keys.
func (v *view) scanCurrentVersions(keys keyspace.Range) iter.Seq2[[]byte, version] {
	return func(yield func([]byte, version) bool) {
		if keys.IsSingleKey() {
			yield(keys.Start, v.findCurrentVersion(keys.Start))
			return
		}
		if keys.IsEmpty() {
			return
		}
		for row := range v.rows.ScanRows(v.buildRange(metadataSection, keys)) {
			if !yield(v.getSuffix(metadataSection, row), readMetadata(codec.NewReader(row.Value))) {
				return
			}
		}
	}
}
