package replica

import (
	"maps"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/cpucache"
	"github.com/muralto/cutline/internal/directory"
	"github.com/muralto/cutline/internal/executor"
	"github.com/muralto/cutline/internal/multiraft"
	"github.com/muralto/cutline/internal/table"
)

// maxResultBytes bounds what the reads of one cell copy in one task, so that large
// values and lists neither stall the executor nor exhaust memory.
const maxResultBytes = 8 * cutlinev1.MaxBatchBytes

const maxSpareRounds = 8

// Reader serves linearizable reads of all cells on one serial executor, from their arrival
// to their result. A front end that has its own Reader passes no read to another core
// (journal/read-path.md). Its methods must run on that executor.
type Reader struct {
	manager   *Manager
	executor  executor.Executor
	confirmer *multiraft.Confirmer
	// queues has only replicas of registry.
	registry *registry
	queues   map[directory.GroupID]*readQueue
	// accepting holds the queues that have unconfirmed reads.
	accepting []*readQueue
	// While confirmed is not empty, evaluateTask is posted. It is bound once, so that
	// posting it does not allocate.
	confirmed, contended []confirmedRead
	evaluateTask         func()
	results              cell.ResultBuffer
	prefetcher           table.Prefetcher
}

// readQueue holds the reads of one cell in one Reader.
type readQueue struct {
	target      *replica
	usage       queueUsage
	unconfirmed []Attempt
	// spareRounds are for reuse. Several rounds are in flight under load.
	spareRounds []*readRound
	// resultBytes is the size of the results in the current evaluateReads.
	resultBytes    int
	unsampledCount int
	isLocked       bool
}

// readRound holds the reads that wait for one confirmation.
type readRound struct {
	attempts []Attempt
	done     func(error)
}

type confirmedRead struct {
	Attempt
	queue *readQueue
}

// NewReader returns a Reader that belongs to owner.
func (m *Manager) NewReader(owner executor.Executor) *Reader {
	r := &Reader{manager: m, executor: owner, queues: make(map[directory.GroupID]*readQueue)}
	r.evaluateTask = r.evaluateReads
	return r
}

// Submit starts attempts, which are reads, and does not retain the slice. Their callbacks
// run on the executor of r.
func (r *Reader) Submit(attempts []Attempt) {
	for index := range attempts {
		r.acceptRead(&attempts[index])
	}
	r.confirmReads()
}

func (r *Reader) acceptRead(attempt *Attempt) {
	if current := r.manager.registry.Load(); current != r.registry {
		r.registry = current
		maps.DeleteFunc(r.queues, func(id directory.GroupID, queue *readQueue) bool { return current.byID[id] != queue.target })
	}
	queue := r.queues[attempt.Cell]
	if queue == nil {
		target, err := r.registry.findReplica(attempt.Cell)
		if err != nil {
			attempt.finishWithError(err)
			return
		}
		queue = &readQueue{target: target}
		r.queues[attempt.Cell] = queue
	}
	if queue.usage.reserveAttempt(attempt, "reads") {
		if len(queue.unconfirmed) == 0 {
			r.accepting = append(r.accepting, queue)
		}
		queue.unconfirmed = append(queue.unconfirmed, *attempt)
	}
}

// confirmReads starts one quorum round for all reads that have been accepted.
func (r *Reader) confirmReads() {
	for _, queue := range r.accepting {
		if len(queue.spareRounds) == 0 {
			created := new(readRound)
			created.done = func(err error) { r.finishRound(queue, created, err) }
			queue.spareRounds = append(queue.spareRounds, created)
		}
		lastIndex := len(queue.spareRounds) - 1
		round := queue.spareRounds[lastIndex]
		queue.spareRounds = queue.spareRounds[:lastIndex]
		round.attempts, queue.unconfirmed = queue.unconfirmed, round.attempts
		for queue.unsampledCount += len(round.attempts); queue.unsampledCount >= readSampleStride; {
			queue.unsampledCount -= readSampleStride
			queue.target.load.addSample(round.attempts[queue.unsampledCount].Operation.Key, false)
		}
		if r.confirmer == nil {
			r.confirmer = queue.target.group.GetConfirmer(r.executor)
		}
		queue.target.group.ConfirmReadWith(r.confirmer, round.done)
	}
	clear(r.accepting)
	r.accepting = r.accepting[:0]
}

