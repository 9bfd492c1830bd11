package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/consensus/raftnode"
	"github.com/muralto/cutline/internal/storage/wal"
)

const (
	maxSpareBatchCount = 64
	maxSpareBatchBytes = 1 << 20
)

// logBatch is one append to the WAL. It is reused once it is durable.
type logBatch struct {
	records []wal.Record
	// payloads holds the payloads of update records, and updateBytes is their size with suffixes.
	payloads    []byte
	updateBytes int
	writes      []pendingWrite
	// responses holds those of all writes, in order.
	responses []raftpb.Message
	// releasedChunks hold compacted entries, to which this batch or an earlier one may still refer. An entry
	// can be applied and compacted before the local disk has it, and the WAL would store overwritten data.
	releasedChunks []*raftnode.Chunk
	// heldWriteCount writes need not start before the elapsed time heldUntil (holdAppend).
	heldWriteCount int
	heldUntil      time.Duration
	// submittedAt is the elapsed time at which the WAL received the batch.
	submittedAt time.Duration
}

// pendingWrite is what follows once the records of a flush are durable.
type pendingWrite struct {
	group *Group
	// The responses are dropped if the group has restarted since epoch.
	epoch         uint64
	responseCount int
	done          func()
}

func (l *loop) releaseChunk(chunk *raftnode.Chunk) {
	l.batch.releasedChunks = append(l.batch.releasedChunks, chunk)
}

// submitBatch passes the writes of this turn to the WAL, which joins all that arrive during one fsync.
func (l *loop) submitBatch() {
	batch := l.batch
	if len(batch.writes) == 0 || len(batch.writes) == batch.heldWriteCount && l.getNow() < batch.heldUntil {
		return
	}
	batch.submittedAt = l.getNow()
	l.submittedBatches = append(l.submittedBatches, batch)
	if last := len(l.spareBatches) - 1; last >= 0 {
		l.batch = l.spareBatches[last]
		l.spareBatches = l.spareBatches[:last]
	} else {
		l.batch = new(logBatch)
	}
	l.host.writtenLogBytes.Add(int64(batch.updateBytes))
	l.appender.Append(batch.records, l.finishTask)
}

// getSyncWait returns the age of the oldest batch that is not yet durable, or 0.
func (l *loop) getSyncWait(now time.Duration) time.Duration {
	if len(l.submittedBatches) == 0 {
		return 0
	}
	return now - l.submittedBatches[0].submittedAt
}

func (l *loop) finishOldestBatch() {
	batch := l.submittedBatches[0]
	l.submittedBatches = slices.Delete(l.submittedBatches, 0, 1)
	l.finishBatch(batch)
}

// finishBatch follows the fsync of batch.
func (l *loop) finishBatch(batch *logBatch) {
	responses := batch.responses
	for _, write := range batch.writes {
		write.group.pendingWriteCount--
		if write.epoch == write.group.epoch {
			if running := &write.group.election; running.isRunning() {
				now := l.getNow()
				running.handleDurableWrite(now-batch.submittedAt, now)
			}
			write.group.deliverResponses(responses[:write.responseCount])
		}
		responses = responses[write.responseCount:]
		if write.done != nil {
			write.done()
		}
	}
	for _, chunk := range batch.releasedChunks {
		chunk.Recycle()
	}
	if len(l.spareBatches) < maxSpareBatchCount && cap(batch.payloads) <= maxSpareBatchBytes {
		batch.removeWrites()
		l.spareBatches = append(l.spareBatches, batch)
	}
}

// removeWrites empties b, and keeps its capacity.
func (b *logBatch) removeWrites() {
	clear(b.records)
	clear(b.writes)
	clear(b.releasedChunks)
	*b = logBatch{
		records: b.records[:0], payloads: b.payloads[:0], writes: b.writes[:0],
		responses: b.responses[:0], releasedChunks: b.releasedChunks[:0],
	}
}
