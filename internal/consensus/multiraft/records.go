package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/consensus/raftnode"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/wal"
)

// replicaImage is the complete Raft state of a replica, and the content of a base
// record in the WAL. Each later record holds a hard state and entries, which
// replace the entries from their first index on.
type replicaImage struct {
	// id is 0 in a tombstone, which holds only base.Membership.
	id directory.ReplicaID
	// storeNumber names the directory of the checkpoint; 0 if there is none yet.
	storeNumber uint64
	// base describes the checkpoint, or an older one in the same directory.
	base      checkpoint.Metadata
	hardState raftpb.HardState
	// entries follow base.Index.
	entries []raftpb.Entry
}

// estimateRecordBytes returns a size that the base record exceeds only with a large membership.
func (image *replicaImage) estimateRecordBytes() int {
	size := 256
	for index := range image.entries {
		size += image.entries[index].Size()
	}
	return size
}

func (image *replicaImage) encodeRecord(group directory.GroupID) wal.Record {
	return image.encodeRecordInto(make([]byte, 0, image.estimateRecordBytes()), group)
}

// encodeRecordInto is encodeRecord in the capacity of payload, which is empty.
func (image *replicaImage) encodeRecordInto(payload []byte, group directory.GroupID) wal.Record {
	for _, field := range []uint64{uint64(image.id), image.storeNumber, image.base.Index, image.base.Term} {
		payload = codec.AppendUint(payload, field)
	}
	payload = appendUpdate(image.base.Membership.AppendTo(payload), image.hardState, image.entries)
	return wal.Record{Group: group, IsBase: true, Payload: payload}
}

func appendHardState(buffer []byte, hardState raftpb.HardState) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, hardState.Term), hardState.Vote), hardState.Commit)
}

func appendUpdate(buffer []byte, hardState raftpb.HardState, entries []raftpb.Entry) []byte {
	return appendEntries(appendHardState(buffer, hardState), entries)
}

// addBase adds the base record of image.
func (b *logBatch) addBase(group directory.GroupID, image *replicaImage) {
	buffer, chunk := raftnode.AcquireBuffer(image.estimateRecordBytes())
	if chunk != nil {
		b.releasedChunks = append(b.releasedChunks, chunk)
	}
	b.records = append(b.records, image.encodeRecordInto(buffer, group))
}

// addUpdate adds a record for each of entries, which refers to its data, or one for hardState
// alone. It returns their size. The WAL stores the records of a batch atomically.
func (b *logBatch) addUpdate(group directory.GroupID, hardState raftpb.HardState, entries []raftpb.Entry) int {
	previousBytes := b.updateBytes
	for index := range max(len(entries), 1) {
		record := wal.Record{Group: group}
		payloadOffset := len(b.payloads)
		b.payloads = appendHardState(b.payloads, hardState)
		if len(entries) == 0 {
			b.payloads = appendEntriesHeader(b.payloads, nil)
		} else {
			b.payloads = appendEntriesHeader(b.payloads, entries[index:index+1])
			b.payloads = appendEntryHeader(b.payloads, &entries[index])
			record.Suffix = entries[index].Data
		}
		record.Payload = b.payloads[payloadOffset:]
		b.records = append(b.records, record)
		b.updateBytes += len(record.Payload) + len(record.Suffix)
	}
	return b.updateBytes - previousBytes
}

// replayRecords returns the state after a base record and the records that follow it.
func replayRecords(records []wal.Record) (*replicaImage, error) {
	image := new(replicaImage)
	for index, record := range records {
		if record.IsBase != (index == 0) {
			return nil, fmt.Errorf("%w: record %d has IsBase %t", codec.ErrCorrupt, index, record.IsBase)
		}
		reader := codec.NewReader(record.Payload)
		if record.IsBase {
			image.id = directory.ReplicaID(reader.ReadUint())
			image.storeNumber = reader.ReadUint()
			image.base.Index = reader.ReadUint()
			image.base.Term = reader.ReadUint()
			image.base.Membership = directory.ReadMembership(reader)
		}
		image.hardState = raftpb.HardState{Term: reader.ReadUint(), Vote: reader.ReadUint(), Commit: reader.ReadUint()}
		entries := readEntries(reader, nil)
		if err := reader.Finish(); err != nil {
			return nil, err
		}
		if len(entries) > 0 {
			keptCount := entries[0].Index - image.base.Index - 1
			if keptCount > uint64(len(image.entries)) {
				return nil, fmt.Errorf("%w: entry %d does not continue the log after index %d",
					codec.ErrCorrupt, entries[0].Index, image.base.Index)
			}
			image.entries = append(image.entries[:keptCount], entries...)
		}
	}
	if commit := image.hardState.Commit; commit-image.base.Index > uint64(len(image.entries)) {
		return nil, fmt.Errorf("%w: commit index %d is outside the log after index %d",
			codec.ErrCorrupt, commit, image.base.Index)
	}
	return image, nil
}
