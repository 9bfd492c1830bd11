package flow

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// RequestOverheadBytes is the cost of a request apart from its keys and values.
	RequestOverheadBytes = 256
	// MaxAdmittedBytes bounds the memory of the requests of an Admission, whatever their delay.
	MaxAdmittedBytes = 128 << 20
	maxCellBytes     = MaxAdmittedBytes / 4
	// LargeQueueBytes holds about 25,000 small requests.
	LargeQueueBytes = 12 << 20
	// One in sampleWeight of the requests below MinCountedBytes is counted, with that weight. The others
	// write no shared memory.
	sampleWeight    = 16
	MinCountedBytes = 4 << 10
	// Sources that are equal modulo sourceCount share a counter.
	sourceCount = 4096
	// Exempt requests together may hold 1/exemptShareDivisor of a congested queue, and what is in transit.
	exemptShareDivisor = 8
	// Each slow request adds 1 to a score, and any other subtracts 1. The node is slow above half of maxSlowScore, which
	// the requests for the cells of one slow peer do not reach.
	maxSlowScore = 16
)

// Decision is the answer of Admission.AdmitRequest.
type Decision uint8

const (
	// Admitted lets the request start.
	Admitted Decision = iota
	// CellOverloaded refuses it. Requests for other cells may succeed.
	CellOverloaded
	// NodeOverloaded refuses it, and means that its client should send less.
	NodeOverloaded
)

// AdmissionRequest describes a request to AdmitRequest.
type AdmissionRequest struct {
	// Cell is used with only one Admission.
	Cell      *Window
	SizeBytes int
	// Source identifies the principal or the connection.
	Source uint32
	// IsRetried is set if the client probably repeats a refused request. Other requests are not refused for their
	// delay while less than LargeQueueBytes are in progress, so a burst or a closed loop of them does not fail.
	IsRetried bool
	// IsDeferrable is set if such requests wait before their admission while Admission.IsBacklogged is true.
	IsDeferrable bool
	// Random is uniformly distributed.
	Random uint8
}

// getWeight returns the number of requests that r counts as.
func (r *AdmissionRequest) getWeight() uint8 {
	switch {
	case r.SizeBytes >= MinCountedBytes:
		return 1
	case r.Random <= math.MaxUint8/sampleWeight:
		return sampleWeight
	default:
		return 0
	}
}

// Credit is what an admitted request holds. It is zero for a request that is not counted.
type Credit struct {
	cell         *Window
	admittedAt   time.Duration
	byteCount    int32
	sourceIndex  uint16
	requestCount uint8
	isExempt     bool
	isDeferrable bool
	hasFailed    bool
}

// IsHeld reports whether the request must call ReleaseCredit.
func (c *Credit) IsHeld() bool { return c.cell != nil }

// Admission refuses the requests of one kind that would wait for too long on one node. Its zero value is
// empty. It is safe for concurrent use. journal/overload.md has the measurements.
type Admission struct {
	// MinQueueBytes may raise the size below which a queue is never congested. It is set before the first use.
	MinQueueBytes int64

	mutex sync.Mutex
	node  Window
	// totalBytes includes the requests that wait for a retry, and node does not.
	totalBytes atomic.Int64
	// deferrableBytes is the part of node that has AdmissionRequest.IsDeferrable.
	deferrableBytes atomic.Int64
	// dominantCell is the last cell for which isDominant was true.
	dominantCell atomic.Pointer[Window]
	// syncLatency is the last value of SetSyncLatency.
	syncLatency atomic.Int64
	// transitDelay is the last value of SetTransitDelay, and transitBytes what the node serves in that time.
	transitDelay, transitBytes atomic.Int64
	slowScore                  atomic.Int64
	// exemptBytes were admitted only because of isExempt.
	exemptBytes       atomic.Int64
	activeSourceCount atomic.Int64
	sourceBytes       [sourceCount]atomic.Int64
}

// GetAdmittedBytes returns an estimate of the cost of the requests in progress.
func (a *Admission) GetAdmittedBytes() int64 { return a.totalBytes.Load() }

// SetSyncLatency reports the median time that the nodes of the region take to make a write durable.
func (a *Admission) SetSyncLatency(latency time.Duration) { a.syncLatency.Store(int64(latency)) }

// SetTransitDelay reports the part of a request's latency that the network causes. On a congested network every request
// would otherwise be slow, and the queue for one slow peer would look like an overload of this node.
func (a *Admission) SetTransitDelay(delay time.Duration) { a.transitDelay.Store(int64(delay)) }

func (a *Admission) getQueueLimit() queueLimit {
	return queueLimit{minBytes: a.MinQueueBytes, syncLatency: time.Duration(a.syncLatency.Load())}
}

// IsCongested reports whether the queue of the whole node is excessive.
func (a *Admission) IsCongested(now time.Duration) bool { return a.node.isCongested(now) }

// IsSaturated reports whether the node is congested, or close to it.
func (a *Admission) IsSaturated() bool { return a.node.isSaturated.Load() }

