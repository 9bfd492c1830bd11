package replica

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A read-only transaction may visit 10,000 rows, under the lock of its cell and on an executor that
// serves other requests too. A Reader therefore evaluates only so many in one task, and the others
// in later ones. That is linearizable, because each is still evaluated after its confirmation.

const (
	// maxTxnCostPerTask is the cost of about 32,000 rows.
	maxTxnCostPerTask = 1 << 20
	// requestByteCost stands for decoding a request, and for looking up its single keys.
	requestByteCost = 8
	// txnPause lets the executor poll its sockets, and lets Apply take the lock.
	txnPause = 500 * time.Microsecond
	// maxTxnDelay keeps a deferred attempt within the time that ReadHandler promises.
	maxTxnDelay = time.Second
)

// txnReads is the part of a Reader that paces transactions.
type txnReads struct {
	// taskCost is the cost of the transactions in the current task.
	taskCost int64
	// deferred is ordered by expiresAt.
	deferred    []deferredTxn
	isScheduled bool
	// lockedCount is the number of reads in waitForLock.
	lockedCount int
}

type deferredTxn struct {
	read      confirmedRead
	expiresAt time.Duration
}

// isPaced reports whether operation is a read that counts against maxTxnCostPerTask.
func isPaced(operation *cutlinev1.Operation) bool {
	return operation.Type.IsTxn() || operation.Type == cutlinev1.OperationReadNamespace
}

// deferTxn reports whether read is a transaction that it has left to a later task.
func (r *Reader) deferTxn(read *confirmedRead) bool {
	if r.txns.taskCost < maxTxnCostPerTask || !isPaced(read.Operation) {
		return false
	}
	expiresAt := r.manager.config.Clock.GetElapsed() + maxTxnDelay
	r.txns.deferred = append(r.txns.deferred, deferredTxn{read: *read, expiresAt: expiresAt})
	r.scheduleDeferredTxns()
	return true
}

func (r *Reader) scheduleDeferredTxns() {
	if !r.txns.isScheduled && len(r.txns.deferred) > 0 {
		r.txns.isScheduled = true
		r.loop.PostAfter(txnPause, r.evaluateDeferredTxns)
	}
}

func (r *Reader) evaluateDeferredTxns() {
	r.txns.isScheduled = false
	r.txns.taskCost = 0
	now := r.manager.config.Clock.GetElapsed()
	for len(r.txns.deferred) > 0 && r.txns.taskCost < maxTxnCostPerTask {
		oldest := r.txns.deferred[0]
		r.txns.deferred[0] = deferredTxn{}
		r.txns.deferred = r.txns.deferred[1:]
		if now < oldest.expiresAt {
			r.evaluateBatch([]confirmedRead{oldest.read}, nil, true)
			continue
		}
		queue := oldest.read.queue
		queue.releaseRead(&oldest.read.Read)
		oldest.read.failRead(newOverloadedError(
			"a read-only transaction of cell %d has waited %v for earlier ones", queue.target.id, maxTxnDelay))
	}
	r.scheduleDeferredTxns()
}
