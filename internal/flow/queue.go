package flow

import (
	"slices"
	"sort"
	"time"
)

const (
	// maxBurst is the longest idle time whose allowance later work may use.
	maxBurst = 20 * time.Millisecond
	// maxPageRoundTrip keeps the queue of a congested link from enlarging the pages that fill it.
	maxPageRoundTrip = 250 * time.Millisecond
	// minPageBytes keeps the fixed cost of a page small beside that of its rows.
	minPageBytes = 16 << 10
	// Beside requests, a rate rises to at most headroomFactor times what is used, or times the floor.
	headroomFactor = 3
	// A rate above that halves in unusedHalfLife, so work that recurs does not start at the floor each time.
	unusedHalfLife = 15 * time.Second
)

// FlowID names work that gets one equal share of a Queue, such as that of a principal or of a cell.
type FlowID uint64

// Queue starts one class of the work of a Scheduler, by self-clocked fair queueing: work is ordered by the number of
// bytes that its flow will have had at its end. It is safe for concurrent use. The mutex of scheduler guards its fields.
type Queue struct {
	scheduler *Scheduler
	tolerance float64
	// floor is at least minFloor, and at least minBusyFloor while the network has spare capacity.
	floor, minFloor, minBusyFloor float64
	bytesPerSecond                float64
	// usedBytes counts the work of the current interval. lastRate is that of the previous one, and usedRate an average.
	usedBytes          int
	lastRate, usedRate float64
	// balanceBytes is the allowance at scheduler.refilledAt. Work starts unless it is negative, and may leave a deficit.
	balanceBytes float64
	// waiting is ordered by endOffset. While it is not empty, a call of startDueWork is posted.
	waiting []waitingWork
	// startedOffset is the endOffset of the work that has last left waiting. endOffsets has the highest one of each
	// flow in waiting.
	startedOffset int64
	endOffsets    map[FlowID]int64
}

type waitingWork struct {
	flow      FlowID
	byteCount int
	endOffset int64
	start     func()
}

func newQueue(scheduler *Scheduler, tolerance float64, minFloor, minBusyFloor int) *Queue {
	return &Queue{
		scheduler: scheduler, tolerance: tolerance, bytesPerSecond: unlimitedBytesPerSecond,
		floor: float64(minBusyFloor), minFloor: float64(minFloor), minBusyFloor: float64(minBusyFloor),
		endOffsets: make(map[FlowID]int64),
	}
}

func (q *Queue) measureUse(elapsed time.Duration) {
	q.lastRate = max(0, float64(q.usedBytes)/elapsed.Seconds())
	q.usedRate = max(0, averageRate(q.usedRate, q.usedBytes, elapsed))
	q.usedBytes = 0
}

func (q *Queue) isAtFloor() bool { return min(q.usedRate, q.bytesPerSecond) < 1.5*q.floor }

func (q *Queue) setFloor(shareBytesPerSecond float64, isNetworkLate bool) {
	q.floor = max(shareBytesPerSecond, q.minBusyFloor)
	if isNetworkLate {
		q.floor = max(shareBytesPerSecond, q.minFloor)
	}
}

// scaleRate multiplies the rate by factor, as far as the use of the rate is evidence for that.
func (q *Queue) scaleRate(factor float64, hasRequests bool) {
	const decay = 1 - 0.7*float64(adjustmentInterval)/float64(unusedHalfLife)
	rate := q.bytesPerSecond
	ceiling := max(headroomFactor*max(q.usedRate, q.floor), maxRateFactor*q.lastRate)
	switch {
	case factor >= 1 && !hasRequests:
		rate = min(rate*factor, unlimitedBytesPerSecond)
	case rate == unlimitedBytesPerSecond || !hasRequests:
		rate = min(rate*factor, ceiling*min(factor, 1))
	case factor >= 1 && rate <= ceiling:
		rate = min(rate*factor, ceiling)
	case factor >= 1 || q.lastRate < q.floor && len(q.waiting) == 0:
		rate *= decay
	default:
		rate = min(rate, ceiling) * factor
	}
	q.bytesPerSecond = max(rate, q.floor, 1)
}

