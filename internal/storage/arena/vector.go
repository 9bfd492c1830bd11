package arena

import (
	"unsafe"

	"github.com/muralto/cutline/internal/platform/cpucache"
)

// Vector is a growable array of a pointer-free type. It is one heap slice up to a
// quarter of a page, and consists of pages beyond that. It is not safe for concurrent
// use, but a copy of the struct is a prefix that stays readable, during appends to the
// original, until RemoveLast or Release.
type Vector[T any] struct {
	memory *Arena
	length int
	// small holds the elements while pages is empty.
	small []T
	pages []Page
}

// NewVector returns an empty vector. If expectedLength is large, it starts with a page.
func NewVector[T any](memory *Arena, expectedLength int) Vector[T] {
	vector := Vector[T]{memory: memory}
	if uint(expectedLength) >= GetElementsPerPage[T]()/4 {
		vector.pages = []Page{memory.AllocatePage()}
	}
	return vector
}

// GetLength returns the number of elements.
func (v *Vector[T]) GetLength() int { return v.length }

// GetElement returns the element at index. The pointer is valid until the next Append or RemoveLast.
func (v *Vector[T]) GetElement(index int) *T {
	if len(v.pages) == 0 {
		return &v.small[index]
	}
	size := uint(unsafe.Sizeof(v.small[0]))
	page := v.pages[uint(index)/(PageBytes/size)]
	return (*T)(unsafe.Pointer(&v.memory.GetBytes(page)[uint(index)%(PageBytes/size)*size]))
}

// Append adds element at the end.
func (v *Vector[T]) Append(element T) {
	elementsPerPage := int(PageBytes / unsafe.Sizeof(element))
	v.length++
	if len(v.pages) == 0 && v.length <= elementsPerPage/4 {
		v.small = append(v.small, element)
		return
	}
	if v.length > len(v.pages)*elementsPerPage {
		page := v.memory.AllocatePage()
		copy(GetElements[T](v.memory, page), v.small)
		v.pages, v.small = append(v.pages, page), nil
	}
	*v.GetElement(v.length - 1) = element
}

// RemoveLast removes the last element, and frees a page that becomes empty, except for the first.
func (v *Vector[T]) RemoveLast() {
	v.length--
	switch last := len(v.pages) - 1; {
	case last < 0:
		v.small = v.small[:v.length]
	case last > 0 && v.length == last*int(GetElementsPerPage[T]()):
		v.memory.FreePages(v.pages[last])
		v.pages = v.pages[:last]
	}
}

// AddPageNumbers adds the first page numbers that GetElement reads to batch.
func (v *Vector[T]) AddPageNumbers(batch *cpucache.Batch) {
	cpucache.AddSlice(batch, v.pages, 6*cpucache.LineBytes)
}

// AddLastPage adds the page number that AddEnd reads to batch.
func (v *Vector[T]) AddLastPage(batch *cpucache.Batch) {
	if len(v.pages) > 0 {
		cpucache.AddValue(batch, &v.pages[len(v.pages)-1])
	}
}

// AddEnd adds the memory that the next few calls of Append write to batch.
func (v *Vector[T]) AddEnd(batch *cpucache.Batch) {
	spare := v.small[len(v.small):cap(v.small)]
	if len(v.pages) > 0 {
		page := GetElements[T](v.memory, v.pages[len(v.pages)-1])
		spare = page[v.length-(len(v.pages)-1)*len(page):]
	}
	cpucache.AddSlice(batch, spare, 2*cpucache.LineBytes+1)
}

// GetMemoryBytes returns the size of the allocated elements.
func (v *Vector[T]) GetMemoryBytes() int64 {
	return int64(len(v.pages))*PageBytes + int64(cap(v.small))*int64(unsafe.Sizeof(v.small[0]))
}

// Release frees the pages, and empties the vector.
func (v *Vector[T]) Release() {
	v.memory.FreePages(v.pages...)
	*v = Vector[T]{memory: v.memory}
}
