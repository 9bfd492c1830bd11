package replica

import (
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

var _ multiraft.PausableMachine = (*replica)(nil)
