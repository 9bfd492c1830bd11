package leasing

import (
	"encoding/binary"
	"iter"
	"strings"

	"github.com/tidwall/btree"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

// fenceEntryBytes is the size of a fence in a fenceTable, in nodes that are half full, without its key.
const fenceEntryBytes = 144

// fenceState says whether a write with a token of a key can still take effect. Checkpoints store these values.
type fenceState uint8

const (
	// fenceClosed means that none can. The lease has the key.
	fenceClosed fenceState = iota
	// fenceOpen means that one can. The lease has the key.
	fenceOpen
	// fenceReleased is fenceOpen after a delete or an overwrite of the key.
	fenceReleased
	// fenceClosing means that one can, but that the cell verifies no token, so that a node can close the fence.
	fenceClosing
)

// fence is the tenure of one lease on one key.
type fence struct {
	lease int64
	// startRevision is that of the put that attached the key to the lease.
	startRevision int64
	// liveRevision is that of a lease check of the tenure. It tells the lease from an earlier one with its ID.
	liveRevision int64
	// closingRevision is the revision at which the state became fenceClosing, or 0. It stays set in fenceClosed.
	closingRevision int64
	state           fenceState
}

// fenceTable holds the fences that the records do not imply: those that are not closed, and those whose key existed
// before their tenure. Acquiring an absent key therefore adds nothing. Its zero value is empty.
type fenceTable struct {
	// startRevision is that of the first keyed command of the cell, or 0. Earlier overwrites have left no fence.
	startRevision int64
	byKey         btree.Map[string, fence]
	// byLease has an index key for each fence in the states fenceReleased and fenceClosing.
	byLease     btree.Set[string]
	memoryBytes int64
}

func buildIndexPrefix(id int64, state fenceState) string {
	return string(append(binary.BigEndian.AppendUint64(nil, uint64(id)), byte(state)))
}

func (t *fenceTable) setFence(key string, added fence) {
	t.removeFence(key)
	t.byKey.Set(key, added)
	t.memoryBytes += int64(fenceEntryBytes + len(key))
	if added.state >= fenceReleased {
		t.byLease.Insert(buildIndexPrefix(added.lease, added.state) + key)
	}
}

func (t *fenceTable) removeFence(key string) {
	removed, isFound := t.byKey.Delete(key)
	if !isFound {
		return
	}
	t.memoryBytes -= int64(fenceEntryBytes + len(key))
	if removed.state >= fenceReleased {
		t.byLease.Delete(buildIndexPrefix(removed.lease, removed.state) + key)
	}
}

// scanKeys yields the keys whose fence has the lease with id and state, which is fenceReleased or fenceClosing. The
// table must not change meanwhile.
func (t *fenceTable) scanKeys(id int64, state fenceState) iter.Seq[string] {
	return func(yield func(string) bool) {
		prefix := buildIndexPrefix(id, state)
		t.byLease.Ascend(prefix, func(indexKey string) bool {
			key, hasPrefix := strings.CutPrefix(indexKey, prefix)
			return hasPrefix && yield(key)
		})
	}
}

func (t *fenceTable) selectRange(keys keyspace.Range) fenceTable {
	selected := fenceTable{startRevision: t.startRevision}
	for key, found := range t.byKey.Scan {
		if keys.Contains([]byte(key)) {
			selected.setFence(key, found)
		}
	}
	return selected
}

// cloneTable takes constant time.
func (t *fenceTable) cloneTable() fenceTable {
	if t.byKey.Len() == 0 {
		return fenceTable{startRevision: t.startRevision}
	}
	return fenceTable{
		startRevision: t.startRevision, byKey: *t.byKey.Copy(), byLease: *t.byLease.Copy(), memoryBytes: t.memoryBytes,
	}
}

func (t *fenceTable) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendInt(buffer, t.startRevision)
	buffer = codec.AppendUint(buffer, uint64(t.byKey.Len()))
	for key, found := range t.byKey.Scan {
		buffer = codec.AppendBytes(buffer, []byte(key))
		buffer = codec.AppendInt(buffer, found.lease)
		buffer = codec.AppendInt(buffer, found.startRevision)
		buffer = codec.AppendInt(buffer, found.liveRevision)
		buffer = codec.AppendInt(buffer, found.closingRevision)
		buffer = codec.AppendUint(buffer, uint64(found.state))
	}
	return buffer
}

func readFenceTable(reader *codec.Reader) fenceTable {
	table := fenceTable{startRevision: reader.ReadInt()}
	for range reader.ReadCount() {
		key := string(reader.ReadBytes())
		decoded := fence{
			lease:           reader.ReadInt(),
			startRevision:   reader.ReadInt(),
			liveRevision:    reader.ReadInt(),
			closingRevision: reader.ReadInt(),
		}
		state := reader.ReadUint()
		if state > uint64(fenceClosing) {
			reader.Fail()
		}
		decoded.state = fenceState(state)
		table.setFence(key, decoded)
	}
	return table
}