// finishRound defers confirmed reads to one task for all cells, in which their cache misses
// overlap. Any instant after its confirmation is a valid linearization point for a read.
func (r *Reader) finishRound(queue *readQueue, round *readRound, err error) {
	if err != nil {
		queue.usage.failAttempts(round.attempts, queue.target.convertGroupError(err))
	} else {
		if len(r.confirmed) == 0 {
			r.executor.Post(r.evaluateTask)
		}
		queue.resultBytes = 0
		for _, attempt := range round.attempts {
			r.confirmed = append(r.confirmed, confirmedRead{Attempt: attempt, queue: queue})
		}
	}
	clear(round.attempts)
	if round.attempts = round.attempts[:0]; len(queue.spareRounds) < maxSpareRounds {
		queue.spareRounds = append(queue.spareRounds, round)
	}
}

// evaluateReads waits for a cell that is applying an entry only after it has read the
// others, and then holds no other lock.
func (r *Reader) evaluateReads() {
	for batch := range slices.Chunk(r.confirmed, table.PrefetchBatchSize) {
		r.evaluateBatch(batch, false)
	}
	for remaining := r.contended; len(remaining) > 0; {
		count := 1
		for count < min(len(remaining), table.PrefetchBatchSize) && remaining[count].queue == remaining[0].queue {
			count++
		}
		r.evaluateBatch(remaining[:count], true)
		remaining = remaining[count:]
	}
	clear(r.confirmed)
	clear(r.contended)
	r.confirmed, r.contended = r.confirmed[:0], r.contended[:0]
}

// evaluateBatch answers reads, or adds them to contended unless mayWait is set.
func (r *Reader) evaluateBatch(batch []confirmedRead, mayWait bool) {
	for index := range batch {
		read := &batch[index]
		cpucache.PrefetchValue(read.Operation)
		read.Done.Prefetch()
		cpucache.PrefetchValueForWrite(&read.queue.target.cellMutex)
		read.queue.target.cell.PrefetchHeader()
	}
	for index := range batch {
		cpucache.PrefetchSlice(batch[index].Operation.Key, cpucache.LineBytes)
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
		if queue := batch[index].queue; queue.isLocked {
			queue.target.cell.PrefetchKey(&r.prefetcher, batch[index].Operation.Key)
		}
	}
	r.prefetcher.LoadBatch()
	for index := range batch {
		if read := &batch[index]; read.queue.isLocked {
			r.evaluateRead(read.queue, &read.Attempt)
		} else {
			r.contended = append(r.contended, *read)
		}
	}
	for index := range batch {
		if queue := batch[index].queue; queue.isLocked {
			queue.isLocked = false
			queue.target.cellMutex.RUnlock()
		}
	}
}

func (r *Reader) evaluateRead(queue *readQueue, attempt *Attempt) {
	queue.usage.releaseAttempt(attempt)
	switch target := queue.target; {
	case target.isClosed.Load():
		attempt.finishWithError(target.newClosedError())
	case queue.resultBytes >= maxResultBytes:
		attempt.finishWithError(newOverloadedError("concurrent reads of cell %d return more than %d bytes", target.id, maxResultBytes))
	default:
		result := target.cell.Read(attempt.Operation, target.config.PageBytes, &r.results)
		queue.resultBytes += len(result.Row.GetValue())
		for _, row := range result.Rows {
			queue.resultBytes += len(row.Key) + len(row.Value)
		}
		attempt.Done.FinishAttempt(result)
	}
}
