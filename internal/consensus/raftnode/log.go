package raftnode

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// minShrunkCapacity is the number of entries up to which a log keeps its unused capacity.
const minShrunkCapacity = 4 * maxReplayEntries

// EntryID names a log entry.
type EntryID struct{ Term, Index uint64 }

// entryLog is the suffix of a Raft log that is in memory.
type entryLog struct {
	// entries follow previous, and end at last.
	previous, last EntryID
	entries        []raftpb.Entry
	chunks         chunkList
	// peakLength is the recent maximum of len(entries). The log of a busy group is long and short in turn within each
	// second, so shrinking by its current length would reallocate it in each.
	peakLength int
}

// getTerm requires an index from previous through last.
func (l *entryLog) getTerm(index uint64) uint64 {
	if index == l.previous.Index {
		return l.previous.Term
	}
	return l.listEntries(index, index+1)[0].Term
}

// listEntries returns the entries in [low, high), which are valid until dropPrefix.
func (l *entryLog) listEntries(low, high uint64) []raftpb.Entry {
	if low >= high {
		return nil
	}
	firstIndex := l.previous.Index + 1
	if low < firstIndex || high > l.last.Index+1 {
		panic(fmt.Sprintf("entries [%d, %d) are outside the log [%d, %d]", low, high, firstIndex, l.last.Index))
	}
	return slices.Clip(l.entries[low-firstIndex : high-firstIndex])
}

// appendCopy appends entry, which follows last, with a copy of its data.
func (l *entryLog) appendCopy(entry raftpb.Entry) {
	if entry.Index != l.last.Index+1 {
		panic(fmt.Sprintf("entry %d does not follow last index %d", entry.Index, l.last.Index))
	}
	entry.Data = l.chunks.copyData(entry.Index, entry.Data)
	l.entries = append(l.entries, entry)
	l.last = EntryID{Term: entry.Term, Index: entry.Index}
}

// replaceSuffix replaces the log from the first index of entries on, and retains their data.
func (l *entryLog) replaceSuffix(entries []raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if entries[0].Index != l.last.Index+1 {
		// An unsent message of a deposed leader may refer to the replaced entries. The clipped
		// slice makes append use a new array, so that the message keeps its content.
		l.entries = l.listEntries(l.previous.Index+1, entries[0].Index)
	}
	l.entries = append(l.entries, entries...)
	last := &entries[len(entries)-1]
	l.last = EntryID{Term: last.Term, Index: last.Index}
}

// dropPrefix removes the entries through previous.
func (l *entryLog) dropPrefix(previous EntryID, releaseChunk func(*Chunk)) {
	if previous.Index <= l.previous.Index {
		return
	}
	droppedCount := int(previous.Index - l.previous.Index)
	l.peakLength = max(len(l.entries), l.peakLength*15/16)
	if cap(l.entries) > max(4*l.peakLength, minShrunkCapacity) {
		l.entries = append([]raftpb.Entry(nil), l.entries[droppedCount:]...)
	} else {
		l.entries = slices.Delete(l.entries, 0, droppedCount)
	}
	l.previous = previous
	l.chunks.releaseChunks(previous.Index, releaseChunk)
}
