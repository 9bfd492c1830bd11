package replica

import (
	"errors"
	"maps"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/table"
)

// maxResultBytes bounds what the reads of one cell copy in one task, so that large
// values and lists neither stall the executor nor exhaust memory.
const maxResultBytes = 8 * cutlinev1.MaxBatchBytes

const (
	maxSpareRounds = 8
	// A spare round keeps the memory of at most this many gets, and their keys.
	maxRetainedGets     = 1024
	maxRetainedKeyBytes = 64 << 10
)

// Get is the read of one key, in a tenth of the memory of an Attempt and its Operation.
type Get struct {
	Key     []byte
	Handler GetHandler
	// ID and Deadline are the caller's.
	ID       uint64
	Deadline time.Duration
}

// GetHandler receives the results of gets.
type GetHandler interface {
	// FinishGet borrows its arguments.
	FinishGet(get *Get, result *cutlinev1.Result)
}

// Reader serves linearizable reads of all cells on one serial executor, from their arrival
// to their result. A front end that has its own Reader passes no read to another core
// (journal/read-path.md). Its methods and all callbacks run on that executor.
type Reader struct {
	manager   *Manager
	executor  executor.Executor
	confirmer *multiraft.Confirmer
	// failedGets receives each result of a get that is an error, instead of its Handler.
	failedGets GetHandler
	// queues has only replicas of registry.
	registry *registry
	queues   map[directory.GroupID]*readQueue
	// accepting holds the queues that have an open round.
	accepting []*readQueue
	// While confirmed is not empty, evaluateTask is posted. It is bound once, so that
	// posting it does not allocate.
	confirmed    []*readRound
	evaluateTask func()

	txns txnReads

	// Scratch space of evaluateReads.
	batch, contended []confirmedRead
	getOperation     cutlinev1.Operation
	results          cell.ResultBuffer
	prefetcher       table.Prefetcher
}

// readQueue holds the reads of one cell in one Reader.
type readQueue struct {
	target *replica
	usage  queueUsage
	// open is the round that has not been passed to the confirmer, or nil.
	open *readRound
	// spareRounds are for reuse. Several rounds are in flight under load.
	spareRounds []*readRound
	// resultBytes is the size of the results in the current evaluateReads.
	resultBytes    int
	unsampledCount int
	isLocked       bool
}

// readRound holds the reads that wait for one confirmation.
type readRound struct {
	queue    *readQueue
	attempts []Attempt
	gets     []Get
	keys     []byte
	done     func(error)
}

// confirmedRead is an attempt or a get.
type confirmedRead struct {
	queue   *readQueue
	key     []byte
	attempt *Attempt
	get     *Get
}

// NewReader returns a Reader that belongs to owner. failedGets may be nil if AcceptGet is not used.
func (m *Manager) NewReader(owner executor.Executor, failedGets GetHandler) *Reader {
	r := &Reader{manager: m, executor: owner, failedGets: failedGets, queues: make(map[directory.GroupID]*readQueue)}
	r.evaluateTask, r.getOperation.Type = r.evaluateReads, cutlinev1.OperationType_OPERATION_TYPE_GET
	return r
}

// AcceptRead adds a copy of attempt, which is no write, to the next ConfirmReads.
func (r *Reader) AcceptRead(attempt *Attempt) {
	if queue := r.findQueue(attempt.Cell); queue == nil {
		attempt.finishWithError(newUnavailableError("cell %d has no admitted replica on this node", attempt.Cell))
	} else if queue.usage.reserveAttempt(attempt, "reads") {
		round := r.joinRound(queue, attempt.Operation.Key)
		round.attempts = append(round.attempts, *attempt)
	}
}

// AcceptGet adds a copy of get and its valid key to the next ConfirmReads. It returns false, and
// does nothing, unless a local replica of the cell has capacity, knows its leader and is not behind it.
func (r *Reader) AcceptGet(cellID directory.GroupID, get Get) bool {
	queue := r.findQueue(cellID)
	if queue == nil || queue.usage.isFull() || queue.target.group.GetLeader() == 0 {
		return false
	}
	if queue.target.group.AdmitBypass(r.getConfirmer(queue)) {
		return false
	}
	queue.usage.attemptCount++
	queue.usage.byteCount += len(get.Key)
	round := r.joinRound(queue, get.Key)
	start := len(round.keys)
	round.keys = append(round.keys, get.Key...)
	get.Key = round.keys[start:]
	round.gets = append(round.gets, get)
	return true
}

