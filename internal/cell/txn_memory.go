package cell

import (
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/twophase"
)

const (
	// scratchElementCount covers a transaction of a few operations. A larger one continues on the heap.
	scratchElementCount = 64
	// initialWriteCount is the first capacity of a writeSet.
	initialWriteCount = 4
)

// scratch allocates slices that are valid until its releaseSlices.
type scratch[T any] struct {
	usedCount int
	elements  [scratchElementCount]T
}

// allocateSlice returns length zero elements, without spare capacity.
func (s *scratch[T]) allocateSlice(length int) []T {
	start := s.usedCount
	if length > len(s.elements)-start {
		return make([]T, length)
	}
	s.usedCount += length
	return s.elements[start:s.usedCount:s.usedCount]
}

func (s *scratch[T]) releaseSlices() {
	clear(s.elements[:s.usedCount])
	s.usedCount = 0
}

// txnMemory holds the intermediate values of one command or read. Neither the cell nor a result may refer to them.
type txnMemory struct {
	request        cutlinev1.TxnBuffer
	results        scratch[cutlinev1.TxnResult]
	resultPointers scratch[*cutlinev1.TxnResult]
	versions       scratch[record.Record]
	counters       scratch[[maxCounterBytes]byte]
	votes          scratch[twophase.Vote]
}

var txnMemoryPool = sync.Pool{New: func() any { return new(txnMemory) }}

func acquireTxnMemory() *txnMemory { return txnMemoryPool.Get().(*txnMemory) }

func (m *txnMemory) releaseMemory() {
	m.results.releaseSlices()
	m.resultPointers.releaseSlices()
	m.versions.releaseSlices()
	m.counters.releaseSlices()
	m.votes.releaseSlices()
	txnMemoryPool.Put(m)
}