func (q *Queue) refillBalance(elapsed time.Duration) {
	burst := min(maxBurst, q.scheduler.getRoundDuration())
	q.balanceBytes = min(q.balanceBytes+q.bytesPerSecond*elapsed.Seconds(), q.bytesPerSecond*burst.Seconds())
}

// GetPageBytes returns the size for the next page of a stream, which is at most maxBytes. Pages shrink
// while many streams wait, so that each makes progress within its timeout. A stream has one page in flight, so a page
// also covers roundTrip, the time of its request in the network. Otherwise a remote stream could not use the rate.
func (q *Queue) GetPageBytes(maxBytes int, roundTrip time.Duration) int {
	q.scheduler.lockAndRefill()
	defer q.scheduler.mutex.Unlock()
	duration := q.scheduler.getRoundDuration() + min(roundTrip, maxPageRoundTrip)
	return min(max(int(q.bytesPerSecond*duration.Seconds())/(len(q.waiting)+1), minPageBytes), maxBytes)
}

// GetDelay returns about how long a new page of flow would wait.
func (q *Queue) GetDelay(flow FlowID) time.Duration {
	q.scheduler.lockAndRefill()
	defer q.scheduler.mutex.Unlock()
	index, _ := q.findIndex(flow, minPageBytes)
	precedingBytes := 0
	for _, work := range q.waiting[:index] {
		precedingBytes += work.byteCount
	}
	return q.getTimeUntilBalance(precedingBytes)
}

// findIndex returns where new work belongs in waiting.
func (q *Queue) findIndex(flow FlowID, byteCount int) (index int, endOffset int64) {
	endOffset = max(q.startedOffset, q.endOffsets[flow]) + int64(byteCount)
	return sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].endOffset > endOffset }), endOffset
}

func (q *Queue) getTimeUntilBalance(byteCount int) time.Duration {
	const maxSeconds = 3600
	return time.Duration(min(max(0, float64(byteCount)-q.balanceBytes)/q.bytesPerSecond, maxSeconds) * float64(time.Second))
}

// AdmitWork calls start once work of byteCount bytes is due, which may be inline. start must not block.
func (q *Queue) AdmitWork(flow FlowID, byteCount int, start func()) {
	q.scheduler.lockAndRefill()
	if len(q.waiting) == 0 && q.balanceBytes >= 0 {
		q.chargeBytes(byteCount)
		q.scheduler.mutex.Unlock()
		start()
		return
	}
	defer q.scheduler.mutex.Unlock()
	index, endOffset := q.findIndex(flow, byteCount)
	q.endOffsets[flow] = endOffset
	q.waiting = slices.Insert(q.waiting, index, waitingWork{flow, byteCount, endOffset, start})
	if len(q.waiting) == 1 {
		q.scheduleDueWork()
	}
}

// ReturnBytes corrects the size of admitted work that was smaller by byteCount, or larger if that is negative.
func (q *Queue) ReturnBytes(byteCount int) {
	q.scheduler.lockAndRefill()
	defer q.scheduler.mutex.Unlock()
	q.chargeBytes(-byteCount)
}

func (q *Queue) chargeBytes(byteCount int) {
	q.balanceBytes -= float64(byteCount)
	q.usedBytes += byteCount
	q.scheduler.totalBytes += int64(byteCount)
}

// scheduleDueWork uses a short delay even for a large deficit, because the rate may rise, or bytes be returned.
func (q *Queue) scheduleDueWork() {
	q.scheduler.config.PostAfter(min(q.getTimeUntilBalance(0)+time.Microsecond, maxBurst/2), q.startDueWork)
}

func (q *Queue) startDueWork() {
	q.scheduler.lockAndRefill()
	var due []func()
	for len(q.waiting) > 0 && q.balanceBytes >= 0 {
		work := q.waiting[0]
		q.waiting[0] = waitingWork{}
		q.waiting = q.waiting[1:]
		q.startedOffset = work.endOffset
		if q.endOffsets[work.flow] == work.endOffset {
			delete(q.endOffsets, work.flow)
		}
		q.chargeBytes(work.byteCount)
		due = append(due, work.start)
	}
	if len(q.waiting) > 0 {
		q.scheduleDueWork()
	}
	q.scheduler.mutex.Unlock()
	for _, start := range due {
		start()
	}
}
