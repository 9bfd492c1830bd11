package replica

import (
	"errors"
	"maps"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/table"
)

const (
	// A Reader keeps up to maxSpareRounds rounds for reuse, each with the memory of up to maxRetainedReads reads.
	maxSpareRounds   = 2048
	maxRetainedReads = 256
)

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
}

// ReadHandler receives the result of a Read.
type ReadHandler interface {
	// FinishRead runs exactly once, on the loop of the Reader and possibly inline, within about 2 s. It borrows
	// result, and may set its fields. Unless claim is zero, result is valid only if claim is confirmed.
	//
	// A list covers the part of [key, end) that the cell owns. NextKey is where to continue, and is empty if
	// [key, end) is exhausted.
	FinishRead(result *cutlinev1.Result, claim multiraft.LeaderClaim)
	// Prefetch may precede FinishRead, and loads what that needs into the CPU cache.
	Prefetch()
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
	// queues has only replicas of registry.
	registry *registry
	queues   map[directory.GroupID]*readQueue
	// openRounds have not been passed to the confirmer.
	openRounds  []*readRound
	spareRounds []*readRound
	// While confirmed is not empty, evaluateTask is deferred. It is bound once, so that deferring it does
	// not allocate.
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
	// These are the open rounds of the reads without and with AcceptsClaim, or nil.
	quorumRound, claimRound *readRound
	// resultBytes is the size of the results in the current evaluateReads.
	resultBytes    int
	unsampledCount int
	isLocked       bool
}

// readRound holds the reads of one cell that wait for one confirmation.
type readRound struct {
	queue           *readQueue
	reads           []Read
	reroutableCount int
	claim           multiraft.LeaderClaim
	done            func(error)
}

// NewReader returns a Reader that belongs to loop, as confirmer does.
func (m *Manager) NewReader(loop executor.Loop, confirmer *multiraft.Confirmer) *Reader {
	r := &Reader{manager: m, loop: loop, confirmer: confirmer, queues: make(map[directory.GroupID]*readQueue)}
	r.evaluateTask = r.evaluateReads
	r.getOperation.Type = cutlinev1.OperationType_OPERATION_TYPE_GET
	return r
}

// AddRead adds read to the next ConfirmReads.
func (r *Reader) AddRead(cellID directory.GroupID, read Read) {
	queue := r.findQueue(cellID)
	if queue == nil {
		read.failRead(newUnavailableError("cell %d has no admitted replica on this node", cellID))
		return
	}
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
	open := &queue.quorumRound
	if read.AcceptsClaim {
		open = &queue.claimRound
	}
	if *open == nil {
		*open = r.openRound(queue)
	}
	round := *open
	round.reads = append(round.reads, read)
	cpucache.PrefetchSpareCapacity(round.reads, cpucache.LineBytes)
	if read.IsReroutable {
		round.reroutableCount++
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

// findQueue returns nil unless the cell has an admitted replica.
func (r *Reader) findQueue(id directory.GroupID) *readQueue {
	if current := r.manager.registry.Load(); current != r.registry {
		r.registry = current
		maps.DeleteFunc(r.queues, func(id directory.GroupID, queue *readQueue) bool {
			return current.byID[id] != queue.target
		})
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

func (r *Reader) openRound(queue *readQueue) *readRound {
	if len(r.spareRounds) == 0 {
		created := new(readRound)
		created.done = func(err error) { r.finishRound(created, err) }
		r.spareRounds = append(r.spareRounds, created)
	}
	last := len(r.spareRounds) - 1
	round := r.spareRounds[last]
	r.spareRounds = r.spareRounds[:last]
	round.queue = queue
	r.openRounds = append(r.openRounds, round)
	return round
}

func (r *Reader) releaseRound(round *readRound) {
	clear(round.reads)
	*round = readRound{reads: round.reads[:0], done: round.done}
	if len(r.spareRounds) < maxSpareRounds && cap(round.reads) <= maxRetainedReads {
		r.spareRounds = append(r.spareRounds, round)
	}
}

// ConfirmReads starts the confirmation of the reads that have been added.
func (r *Reader) ConfirmReads() {
	// A handler may add reads.
	for index := 0; index < len(r.openRounds); index++ {
		r.confirmRound(r.openRounds[index])
	}
	clear(r.openRounds)
	r.openRounds = r.openRounds[:0]
}

func (r *Reader) confirmRound(round *readRound) {
	queue := round.queue
	var claim multiraft.LeaderClaim
	if round == queue.claimRound {
		queue.claimRound = nil
		claim = queue.target.group.ClaimLeadership(r.confirmer, round.done)
	} else {
		queue.quorumRound = nil
	}
	// Even if done has run, the reads are evaluated only in a later task.
	round.claim = claim
	if claim.Term == 0 {
		queue.target.group.ConfirmReadWith(r.confirmer, round.reroutableCount, round.done)
	}
}

// finishRound defers confirmed reads to one task for all cells, in which their cache misses
// overlap. Any instant after its confirmation is a valid linearization point for a read.
func (r *Reader) finishRound(round *readRound, err error) {
	if err != nil {
		r.failRound(round, err)
		return
	}
	if len(r.confirmed) == 0 {
		r.loop.Defer(r.evaluateTask)
	}
	r.confirmed = append(r.confirmed, round)
	round.queue.resultBytes = 0
	cpucache.PrefetchSlice(round.reads, 4*cpucache.LineBytes)
}

// failRound ends the reads of round. multiraft.ErrLate ends only the reroutable ones, and the round stays pending.
func (r *Reader) failRound(round *readRound, err error) {
	isFinal := !errors.Is(err, multiraft.ErrLate)
	refusal := round.queue.target.convertGroupError(err)
	round.reads = slices.DeleteFunc(round.reads, func(read Read) bool {
		if !isFinal && !read.IsReroutable {
			return false
		}
		round.queue.releaseRead(&read)
		read.failRead(cloneError(refusal))
		return true
	})
	if isFinal {
		r.releaseRound(round)
	}
}
