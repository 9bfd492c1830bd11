package replica

import (
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/keylog"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/idmap"
	"github.com/muralto/cutline/internal/platform/indexpool"
	"github.com/muralto/cutline/internal/storage/table"
)

// An idle Reader keeps up to maxRetainedSlots slots, which exceeds the operations that the streams of a loop may have.
const maxRetainedSlots = 64 << 10

// currencyCheckInterval is a small part of the time that it takes to detect a replica that is behind.
const currencyCheckInterval = 10 * time.Millisecond

// Read is one attempt of an operation that is no write, on the local replica of a cell.
type Read struct {
	// Operation is validated. It and Key are immutable until Done runs. The key of a get is only in Key, so
	// that all gets can share one Operation.
	Operation *cutlinev1.Operation
	Key       []byte
	Done      ReadHandler
	// IsReroutable lets the read fail early if the replica is late, because its caller will try another one.
	IsReroutable bool
	// AcceptsClaim lets a leader skip the quorum round, because the caller will check its claim.
	AcceptsClaim bool
	// isBounded is set by AddBoundedRead.
	isBounded bool
}

// ReadHandler receives the result of a Read.
type ReadHandler interface {
	// FinishRead runs exactly once, on the loop of the Reader and possibly inline, within about 2 s. It borrows
	// result, and may set its fields. Unless claim is zero, result is valid only if claim is confirmed.
	//
	// A list covers the part of [key, end) that the cell owns. NextKey is where to continue, and is empty if
	// [key, end) is exhausted.
	FinishRead(result *cutlinev1.Result, claim multiraft.LeaderClaim)
	// Prefetch may precede FinishRead, and adds what that needs to batch.
	Prefetch(batch *cpucache.Batch)
}

// hashKey returns the key of a get that may skip the entries of other keys, and otherwise keylog.AllKeys. The revision of
// such a get can be below that of an acknowledged write, so a get that must reach a revision skips nothing.
func (r *Read) hashKey() keylog.Hash {
	if r.Operation.Type != cutlinev1.OperationType_OPERATION_TYPE_GET || r.Operation.AfterRevision != 0 {
		return keylog.AllKeys
	}
	return keylog.HashKey(r.Key)
}

func (r *Read) getRequestBytes() int {
	return len(r.Key) + len(r.Operation.Value) + len(r.Operation.End)
}

// Reader serves linearizable reads of all cells on one loop, from their arrival to their result
// (journal/read-path.md). Its methods and all callbacks run on that loop.
type Reader struct {
	manager   *Manager
	loop      executor.Loop
	confirmer *multiraft.Confirmer
	// slots holds the reads without a result. The index of its slot is the tag of a read in the confirmer.
	slots     []readSlot
	usedSlots indexpool.Pool
	// claims has an element for each slot, which is valid if the read there has AcceptsClaim.
	claims []multiraft.LeaderClaim
	// confirmed holds indexes of slots. While it is not empty, evaluateTask is deferred.
	confirmed []uint32
	// taskNumber counts the runs of evaluateTask.
	taskNumber uint64
	// The callbacks are bound once, so that passing them does not allocate.
	evaluateTask    func()
	confirmCallback multiraft.ReadCallback

	txns txnReads
	// snapshotKeys holds the arguments of AddSnapshotKey.
	snapshotKeys []confirmedRead

	// Scratch space of evaluateReads.
	spareConfirmed []uint32
	sorted         []uint32
	sortedQueues   []*readQueue
	batch          [readBatchSize]confirmedRead
	contended      []confirmedRead
	getOperation   cutlinev1.Operation
	results        cell.ResultBuffer
	prefetcher     table.Prefetcher
	memory         cpucache.Batch

	// queues has only replicas of registry.
	registry *registry
	queues   idmap.Map[directory.GroupID, readQueue]
}

// readQueue holds the state of one cell in one Reader.
type readQueue struct {
	target *replica
	// group, cell and cellMutex are those of target, whose cache lines a read then need not load.
	group        raftGroup
	cell         *cell.Cell
	cellMutex    *sync.RWMutex
	usage        queueUsage
	currentUntil time.Duration
	// unsampledCount counts the reads since the last sample of the load.
	unsampledCount int32
	isLocked       bool
	// sortedCount and sortedIndex are scratch space of sortByCell.
	sortedCount, sortedIndex int32
	// resultBytes is the size of the results in the evaluateReads with taskNumber.
	resultBytes int
	taskNumber  uint64
}

// readSlot has the size of a cache line.
type readSlot struct {
	Read
	queue *readQueue
}

// NewReader returns a Reader that belongs to loop, as confirmer does.
func (m *Manager) NewReader(loop executor.Loop, confirmer *multiraft.Confirmer) *Reader {
	r := &Reader{manager: m, loop: loop, confirmer: confirmer}
	r.evaluateTask = r.evaluateReads
	r.confirmCallback = r.handleConfirmation
	r.getOperation.Type = cutlinev1.OperationType_OPERATION_TYPE_GET
	return r
}

// PrefetchCell adds to batch what IsCurrent and AddRead access of a cell.
func (r *Reader) PrefetchCell(batch *cpucache.Batch, cellID directory.GroupID) {
	if queue := r.queues.GetValue(cellID); queue != nil {
		cpucache.AddValue(batch, queue)
		r.confirmer.PrefetchGroup(batch, cellID)
	}
}

