package root

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

// Requests for cuts share the CPU and the event loop of a replica with Raft and reports, and must
// not delay those (journal/bugs/cut-readers-stopped-cuts.md). A replica admits them at a bounded
// rate, before they reach the loop. Once its cut is published, a request waits in the queue of its
// class for that class's budget. The loop only finds the cut; a worker encodes and sends it.

const (
	// callCost and the byte costs stand for CPU time that cannot be measured in a task: that of
	// the transport and the kernel.
	callCost         = 100 * time.Microsecond
	responseByteCost = 10 * time.Nanosecond
	// localCallCost is that of a call from this node, which needs no message.
	localCallCost = 10 * time.Microsecond
	// pinByteCost is higher because the prepared pin becomes an entry in the log of every replica.
	pinByteCost = 250 * time.Nanosecond
	// maxQueueDuration is how long a request may wait for the budget of its class.
	maxQueueDuration = 500 * time.Millisecond
	// maxInboxBatchCount bounds the admitted requests that the loop handles before its other tasks.
	maxInboxBatchCount = 32
	// maxReadCount leaves a part of maxRequestCount to the calls without a class.
	maxReadCount = maxRequestCount * 3 / 4
)

// readQueue runs the requests of one class in order, within its budget.
type readQueue struct {
	budget   cpuBudget
	workers  executor.Executor
	byteCost time.Duration
	// No request is admitted while queuedCount is at least maxQueuedCount.
	maxQueuedCount, maxRunningCount int64
	queuedCount, runningCount       atomic.Int64

	// The remaining fields belong to the loop of the root group.
	reads    []queuedRead
	hasTimer bool
	// startedAt is the time at which the last read was started.
	startedAt time.Duration
}

type queuedRead struct {
	request  *request
	queuedAt time.Duration
	run      func()
}

// readAdmission is the part of a machine that bounds requests for cuts.
type readAdmission struct {
	callBudget cpuBudget
	queues     [readClassCount]readQueue

	// inboxMutex guards the fields below. The loop has at most one task for all of inbox.
	inboxMutex       sync.Mutex
	inbox            []*request
	isInboxScheduled bool
}

// initializeAdmission returns the executor for reads of the cut log.
func (m *machine) initializeAdmission() executor.Executor {
	config, admission := &m.service.config, &m.admission
	coreShare := getCoreShare(config.CoreCount)
	admission.callBudget = cpuBudget{clock: config.Clock, coreShare: coreShare}
	for class := range admission.queues {
		queue := &admission.queues[class]
		queue.budget = cpuBudget{clock: config.Clock, coreShare: coreShare}
		workers := config.ReadWorkers
		if readClass(class) == classSmall {
			workers = config.ResponseWorkers
		}
		queue.workers = &meteredExecutor{Executor: workers, clock: config.Clock, budgets: []*cpuBudget{&queue.budget}}
		queue.byteCost, queue.maxQueuedCount, queue.maxRunningCount = responseByteCost, int64(160*coreShare), 1+int64(16*coreShare)
	}
	small, large := &admission.queues[classSmall], &admission.queues[classLarge]
	small.maxQueuedCount, small.maxRunningCount = 32*small.maxQueuedCount, maxReadCount
	admission.queues[classPin].byteCost = pinByteCost
	// The log does not know the class of a read. Its reads run at low priority, and must neither use
	// the small budget nor block the small queue: a delayed request needs an older cut, which is in
	// the log, so a backlog would never end.
	return &meteredExecutor{Executor: config.ReadWorkers, clock: config.Clock, budgets: []*cpuBudget{&large.budget}}
}

