package replica

import (
	"sync"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

const maxPrefetchedWaiterBytes = 8 * cpucache.LineBytes

// applyBatch extends a cell.EntryBatch to the memory that a replica accesses for each entry.
type applyBatch struct {
	entries cell.EntryBatch
	// announced holds the replicas that have announced an entry since the last takeEntry.
	announced []*replica
	memory    cpucache.Batch
}

func (b *applyBatch) announceEntry(target *replica, data []byte) {
	b.entries.AddEntry(target.cell, data)
	if len(b.announced) == 0 || b.announced[len(b.announced)-1] != target {
		b.announced = append(b.announced, target)
		cpucache.AddValue(&b.memory, target)
		cpucache.AddValue(&b.memory, target.history)
		cpucache.AddValue(&b.memory, target.descriptor.Load())
	}
}

func (b *applyBatch) takeEntry(target *replica, data []byte) *cell.DecodedEntry {
	b.memory.PrefetchRanges()
	entry := b.entries.TakeEntry(target.cell, data)
	for _, next := range b.announced {
		cpucache.PrefetchValueForWrite(&next.cellMutex)
		next.history.AddAppendMemory(&b.memory)
		cpucache.AddSlice(&b.memory, next.forwarded.tags, 2*cpucache.LineBytes)
		cpucache.AddSlice(&b.memory, next.writes.waiters[next.writes.finishedCount:], maxPrefetchedWaiterBytes)
	}
	// HandleOutcome reads the type of the operation that waits for each command.
	waiters := target.writes.waiters[target.writes.finishedCount:]
	for index := range min(len(waiters), entry.CountCommands(), maxCachedWrites) {
		cpucache.AddPrefix(&b.memory, waiters[index].Operation, cpucache.LineBytes)
	}
	b.memory.PrefetchRanges()
	clear(b.announced)
	b.announced = b.announced[:0]
	return entry
}

// CancelPrefetch implements multiraft.PausableMachine.
func (r *replica) CancelPrefetch() {
	if r.loop != nil {
		r.loop.entries.DropEntries()
		r.loop.announced = nil
	}
}

// stateBatch is the applyBatch of one goroutine that shares the apply of a loop.
type stateBatch struct {
	applyBatch
	members []*replica
}

var stateBatchPool = sync.Pool{New: func() any { return new(stateBatch) }}

// AnnounceState implements multiraft.BatchedMachine.
func (r *replica) AnnounceState(previous multiraft.StateBatch, data []byte) multiraft.StateBatch {
	batch, exists := previous.(*stateBatch)
	if !exists {
		batch = stateBatchPool.Get().(*stateBatch)
	}
	if r.stateBatch == nil {
		r.stateBatch = batch
		batch.members = append(batch.members, r)
	}
	batch.announceEntry(r, data)
	return batch
}

// ReleaseEntries implements multiraft.StateBatch.
func (b *stateBatch) ReleaseEntries() {
	b.entries.DropEntries()
	for _, member := range b.members {
		member.stateBatch = nil
	}
	clear(b.members)
	clear(b.announced)
	b.members = b.members[:0]
	b.announced = b.announced[:0]
	stateBatchPool.Put(b)
}

var (
	_ multiraft.PausableMachine = (*replica)(nil)
	_ multiraft.BatchedMachine  = (*replica)(nil)
)
