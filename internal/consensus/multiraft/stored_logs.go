package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/wal"
)

// LogTail is the part of the log of a replica that follows its checkpoint.
type LogTail struct {
	Committed, Uncommitted [][]byte
	// Epoch is the newest one of the replica. LastTerm and LastIndex name its last entry.
	Epoch               directory.Epoch
	LastTerm, LastIndex uint64
}

// ReadLogTail returns what records, those of group in a WAL that no node uses, add to the checkpoint with storeName and
// stored. hasReplica is false, and the tail has no proposals, unless records are those of the replica of that checkpoint.
func ReadLogTail(
	group directory.GroupID, records []wal.Record, storeName string, stored checkpoint.Metadata,
) (tail LogTail, hasReplica bool) {
	tail = LogTail{Epoch: stored.Membership.GetEpoch(), LastTerm: stored.Term, LastIndex: stored.Index}
	image, err := replayRecords(records)
	if err != nil || image.id == 0 || getStoreName(group, image.storeNumber) != storeName || stored.Index < image.base.Index {
		return tail, false
	}
	skippedCount := stored.Index - image.base.Index
	if skippedCount > uint64(len(image.entries)) || skippedCount > 0 && image.entries[skippedCount-1].Term != stored.Term {
		return tail, false
	}
	tail.Epoch = max(tail.Epoch, image.findNewestEpoch())
	for _, entry := range image.entries[skippedCount:] {
		tail.LastTerm, tail.LastIndex = entry.Term, entry.Index
		switch {
		case entry.Type != raftpb.EntryNormal || len(entry.Data) == 0:
		case entry.Index <= image.hardState.Commit:
			tail.Committed = append(tail.Committed, entry.Data)
		default:
			tail.Uncommitted = append(tail.Uncommitted, entry.Data)
		}
	}
	return tail, true
}
