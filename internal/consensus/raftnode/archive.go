package raftnode

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/storage/arena"
)

// archive holds the oldest entries of a long log in arena pages. While a replica is down, its peers retain millions of
// entries for it. On the Go heap their growth would start a collection every few seconds, which would mark each of them.
//
// Only applied entries are archived, so no truncation reaches them.
type archive struct {
	headers pageQueue[archivedEntry]
	data    pageQueue[byte]
}

// archivedEntry is an entry without pointers. Its index follows from its position.
type archivedEntry struct {
	term uint64
	// dataStart is a position in archive.data.
	dataStart int64
	// encodedBytes is the result of raftpb.Entry.Size.
	dataBytes, encodedBytes uint32
	entryType               raftpb.EntryType
}

func newArchive(memory *arena.Arena) archive {
	return archive{headers: pageQueue[archivedEntry]{memory: memory}, data: pageQueue[byte]{memory: memory}}
}

func (a *archive) getLength() int { return int(a.headers.end - a.headers.start) }

func (a *archive) appendEntry(entry *raftpb.Entry) {
	a.headers.appendElements([]archivedEntry{{
		term: entry.Term, entryType: entry.Type,
		dataStart: a.data.end, dataBytes: uint32(len(entry.Data)), encodedBytes: uint32(entry.Size()),
	}})
	a.data.appendElements(entry.Data)
}

// getHeader returns the header of the entry at offset, which is 0 for the oldest one.
func (a *archive) getHeader(offset int) *archivedEntry {
	return &a.headers.getPageSuffix(a.headers.start + int64(offset))[0]
}

// getEntry returns the entry at offset, which has index. Its data is copied only if it spans pages.
func (a *archive) getEntry(offset int, index uint64) raftpb.Entry {
	header := a.getHeader(offset)
	data := a.data.readElements(header.dataStart, int(header.dataBytes))
	return raftpb.Entry{Term: header.term, Index: index, Type: header.entryType, Data: data}
}

// dropEntries removes the oldest count entries.
func (a *archive) dropEntries(count int, releaseChunk func(*Chunk)) {
	dataStart := a.data.end
	if count < a.getLength() {
		dataStart = a.getHeader(count).dataStart
	}
	a.data.dropBefore(dataStart, releaseChunk)
	a.headers.dropBefore(a.headers.start+int64(count), releaseChunk)
}

// pageQueue is a queue of pointer-free elements. An empty one holds no page.
type pageQueue[T any] struct {
	memory *arena.Arena
	// The elements have the positions [start, end). pages[0] holds the one at start.
	start, end int64
	pages      []arena.Page
}

func (q *pageQueue[T]) getPageLength() int64 { return int64(arena.GetElementsPerPage[T]()) }

func (q *pageQueue[T]) getPageIndex(position int64) int {
	return int(position/q.getPageLength() - q.start/q.getPageLength())
}

// getPageSuffix returns the memory from position to the end of its page.
func (q *pageQueue[T]) getPageSuffix(position int64) []T {
	return arena.GetElements[T](q.memory, q.pages[q.getPageIndex(position)])[position%q.getPageLength():]
}

func (q *pageQueue[T]) appendElements(elements []T) {
	for len(elements) > 0 {
		if q.getPageIndex(q.end) == len(q.pages) {
			q.pages = append(q.pages, q.memory.AllocatePage())
		}
		copiedCount := copy(q.getPageSuffix(q.end), elements)
		elements = elements[copiedCount:]
		q.end += int64(copiedCount)
	}
}

// readElements returns count elements from position on. They alias their page, unless they span pages.
func (q *pageQueue[T]) readElements(position int64, count int) []T {
	if count == 0 {
		return nil
	}
	if suffix := q.getPageSuffix(position); count <= len(suffix) {
		return suffix[:count:count]
	}
	elements := make([]T, count)
	for copiedCount := 0; copiedCount < count; {
		copiedCount += copy(elements[copiedCount:], q.getPageSuffix(position+int64(copiedCount)))
	}
	return elements
}

// dropBefore removes the elements before position, and passes the pages that become unused to releaseChunk.
func (q *pageQueue[T]) dropBefore(position int64, releaseChunk func(*Chunk)) {
	releasedCount := q.getPageIndex(position)
	q.start = position
	if q.start == q.end {
		releasedCount = len(q.pages)
		q.start, q.end = 0, 0
	}
	for _, page := range q.pages[:releasedCount] {
		releaseChunk(&Chunk{data: q.memory.GetBytes(page), memory: q.memory, page: page})
	}
	q.pages = slices.Delete(q.pages, 0, releasedCount)
}