// findQueue returns nil unless the cell has an admitted replica.
func (r *Reader) findQueue(id directory.GroupID) *readQueue {
	if current := r.manager.registry.Load(); current != r.registry {
		r.registry = current
		maps.DeleteFunc(r.queues, func(id directory.GroupID, queue *readQueue) bool { return current.byID[id] != queue.target })
	}
	queue := r.queues[id]
	if queue == nil {
		if target := r.registry.byID[id]; target != nil && target.group.IsAdmitted() {
			queue = &readQueue{target: target}
			r.queues[id] = queue
		}
	}
	return queue
}

// joinRound counts a read of key, and returns the open round of queue.
func (r *Reader) joinRound(queue *readQueue, key []byte) *readRound {
	if queue.unsampledCount++; queue.unsampledCount == readSampleStride {
		queue.unsampledCount = 0
		queue.target.load.addSample(key, false)
	}
	if queue.open != nil {
		return queue.open
	}
	if last := len(queue.spareRounds) - 1; last >= 0 {
		queue.open, queue.spareRounds = queue.spareRounds[last], queue.spareRounds[:last]
	} else {
		created := &readRound{queue: queue}
		queue.open, created.done = created, func(err error) { r.finishRound(created, err) }
	}
	r.accepting = append(r.accepting, queue)
	return queue.open
}

func (r *Reader) getConfirmer(queue *readQueue) *multiraft.Confirmer {
	if r.confirmer == nil {
		r.confirmer = queue.target.group.GetConfirmer(r.executor)
	}
	return r.confirmer
}

// ConfirmReads starts one quorum round for all reads that have been accepted.
func (r *Reader) ConfirmReads() {
	for _, queue := range r.accepting {
		queue.target.group.ConfirmReadWith(r.getConfirmer(queue), len(queue.open.gets), queue.open.done)
		queue.open = nil
	}
	clear(r.accepting)
	r.accepting = r.accepting[:0]
}

// finishRound defers confirmed reads to one task for all cells, in which their cache misses
// overlap. Any instant after its confirmation is a valid linearization point for a read.
func (r *Reader) finishRound(round *readRound, err error) {
	if err != nil {
		r.failRound(round, err)
		return
	}
	if len(r.confirmed) == 0 {
		r.executor.Post(r.evaluateTask)
	}
	r.confirmed, round.queue.resultBytes = append(r.confirmed, round), 0
	cpucache.PrefetchSlice(round.gets, 2*cpucache.LineBytes)
	cpucache.PrefetchSlice(round.keys, 2*cpucache.LineBytes)
}

// failRound ends the reads of round. multiraft.ErrLate ends only its gets, which are first attempts,
// and the round stays pending.
func (r *Reader) failRound(round *readRound, err error) {
	isFinal := !errors.Is(err, multiraft.ErrLate)
	refusal := round.queue.target.convertGroupError(err)
	round.visitReads(func(read confirmedRead) {
		if isFinal || read.get != nil {
			r.finishRead(&read, &cutlinev1.Result{Error: cloneError(refusal)})
		}
	})
	clear(round.gets)
	round.gets = round.gets[:0]
	if isFinal {
		round.releaseRound()
	}
}

func (round *readRound) visitReads(visit func(confirmedRead)) {
	for index := range round.attempts {
		visit(confirmedRead{queue: round.queue, key: round.attempts[index].Operation.Key, attempt: &round.attempts[index]})
	}
	for index := range round.gets {
		visit(confirmedRead{queue: round.queue, key: round.gets[index].Key, get: &round.gets[index]})
	}
}

func (round *readRound) releaseRound() {
	clear(round.attempts)
	clear(round.gets)
	round.attempts, round.gets, round.keys = round.attempts[:0], round.gets[:0], round.keys[:0]
	if queue := round.queue; len(queue.spareRounds) < maxSpareRounds && cap(round.gets) <= maxRetainedGets && cap(round.keys) <= maxRetainedKeyBytes {
		queue.spareRounds = append(queue.spareRounds, round)
	}
}

