package access

import (
	"container/list"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// UnitBytes is the size that costs as much of a rate limit as one operation.
const UnitBytes = 1 << 10

// GetUnpaidBytes returns the part of a result of sizeBytes that the unit of its operation does not cover.
func GetUnpaidBytes(sizeBytes int) int { return max(sizeBytes-UnitBytes, 0) }

// account holds the usage of one principal on one node, over all its connections.
type account struct {
	// pendingCount is the number of its operations on streams that are not yet answered.
	pendingCount atomic.Int64

	// The token bucket holds one second of the rate. A request is admitted while it has a
	// unit, and may leave a deficit, because its cost is known only from its response.
	mutex      sync.Mutex
	usedUnits  float64
	refilledAt time.Duration
	pageQueue  pageQueue
	// deferredUnits is the part of the charges of ChargeFeedResponse that has not moved to usedUnits yet.
	deferredUnits float64
	// feedQueue has a *queuedResponse for each response that waits in ChargeFeedResponse.
	feedQueue list.List
	// renewalUnits is the part of usedUnits that is due to renewals; see renewal_limit.go.
	renewalUnits float64
	// lockCheckUnits is the usage of the separate bucket of AdmitLockCheck.
	lockCheckUnits float64
	// probeUnits is the usage of the separate bucket of the operations that match isCacheProbe.
	probeUnits float64
	// ungrantedInputBytes counts against MaxUngrantedInputBytes.
	ungrantedInputBytes int
}

// lockBucket refills the bucket. The caller unlocks the mutex of the account.
func (c *Caller) lockBucket(rate uint32) *account {
	a := c.account
	a.mutex.Lock()
	now := c.guard.getElapsed()
	refilledUnits := (now - a.refilledAt).Seconds() * float64(rate)
	// Deferred charges leave half of the bucket to other requests, and get at least a quarter of the rate.
	movedUnits := min(a.deferredUnits, max(float64(rate)/2-a.usedUnits+refilledUnits, refilledUnits/4))
	a.deferredUnits -= movedUnits
	a.usedUnits, a.refilledAt = max(0, a.usedUnits+movedUnits-refilledUnits), now
	a.renewalUnits = min(max(0, a.renewalUnits-refilledUnits/2), a.usedUnits)
	a.lockCheckUnits = max(0, a.lockCheckUnits-refilledUnits)
	a.probeUnits = max(0, a.probeUnits-refilledUnits)
	return a
}

// getDelay returns the time until the bucket has a unit. It requires the mutex.
func (a *account) getDelay(rate uint32) time.Duration { return getRefillDelay(a.usedUnits, rate) }

// getRefillDelay returns the time until a bucket with usedUnits has a unit.
func getRefillDelay(usedUnits float64, rate uint32) time.Duration {
	return time.Duration(max(0, usedUnits+1-float64(rate)) / float64(rate) * float64(time.Second))
}

func (c *Caller) newLimitError(rate uint32, delay time.Duration, refusedCount int) *cutlinev1.Error {
	c.guard.limitedCount.Add(uint64(refusedCount))
	err := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, "%v exceeds its rate limit of %d per second on this node", c.identity, rate)
	// The refused operations need that long in total, and their retries are spread over it.
	delay += min(time.Duration(refusedCount)*time.Second/time.Duration(rate), time.Second)
	err.RetryAfterMs = uint32(min(max(delay.Milliseconds(), minRetryDelayMilliseconds), math.MaxUint32))
	return err
}

const minRetryDelayMilliseconds = 50

// isCacheProbe reports whether operation is of the type that a client cache sends to each of its cells several times a
// second. Probes have a separate bucket of the same rate, so that they and other operations never displace each other.
func isCacheProbe(operation *cutlinev1.Operation) bool {
	return operation.Type == cutlinev1.OperationType_OPERATION_TYPE_DESCRIBE_CELL
}

// takeOperations charges the leading operations that are within the limit, and ignores those whose isCacheProbe differs
// from isProbe. refusal is the error of the operations from the index takenCount on.
func (c *Caller) takeOperations(
	rights *Rights, operations []*cutlinev1.Operation, isProbe bool,
) (takenCount int, refusal *cutlinev1.Error) {
	isCharged := func(operation *cutlinev1.Operation) bool { return isCacheProbe(operation) == isProbe }
	if rights.rate == 0 || !slices.ContainsFunc(operations, isCharged) {
		return len(operations), nil
	}
	a := c.lockBucket(rights.rate)
	defer a.mutex.Unlock()
	usedUnits := &a.usedUnits
	if isProbe {
		usedUnits = &a.probeUnits
	}
	takenCount, refusedCount := len(operations), 0
	for index, operation := range operations {
		switch {
		case !isCharged(operation):
		case *usedUnits+1 > float64(rights.rate):
			takenCount = min(takenCount, index)
			refusedCount++
		default:
			*usedUnits += float64(max(1, operation.SizeVT()/UnitBytes))
		}
	}
	if refusedCount > 0 {
		refusal = c.newLimitError(rights.rate, getRefillDelay(*usedUnits, rights.rate), refusedCount)
	}
	return takenCount, refusal
}

// AdmitCall charges one unit, or returns an error if the caller exceeds its limit.
func (c *Caller) AdmitCall() *cutlinev1.Error {
	_, refusal := c.takeOperations(c.GetRights(), []*cutlinev1.Operation{{}}, false)
	return refusal
}

// ChargeInvalidCall charges a request of byteCount bytes that has ended before any other charge, or returns an error if
// the caller exceeds its limit. c may be nil.
func (c *Caller) ChargeInvalidCall(byteCount int) *cutlinev1.Error {
	if c == nil {
		return nil
	}
	refusal := c.AdmitCall()
	if refusal == nil {
		c.ChargeUnits(byteCount/UnitBytes - 1)
	}
	return refusal
}

// ChargeUnits adds to the usage, whether or not that exceeds the limit.
func (c *Caller) ChargeUnits(unitCount int) {
	if unitCount <= 0 {
		return
	}
	if rate := c.GetRights().rate; rate != 0 {
		a := c.lockBucket(rate)
		a.usedUnits += float64(unitCount)
		a.mutex.Unlock()
	}
}

// WaitForLimit paces a stream: it returns once the caller is within its limit, or ctx ends.
func (c *Caller) WaitForLimit(ctx context.Context) { c.waitForBucket(ctx, (*account).getDelay) }

// WaitForSpareUnits is WaitForLimit for responses that follow no request. It leaves a quarter of the bucket to requests.
func (c *Caller) WaitForSpareUnits(ctx context.Context) {
	c.waitForBucket(ctx, func(a *account, rate uint32) time.Duration {
		return time.Duration(max(0, a.usedUnits/float64(rate)-0.75) * float64(time.Second))
	})
}

// waitForBucket returns once getDelay, which runs under the mutex of the account, returns 0, or ctx ends.
func (c *Caller) waitForBucket(ctx context.Context, getDelay func(a *account, rate uint32) time.Duration) {
	for rate := c.GetRights().rate; rate != 0 && ctx.Err() == nil; rate = c.GetRights().rate {
		a := c.lockBucket(rate)
		delay := getDelay(a, rate)
		a.mutex.Unlock()
		if delay == 0 {
			return
		}
		select {
		case <-time.After(min(delay, time.Second)): // The limit may change meanwhile.
		case <-ctx.Done():
		}
	}
}

// AddPending changes the number of the principal's unanswered operations, and returns it.
func (c *Caller) AddPending(delta int) int { return int(c.account.pendingCount.Add(int64(delta))) }
