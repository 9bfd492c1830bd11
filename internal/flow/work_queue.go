package flow

import "time"

// WorkQueue starts work in the order of its arrival, at the rate of its Throttle. It is safe for concurrent use.
type WorkQueue struct {
	throttle *Throttle
	// minBytesPerSecond applies while the rate of throttle is lower.
	minBytesPerSecond float64
	// minBusyBytesPerSecond does so too, but only while the latency of requests is the cause, and not the network.
	minBusyBytesPerSecond float64
	// balanceBytes is the allowance at throttle.refilledAt. Work starts unless it is negative, and may leave a deficit.
	balanceBytes float64
	// While waiting is not empty, a call of startDueWork is posted.
	waiting      []waitingWork
	waitingBytes int
}

type waitingWork struct {
	byteCount int
	start     func()
}

// getRate requires the mutex.
func (q *WorkQueue) getRate() float64 {
	rate := max(q.throttle.rate.bytesPerSecond, q.minBytesPerSecond)
	if q.throttle.rate.isLimitedByRequests {
		return max(rate, q.minBusyBytesPerSecond)
	}
	return rate
}

// refillBalance requires the mutex.
func (q *WorkQueue) refillBalance(elapsed time.Duration) {
	rate, burst := q.getRate(), min(maxBurst, q.throttle.rate.getRoundDuration())
	q.balanceBytes = min(q.balanceBytes+rate*elapsed.Seconds(), rate*burst.Seconds())
}

// GetDelay returns about how long new work would wait.
func (q *WorkQueue) GetDelay() time.Duration {
	q.throttle.lockAndRefill()
	defer q.throttle.mutex.Unlock()
	return q.getTimeUntilBalance(q.waitingBytes)
}

// getTimeUntilBalance requires the mutex.
func (q *WorkQueue) getTimeUntilBalance(byteCount int) time.Duration {
	deficit := max(0, float64(byteCount)-q.balanceBytes)
	return time.Duration(deficit / q.getRate() * float64(time.Second))
}

// AdmitWork calls start once work of byteCount bytes is due, which may be inline. start must not block.
func (q *WorkQueue) AdmitWork(byteCount int, start func()) {
	q.throttle.lockAndRefill()
	if len(q.waiting) == 0 && q.balanceBytes >= 0 {
		q.chargeBytes(byteCount)
		q.throttle.mutex.Unlock()
		start()
		return
	}
	defer q.throttle.mutex.Unlock()
	q.waiting = append(q.waiting, waitingWork{byteCount: byteCount, start: start})
	q.waitingBytes += byteCount
	if len(q.waiting) == 1 {
		q.scheduleDueWork()
	}
}

// ReturnBytes corrects the size of admitted work that was smaller by byteCount, or larger if that is negative.
func (q *WorkQueue) ReturnBytes(byteCount int) {
	q.throttle.lockAndRefill()
	defer q.throttle.mutex.Unlock()
	q.chargeBytes(-byteCount)
}

// chargeBytes requires the mutex.
func (q *WorkQueue) chargeBytes(byteCount int) {
	q.balanceBytes -= float64(byteCount)
	q.throttle.rate.usedBytes += byteCount
	q.throttle.totalBytes += int64(byteCount)
}

// scheduleDueWork requires the mutex. The delay is short even for a large deficit, because the
// rate may rise, or bytes be returned.
func (q *WorkQueue) scheduleDueWork() {
	delay := min(q.getTimeUntilBalance(0)+time.Microsecond, maxBurst/2)
	q.throttle.config.PostAfter(delay, q.startDueWork)
}

func (q *WorkQueue) startDueWork() {
	q.throttle.lockAndRefill()
	var due []func()
	for len(q.waiting) > 0 && q.balanceBytes >= 0 {
		work := q.waiting[0]
		q.waiting[0] = waitingWork{}
		q.waiting = q.waiting[1:]
		q.waitingBytes -= work.byteCount
		q.chargeBytes(work.byteCount)
		due = append(due, work.start)
	}
	if len(q.waiting) > 0 {
		q.scheduleDueWork()
	}
	q.throttle.mutex.Unlock()
	for _, start := range due {
		start()
	}
}