// AdmitRequest decides on request.
func (a *Admission) AdmitRequest(request AdmissionRequest, now time.Duration) (Credit, Decision) {
	if request.Cell.byteCount.Load() >= maxCellBytes {
		return Credit{}, CellOverloaded
	}
	if a.GetAdmittedBytes() >= MaxAdmittedBytes {
		return Credit{}, NodeOverloaded
	}
	sourceIndex := uint16(request.Source % sourceCount)
	weight := request.getWeight()
	byteCount := int(weight) * (RequestOverheadBytes + request.SizeBytes)
	decision := Admitted
	if request.IsRetried || a.GetAdmittedBytes() >= LargeQueueBytes {
		decision = a.checkQueueDelay(request.Cell, now)
	}
	if decision != Admitted && request.SizeBytes < MinCountedBytes && request.Cell.admitAtMinimumRate(now) {
		decision = Admitted
	}
	if decision != Admitted && !a.isExempt(request.Cell, sourceIndex, now) {
		return Credit{}, decision
	}
	if weight == 0 {
		return Credit{}, Admitted
	}
	credit := Credit{
		cell:         request.Cell,
		admittedAt:   now,
		byteCount:    int32(byteCount),
		sourceIndex:  sourceIndex,
		requestCount: weight,
		isExempt:     decision != Admitted,
		isDeferrable: request.IsDeferrable,
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.countCredit(credit, 1, now)
	return credit, Admitted
}

func (a *Admission) checkQueueDelay(cell *Window, now time.Duration) Decision {
	isCellCongested := cell.isCongested(now)
	isNodeCongested := a.IsCongested(now)
	isStalled := isCellCongested && !cell.isSlow(now)
	switch {
	case !isCellCongested && !isNodeCongested:
		return Admitted
	case isNodeCongested && a.isNodeSlow(now) && !isStalled:
		return NodeOverloaded
	default:
		return CellOverloaded
	}
}

func (a *Admission) isNodeSlow(now time.Duration) bool {
	return a.node.isSlow(now) && a.slowScore.Load() > maxSlowScore/2
}

// isCellHealthy reports whether the congestion of the node has its cause in other cells.
func (a *Admission) isCellHealthy(cell *Window, now time.Duration) bool {
	if cell.isCongested(now) {
		return false
	}
	if dominant := a.dominantCell.Load(); dominant != nil && dominant != cell && a.isDominant(dominant) {
		return true
	}
	return !cell.isSlow(now) && !cell.backlog.isActive(now)
}

// isDominant reports whether cell holds three quarters of the queue of the node.
func (a *Admission) isDominant(cell *Window) bool {
	return 4*cell.nodeBytes.Load() >= 3*a.node.byteCount.Load()
}

// isExempt reports whether a request has no part in the congestion. Its source may hold less than half of an equal
// share, or its cell may be healthy. It is then admitted, and displaces requests that cause the overload.
func (a *Admission) isExempt(cell *Window, sourceIndex uint16, now time.Duration) bool {
	totalBytes := a.GetAdmittedBytes()
	exemptBytes := a.exemptBytes.Load() - a.transitBytes.Load()
	sourceBytes := a.sourceBytes[sourceIndex].Load()
	equalShareBytes := totalBytes / max(1, a.activeSourceCount.Load())
	if exemptBytes >= totalBytes/exemptShareDivisor {
		// The lightest sources have a reserve, which the other exempt requests cannot use up.
		return sourceBytes < equalShareBytes/16 && exemptBytes < 2*totalBytes/exemptShareDivisor
	}
	return sourceBytes < equalShareBytes/2 || a.isCellHealthy(cell, now)
}

// ReleaseCredit ends a request. isServed states that its cell has evaluated it.
func (a *Admission) ReleaseCredit(credit Credit, isServed bool, now time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isServed {
		a.recordService(credit, now)
	}
	a.countCredit(credit, -1, now)
}

// recordService requires the mutex.
func (a *Admission) recordService(credit Credit, now time.Duration) {
	byteCount, latency := int64(credit.byteCount), now-credit.admittedAt
	transitDelay := a.transitDelay.Load()
	isSlow := latency > slowLatency+time.Duration(transitDelay)
	credit.cell.recordService(byteCount, latency, isSlow, now)
	a.node.recordService(byteCount, latency, isSlow, now)
	a.transitBytes.Store(a.node.getServedBytes() * transitDelay / int64(maxQueueDelay))
	if isSlow {
		a.slowScore.Store(min(a.slowScore.Load()+1, maxSlowScore))
	} else {
		a.slowScore.Store(max(a.slowScore.Load()-1, 0))
	}
}

// RecordFailure removes a request that waits for a retry from the queue of the node. Unavailable cells would
// otherwise fill that queue, although they use none of the capacity of the node.
func (a *Admission) RecordFailure(credit *Credit, now time.Duration) {
	if credit.hasFailed {
		return
	}
	credit.hasFailed = true
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.changeNodeQueue(*credit, -1, now)
}

// changeNodeQueue requires the mutex. sign is 1 or -1.
func (a *Admission) changeNodeQueue(credit Credit, sign int64, now time.Duration) {
	byteCount := sign * int64(credit.byteCount)
	a.node.changeQueue(sign*int64(credit.requestCount), byteCount, a.getQueueLimit(), now)
	if a.node.requestCount == 0 {
		// The overload has drained. Further pacing would refuse a part of the next burst of a light load.
		a.node.sheddingUntil = 0
	}
	if credit.isDeferrable {
		a.deferrableBytes.Add(byteCount)
	}
	credit.cell.nodeBytes.Add(byteCount)
	if a.isDominant(credit.cell) {
		a.dominantCell.Store(credit.cell)
	}
}

// countCredit requires the mutex. sign is 1 or -1.
func (a *Admission) countCredit(credit Credit, sign int64, now time.Duration) {
	requestCount := sign * int64(credit.requestCount)
	byteCount := sign * int64(credit.byteCount)
	credit.cell.changeQueue(requestCount, byteCount, a.getQueueLimit(), now)
	a.totalBytes.Add(byteCount)
	if !credit.hasFailed {
		a.changeNodeQueue(credit, sign, now)
	}
	if credit.isExempt {
		a.exemptBytes.Add(byteCount)
	}
	sourceBytes := a.sourceBytes[credit.sourceIndex].Add(byteCount)
	if sourceBytes == 0 || sourceBytes == byteCount {
		a.activeSourceCount.Add(sign)
	}
}
