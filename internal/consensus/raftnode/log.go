package raftnode

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/storage/arena"
)

const (
	// minShrunkCapacity is the number of entries up to which a log keeps its unused capacity.
	minShrunkCapacity = 4 * maxReplayEntries
	// Entries whose mean size exceeds maxArchivedMeanBytes are not archived. They are few for their size, and reading
	// them would copy many.
	maxArchivedMeanBytes = arena.PageBytes / 8
)

// EntryID names a log entry.
type EntryID struct{ Term, Index uint64 }

// entryLog is the suffix of a Raft log that is in memory.
type entryLog struct {
	// The log follows previous, and ends at last. It consists of archive and then entries.
	previous, last EntryID
	entries        []raftpb.Entry
	// dataBytes is the size of the data of entries.
	dataBytes int
	chunks    chunkList
	// peakLength is the recent maximum of len(entries). The log of a busy group is long and short in turn within each
	// second, so shrinking by its current length would reallocate it in each.
	peakLength int
	archive    archive
}

// GetLogBytes returns the size of the data of the entries that n has in memory.
func (n *Node) GetLogBytes() int64 {
	return int64(n.log.dataBytes) + n.log.archive.data.end - n.log.archive.data.start
}

func sumDataBytes(entries []raftpb.Entry) (byteCount int) {
	for index := range entries {
		byteCount += len(entries[index].Data)
	}
	return byteCount
}

// getHeapIndex returns the index of the first of l.entries.
func (l *entryLog) getHeapIndex() uint64 { return l.last.Index + 1 - uint64(len(l.entries)) }

// getArchiveOffset returns the offset in l.archive of the entry at index.
func (l *entryLog) getArchiveOffset(index uint64) int { return int(index - l.previous.Index - 1) }

func (l *entryLog) assertRange(low, high uint64) {
	if low <= l.previous.Index || high > l.last.Index+1 {
		panic(fmt.Sprintf("entries [%d, %d) are outside the log [%d, %d]", low, high, l.previous.Index+1, l.last.Index))
	}
}

// getTerm requires an index from previous through last.
func (l *entryLog) getTerm(index uint64) uint64 {
	if index == l.previous.Index {
		return l.previous.Term
	}
	l.assertRange(index, index+1)
	if heapIndex := l.getHeapIndex(); index >= heapIndex {
		return l.entries[index-heapIndex].Term
	}
	return l.archive.getHeader(l.getArchiveOffset(index)).term
}

// getEntryBytes returns the encoded size of the entry at index.
func (l *entryLog) getEntryBytes(index uint64) int {
	l.assertRange(index, index+1)
	if heapIndex := l.getHeapIndex(); index >= heapIndex {
		return l.entries[index-heapIndex].Size()
	}
	return int(l.archive.getHeader(l.getArchiveOffset(index)).encodedBytes)
}

// listEntries returns the entries in [low, high), which are valid until dropPrefix or archiveEntries.
// It allocates only if some of them are archived.
func (l *entryLog) listEntries(low, high uint64) []raftpb.Entry {
	if low >= high {
		return nil
	}
	l.assertRange(low, high)
	heapIndex := l.getHeapIndex()
	if low >= heapIndex {
		return slices.Clip(l.entries[low-heapIndex : high-heapIndex])
	}
	entries := make([]raftpb.Entry, 0, high-low)
	for index := low; index < min(high, heapIndex); index++ {
		entries = append(entries, l.archive.getEntry(l.getArchiveOffset(index), index))
	}
	return append(entries, l.listEntries(heapIndex, high)...)
}

// appendCopy appends entry, which follows last, with a copy of its data.
func (l *entryLog) appendCopy(entry raftpb.Entry) {
	if entry.Index != l.last.Index+1 {
		panic(fmt.Sprintf("entry %d does not follow last index %d", entry.Index, l.last.Index))
	}
	entry.Data = l.chunks.copyData(entry.Index, entry.Data)
	l.entries = append(l.entries, entry)
	l.dataBytes += len(entry.Data)
	l.last = EntryID{Term: entry.Term, Index: entry.Index}
}

// replaceSuffix replaces the log from the first index of entries on, and retains their data.
func (l *entryLog) replaceSuffix(entries []raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if heapIndex := l.getHeapIndex(); entries[0].Index < heapIndex {
		panic(fmt.Sprintf("entry %d replaces an applied entry; expected at least index %d", entries[0].Index, heapIndex))
	}
	if entries[0].Index != l.last.Index+1 {
		// An unsent message of a deposed leader may refer to the replaced entries. The clipped
		// slice makes append use a new array, so that the message keeps its content.
		l.entries = l.listEntries(l.getHeapIndex(), entries[0].Index)
		l.dataBytes = sumDataBytes(l.entries)
	}
	l.entries = append(l.entries, entries...)
	l.dataBytes += sumDataBytes(entries)
	last := &entries[len(entries)-1]
	l.last = EntryID{Term: last.Term, Index: last.Index}
}

// dropPrefix removes the entries through previous.
func (l *entryLog) dropPrefix(previous EntryID, releaseChunk func(*Chunk)) {
	if previous.Index <= l.previous.Index {
		return
	}
	droppedCount := int(previous.Index - l.previous.Index)
	if archivedCount := min(droppedCount, l.archive.getLength()); archivedCount > 0 {
		l.archive.dropEntries(archivedCount, releaseChunk)
		droppedCount -= archivedCount
	}
	l.dataBytes -= sumDataBytes(l.entries[:droppedCount])
	l.peakLength = max(len(l.entries), l.peakLength*15/16)
	if cap(l.entries) > max(4*l.peakLength, minShrunkCapacity) {
		l.entries = append([]raftpb.Entry(nil), l.entries[droppedCount:]...)
	} else {
		l.entries = slices.Delete(l.entries, 0, droppedCount)
	}
	l.previous = previous
	l.chunks.releaseChunks(previous.Index, releaseChunk)
}

// archiveEntries moves the oldest of l.entries to the archive, if over maxAppliedCount of them are at most appliedIndex.
func (l *entryLog) archiveEntries(appliedIndex uint64, maxAppliedCount int, releaseChunk func(*Chunk)) {
	if appliedIndex < l.getHeapIndex()+uint64(maxAppliedCount) {
		return
	}
	moved := l.entries[:maxAppliedCount-maxAppliedCount/3]
	dataBytes := sumDataBytes(moved)
	if dataBytes > len(moved)*maxArchivedMeanBytes {
		return
	}
	for index := range moved {
		l.archive.appendEntry(&moved[index])
	}
	l.entries = slices.Delete(l.entries, 0, len(moved))
	l.dataBytes -= dataBytes
	l.chunks.releaseChunks(l.getHeapIndex()-1, releaseChunk)
}