// submitRequest passes incoming to the loop, or refuses it. It is safe for concurrent use.
func (m *machine) submitRequest(incoming *request) {
	class := getReadClass(incoming.payload)
	if class == classNone {
		m.group.GetLoop().Post(func() { m.handleRequest(incoming) })
		return
	}
	admission := &m.admission
	queue, callBudget := &admission.queues[class], &admission.callBudget
	if m.service.requestCount.Load() > maxReadCount || queue.queuedCount.Load() >= queue.maxQueuedCount || callBudget.getDelay() > 0 {
		incoming.sendError(newOverloaded())
		return
	}
	if incoming.from == m.service.config.Endpoint.GetNodeID() {
		callBudget.chargeCost(localCallCost)
	} else {
		callBudget.chargeCost(callCost)
	}
	incoming.queue = queue
	admission.inboxMutex.Lock()
	defer admission.inboxMutex.Unlock()
	if admission.inbox = append(admission.inbox, incoming); !admission.isInboxScheduled {
		admission.isInboxScheduled = true
		m.group.GetLoop().Post(m.drainInbox)
	}
}

func (m *machine) drainInbox() {
	admission := &m.admission
	admission.inboxMutex.Lock()
	batch := admission.inbox[:min(len(admission.inbox), maxInboxBatchCount)]
	admission.inbox = admission.inbox[len(batch):]
	if admission.isInboxScheduled = len(admission.inbox) > 0; admission.isInboxScheduled {
		m.group.GetLoop().Post(m.drainInbox)
	}
	admission.inboxMutex.Unlock()
	for _, incoming := range batch {
		m.handleRequest(incoming)
	}
	clear(batch)
}

// enqueueRead calls run, which must finish incoming, once the class of incoming has budget.
// Otherwise it fails incoming.
func (m *machine) enqueueRead(incoming *request, run func()) {
	queue := incoming.queue
	if queue == nil {
		run()
		return
	}
	queue.reads = append(queue.reads, queuedRead{request: incoming, queuedAt: m.getElapsed(), run: run})
	queue.queuedCount.Add(1)
	m.drainQueue(queue)
}

// drainQueue starts or fails the reads at the head of queue.
func (m *machine) drainQueue(queue *readQueue) {
	for len(queue.reads) > 0 {
		read, delay := queue.reads[0], queue.budget.getDelay()
		isExpired := m.getElapsed()-read.queuedAt >= maxQueueDuration
		if !m.isClosed && !isExpired && (delay > 0 || queue.runningCount.Load() >= queue.maxRunningCount) {
			if delay > 0 && !queue.hasTimer {
				queue.hasTimer = true
				m.group.GetLoop().PostAfter(max(delay, cutInterval), func() {
					queue.hasTimer = false
					m.drainQueue(queue)
				})
			}
			return
		}
		queue.reads[0], queue.reads = queuedRead{}, queue.reads[1:]
		queue.queuedCount.Add(-1)
		switch {
		case m.isClosed:
			read.request.sendError(m.service.newNoReplicaError())
		case isExpired && delay == 0 && queue.runningCount.Load() >= queue.maxRunningCount && m.getElapsed()-queue.startedAt >= maxQueueDuration/2:
			// The workers or the disk are stalled, so the caller should try another replica.
			read.request.sendError(newUnavailable("reads of cuts on node %d are stalled", m.service.config.Endpoint.GetNodeID()))
		case isExpired:
			read.request.sendError(newOverloaded())
		default:
			m.startRead(queue, read)
		}
	}
}

func (m *machine) startRead(queue *readQueue, read queuedRead) {
	send := read.request.send
	read.request.send = func(encoded []byte) {
		send(encoded)
		queue.budget.chargeCost(time.Duration(len(encoded)) * queue.byteCost)
		if queue.runningCount.Add(-1) == queue.maxRunningCount/2 && queue.queuedCount.Load() > 0 {
			m.group.GetLoop().Post(func() { m.drainQueue(queue) })
		}
	}
	queue.runningCount.Add(1)
	queue.startedAt = m.getElapsed()
	read.run()
}

func (m *machine) drainQueues() {
	for class := range m.admission.queues {
		m.drainQueue(&m.admission.queues[class])
	}
}

// respondOnWorker finishes incoming with the result of encodeBody, which must be safe on a worker.
func (m *machine) respondOnWorker(incoming *request, encodeBody func() []byte) {
	workers := m.service.config.ResponseWorkers
	if incoming.queue != nil {
		workers = incoming.queue.workers
	}
	workers.Post(func() { incoming.sendBody(encodeBody()) })
}
