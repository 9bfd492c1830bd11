package multiraft

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/storage/wal"
)

func TestPendingWritesKeepTheDataOfCompactedEntries(t *testing.T) {
	g := newTestGroup(Config{Log: new(wal.Log)})
	image := newTestImage()
	image.entries = nil
	image.hardState.Commit = image.base.Index
	g.restartRaft(image)
	g.admission.admitReplica(0)
	g.setStorageState(storageLoaded, scriptMachine{})
	const entryCount = 8
	newData := func(offset int) []byte { return bytes.Repeat([]byte{byte(offset)}, 100) }
	syncWrites(g)
	for offset := range entryCount {
		index := g.getLastEntry().index + 1
		receiveMessage(g, kindRaft, raftpb.Message{
			Type: raftpb.MsgApp, From: 2, Term: 2, LogTerm: 2, Index: index - 1, Commit: index,
			Entries: []raftpb.Entry{{Term: 2, Index: index, Data: newData(offset)}},
		})
		g.truncation.compactLog(index)
		receiveMessage(g, kindRaft, raftpb.Message{Type: raftpb.MsgHeartbeat, From: 2, Term: 2})
	}
	batch := g.loop.batch
	if len(batch.records) != entryCount {
		t.Fatalf("%d records are pending, expected %d", len(batch.records), entryCount)
	}
	for offset, record := range batch.records {
		if !bytes.Equal(record.Suffix, newData(offset)) {
			t.Errorf("pending record %d has the data of entry %d", offset, record.Suffix[0])
		}
	}
	if len(batch.releasedChunks) == 0 {
		t.Error("compaction released no chunk")
	}
}

func TestRestartKeepsArchivedEntriesAndFreesTheirPages(t *testing.T) {
	g := newTestGroup(Config{Log: new(wal.Log)})
	image := newTestImage()
	image.entries = nil
	image.hardState.Commit = image.base.Index
	g.restartRaft(image)
	g.admission.admitReplica(0)
	g.setStorageState(storageLoaded, scriptMachine{})
	const entryCount = 4 * minHeapEntries
	newData := func(index uint64) []byte { return bytes.Repeat([]byte{byte(index)}, 100) }
	for range entryCount {
		index := g.getLastEntry().index + 1
		receiveMessage(g, kindRaft, raftpb.Message{
			Type: raftpb.MsgApp, From: 2, Term: 2, LogTerm: 2, Index: index - 1, Commit: index,
			Entries: []raftpb.Entry{{Term: 2, Index: index, Data: newData(index)}},
		})
		receiveMessage(g, kindRaft, raftpb.Message{Type: raftpb.MsgHeartbeat, From: 2, Term: 2})
	}
	memory := g.host.config.Memory
	pageCount := memory.GetAllocatedBytes() / arena.PageBytes
	if pageCount == 0 {
		t.Fatal("no entry was archived")
	}
	g.restartRaft(g.getImage())
	syncWrites(g)
	if allocatedBytes := memory.GetAllocatedBytes(); allocatedBytes != 0 {
		t.Errorf("the previous log holds %d bytes of the arena", allocatedBytes)
	}
	for range pageCount {
		clear(memory.GetBytes(memory.AllocatePage()))
	}
	entries := g.getImage().entries
	if len(entries) != entryCount {
		t.Fatalf("the log has %d entries, expected %d", len(entries), entryCount)
	}
	for _, entry := range entries {
		if !bytes.Equal(entry.Data, newData(entry.Index)) {
			t.Errorf("entry %d has the data %v", entry.Index, entry.Data)
		}
	}
}