// IsCurrent reports whether the cell has a local replica that knew its leader, and was not behind that, at most
// currencyCheckInterval before the elapsed time now. It is only a hint for routing.
func (r *Reader) IsCurrent(cellID directory.GroupID, now time.Duration) bool {
	queue := r.findQueue(cellID)
	if queue == nil || !queue.group.IsAdmitted() {
		return false
	}
	if now >= queue.currentUntil && queue.group.GetLeader() != 0 && !queue.group.IsBehind() {
		queue.currentUntil = now + currencyCheckInterval
	}
	return now < queue.currentUntil
}

// AddRead starts the confirmation of a copy of read.
func (r *Reader) AddRead(cellID directory.GroupID, read *Read) {
	queue := r.findQueue(cellID)
	if queue == nil || !queue.group.IsAdmitted() {
		read.failRead(newUnavailableError("cell %d has no admitted replica on this node", cellID))
		return
	}
	r.addToQueue(queue, cellID, read, false)
}

func (r *Reader) addToQueue(queue *readQueue, cellID directory.GroupID, read *Read, isBounded bool) {
	if usage := &queue.usage; usage.isFull() {
		const format = "cell %d has %d waiting reads of %d bytes"
		read.failRead(newOverloadedError(format, cellID, usage.attemptCount, usage.byteCount))
		return
	}
	queue.usage.attemptCount++
	queue.usage.byteCount += read.getRequestBytes()
	queue.unsampledCount++
	if queue.unsampledCount == readSampleStride {
		queue.unsampledCount = 0
		queue.target.load.addSample(read.Key, false)
	}
	slotIndex := r.allocateSlot()
	// A copy of the whole struct would load it across several pending stores, which stalls the processor.
	slot := &r.slots[slotIndex]
	slot.Operation = read.Operation
	slot.Key = read.Key
	slot.Done = read.Done
	slot.AcceptsClaim = read.AcceptsClaim
	slot.isBounded = isBounded
	slot.queue = queue
	if isBounded {
		r.handleConfirmation(slotIndex, nil)
		return
	}
	key := read.hashKey()
	if read.AcceptsClaim {
		r.claims[slotIndex] = queue.group.ClaimLeadership(key)
		if r.claims[slotIndex].Term != 0 {
			r.handleConfirmation(slotIndex, nil)
			return
		}
	}
	request := multiraft.ReadRequest{Done: r.confirmCallback, Tag: slotIndex, Key: key, IsReroutable: read.IsReroutable}
	queue.group.ConfirmReadWith(r.confirmer, cellID, request)
}

func (r *Reader) allocateSlot() uint32 {
	slotIndex := r.usedSlots.TakeIndex()
	if int(slotIndex) == len(r.slots) {
		r.slots = append(r.slots, readSlot{})
		r.claims = append(r.claims, multiraft.LeaderClaim{})
	}
	const prefetchDistance = 4
	if later := r.usedSlots.PeekIndex(prefetchDistance); int(later) < len(r.slots) {
		cpucache.PrefetchValueForWrite(&r.slots[later])
	}
	return slotIndex
}

// takeRead moves the read in the slot at slotIndex to taken, and frees the slot.
func (r *Reader) takeRead(slotIndex uint32, taken *confirmedRead) {
	slot := &r.slots[slotIndex]
	taken.readSlot = *slot
	taken.claim = multiraft.LeaderClaim{}
	if slot.AcceptsClaim {
		taken.claim = r.claims[slotIndex]
	}
	*slot = readSlot{}
	r.usedSlots.ReleaseIndex(slotIndex)
	if len(r.slots) > maxRetainedSlots && r.usedSlots.GetUsedCount() == 0 {
		r.slots = nil
		r.claims = nil
	}
}

func (r *Read) failRead(err *cutlinev1.Error) {
	r.Done.FinishRead(&cutlinev1.Result{Error: err}, multiraft.LeaderClaim{})
}

// releaseRead precedes the result of a read that AddRead has counted.
func (q *readQueue) releaseRead(read *Read) {
	q.usage.attemptCount--
	q.usage.byteCount -= read.getRequestBytes()
}

// findQueue returns nil unless the cell has a replica, which may not be admitted.
func (r *Reader) findQueue(id directory.GroupID) *readQueue {
	if current := r.manager.registry.Load(); current != r.registry {
		r.registry = current
		r.queues.DeleteValues(func(id directory.GroupID, queue *readQueue) bool {
			return current.byID[id] != queue.target
		})
	}
	queue := r.queues.GetValue(id)
	if queue == nil {
		if target := r.registry.byID[id]; target != nil {
			queue = &readQueue{target: target, group: target.group, cell: target.cell, cellMutex: &target.cellMutex}
			r.queues.SetValue(id, queue)
		}
	}
	return queue
}

// handleConfirmation defers a confirmed read to one task for all cells, in which the cache misses of the reads
// overlap. Any instant after its confirmation is a valid linearization point for a read.
func (r *Reader) handleConfirmation(slotIndex uint32, err error) {
	if err != nil {
		var read confirmedRead
		r.takeRead(slotIndex, &read)
		read.queue.releaseRead(&read.Read)
		read.failRead(read.queue.target.convertGroupError(err))
		return
	}
	if len(r.confirmed) == 0 {
		r.loop.Defer(r.evaluateTask)
	}
	r.confirmed = append(r.confirmed, slotIndex)
}