// evaluateReads waits for a cell that is applying an entry only after it has read the
// others, and then holds no other lock.
func (r *Reader) evaluateReads() {
	r.txns.taskCost = 0
	for _, round := range r.confirmed {
		round.visitReads(func(read confirmedRead) {
			if r.batch = append(r.batch, read); len(r.batch) == table.PrefetchBatchSize {
				r.evaluateBatch(r.batch, false)
				r.batch = r.batch[:0]
			}
		})
	}
	r.evaluateBatch(r.batch, false)
	for remaining := r.contended; len(remaining) > 0; {
		count := 1
		for count < min(len(remaining), table.PrefetchBatchSize) && remaining[count].queue == remaining[0].queue {
			count++
		}
		r.evaluateBatch(remaining[:count], true)
		remaining = remaining[count:]
	}
	for _, round := range r.confirmed {
		round.releaseRound()
	}
	clear(r.confirmed)
	clear(r.contended)
	r.confirmed, r.batch, r.contended = r.confirmed[:0], r.batch[:0], r.contended[:0]
}

// evaluateBatch answers reads, or adds them to contended unless mayWait is set.
func (r *Reader) evaluateBatch(batch []confirmedRead, mayWait bool) {
	for index := range batch {
		read := &batch[index]
		if read.attempt != nil {
			cpucache.PrefetchSlice(read.key, cpucache.LineBytes)
		}
		if index == 0 || read.queue != batch[index-1].queue {
			cpucache.PrefetchValueForWrite(&read.queue.target.cellMutex)
			read.queue.target.cell.PrefetchHeader()
		}
	}
	for index := range batch {
		switch queue := batch[index].queue; {
		case queue.isLocked:
		case mayWait:
			queue.target.cellMutex.RLock()
			queue.isLocked = true
		default:
			queue.isLocked = queue.target.cellMutex.TryRLock()
		}
	}
	for index := range batch {
		if read := &batch[index]; read.queue.isLocked {
			read.queue.target.cell.PrefetchKey(&r.prefetcher, read.key)
		}
	}
	r.prefetcher.LoadBatch()
	for index := range batch {
		if read := &batch[index]; !read.queue.isLocked {
			r.contended = append(r.contended, *read)
		} else if read.attempt == nil || !r.deferTxn(read) {
			r.finishRead(read, r.evaluateRead(read))
		}
	}
	for index := range batch {
		if queue := batch[index].queue; queue.isLocked {
			queue.isLocked = false
			queue.target.cellMutex.RUnlock()
		}
	}
}

func (r *Reader) evaluateRead(read *confirmedRead) *cutlinev1.Result {
	queue, target, operation := read.queue, read.queue.target, &r.getOperation
	switch {
	case target.isClosed.Load():
		return &cutlinev1.Result{Error: target.newClosedError()}
	case queue.resultBytes >= maxResultBytes:
		return &cutlinev1.Result{Error: newOverloadedError("concurrent reads of cell %d return more than %d bytes", target.id, maxResultBytes)}
	case read.attempt != nil:
		operation = read.attempt.Operation
	default:
		operation.Key = read.key
	}
	result := target.cell.Read(operation, target.config.PageBytes, &r.results)
	if operation.Type.IsTxn() {
		r.txns.taskCost += r.results.GetTxnCost() + requestByteCost*int64(len(operation.Value))
	}
	queue.resultBytes += len(result.Row.GetValue())
	for _, row := range result.Rows {
		queue.resultBytes += len(row.Key) + len(row.Value)
	}
	return result
}

func (r *Reader) finishRead(read *confirmedRead, result *cutlinev1.Result) {
	usage := &read.queue.usage
	if read.attempt != nil {
		usage.releaseAttempt(read.attempt)
		read.attempt.Done.FinishAttempt(result)
		return
	}
	usage.attemptCount--
	usage.byteCount -= len(read.key)
	if result.Error != nil {
		r.failedGets.FinishGet(read.get, result)
	} else {
		read.get.Handler.FinishGet(read.get, result)
	}
}
