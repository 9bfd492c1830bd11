package arena

import (
	"testing"
	"time"
)

func TestPagesAreDistinctAndReused(t *testing.T) {
	var memory Arena
	pages := make([]Page, 3*maxChunkPages)
	for range 2 {
		for index := range pages {
			pages[index] = memory.AllocatePage()
			GetElements[int](&memory, pages[index])[0] = index
		}
		for index, page := range pages {
			if actual := GetElements[int](&memory, page)[0]; actual != index {
				t.Fatalf("page %#x holds %d, expected %d", page, actual, index)
			}
		}
		memory.FreePages(pages...)
		if allocated, free := memory.GetAllocatedBytes(), memory.GetFreeBytes(); allocated != 0 || free > 4*maxChunkPages*PageBytes {
			t.Fatalf("%d bytes are allocated and %d free after freeing %d pages", allocated, free, len(pages))
		}
	}
}

type taskQueue []func()

func (q *taskQueue) Post(task func()) { *q = append(*q, task) }

func (q *taskQueue) PostAfter(_ time.Duration, task func()) { q.Post(task) }

func TestOnlyLargeArenaKeepsReserve(t *testing.T) {
	var tasks taskQueue
	memory := New(&tasks)
	isAllocated := map[Page]bool{}
	for range 3 * reservePages {
		page := memory.AllocatePage()
		if isAllocated[page] || len(tasks) > 1 || (len(isAllocated) < 100 && len(tasks) > 0) {
			t.Fatalf("allocation %d returned page %#x, with %d tasks", len(isAllocated), page, len(tasks))
		}
		isAllocated[page] = true
		for ; len(tasks) > 0; tasks = tasks[1:] {
			tasks[0]()
		}
	}
	if idleCount := len(memory.idlePages); idleCount < reservePages-reserveBatchPages || idleCount >= reservePages+reserveBatchPages {
		t.Fatalf("%d pages are idle, expected about %d", idleCount, reservePages)
	}
}

func TestUnmappingPreservesAdjacentPages(t *testing.T) {
	var memory Arena
	pages := []Page{memory.AllocatePage(), memory.AllocatePage(), memory.AllocatePage()}
	before, after := memory.GetBytes(pages[0]), memory.GetBytes(pages[2])
	before[PageBytes-1], after[0] = 1, 1
	memory.idlePages = make([]Page, maxIdlePages)
	memory.FreePages(pages[1])
	if before[PageBytes-1] != 1 || after[0] != 1 || len(memory.idlePages) != maxIdlePages {
		t.Fatalf("adjacent bytes are %d and %d, with %d idle pages", before[PageBytes-1], after[0], len(memory.idlePages))
	}
}

func TestVectorCopyIsPrefix(t *testing.T) {
	for _, expectedLength := range []int{0, 1000} {
		var memory Arena
		vector := NewVector[[5]int](&memory, expectedLength)
		var copies []Vector[[5]int]
		for index := range 2000 {
			vector.Append([5]int{index, 4: index})
			copies = append(copies, vector)
		}
		for _, prefix := range copies {
			for index := range prefix.GetLength() {
				if actual := *prefix.GetElement(index); actual != [5]int{index, 4: index} {
					t.Fatalf("element %d of %d is %v", index, prefix.GetLength(), actual)
				}
			}
		}
		if vector.Release(); memory.GetAllocatedBytes() != 0 {
			t.Fatalf("%d bytes are allocated after Release", memory.GetAllocatedBytes())
		}
	}
}

func TestLowerIdleLimitUnmapsFreePages(t *testing.T) {
	var memory Arena
	pages := make([]Page, 2*reservePages)
	for index := range pages {
		pages[index] = memory.AllocatePage()
	}
	memory.FreePages(pages...)
	if memory.LimitIdleBytes(0); len(memory.idlePages) > reservePages+reserveBatchPages || memory.GetAllocatedBytes() != 0 {
		t.Errorf("%d pages are idle, and %d bytes allocated; expected about %d and 0", len(memory.idlePages), memory.GetAllocatedBytes(), reservePages)
	}
}
