package access

import (
	"container/list"
	"context"
	"time"
)

const (
	// pageChargeInterval separates the partial charges of a page.
	pageChargeInterval = 50 * time.Millisecond
	// heartbeatInterval is below the time after which the Go client leaves a silent replica.
	heartbeatInterval = 500 * time.Millisecond
)

// pageQueue holds the pages of one account that wait for its rate limit, in order of arrival.
type pageQueue struct {
	// Each element of pages is a *float64: the units that remain to be charged.
	pages list.List
	// chargedAt is the elapsed time of the last charge.
	chargedAt time.Duration
}

// ChargePage charges unitCount in parts, and returns once all of it is charged. If it must wait, it calls
// startWait, and then sendHeartbeat twice a second. It fails if one of them does or if ctx ends.
//
// One page can cost a whole second of the rate. Charged at once, the pages of concurrent scans would keep the bucket
// in deficit, and every call of their principal would be refused, such as the renewal of the pin that they read.
func (c *Caller) ChargePage(ctx context.Context, unitCount int, startWait, sendHeartbeat func() error) error {
	a, remainingUnits := c.account, float64(unitCount)
	a.mutex.Lock()
	if a.pageQueue.pages.Len() == 0 {
		a.pageQueue.chargedAt = c.guard.getElapsed()
	}
	queued := a.pageQueue.pages.PushBack(&remainingUnits)
	a.mutex.Unlock()
	defer func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.pageQueue.pages.Remove(queued)
	}()
	for waitTime := pageChargeInterval; !c.chargeQueuedPages(&remainingUnits); waitTime += pageChargeInterval {
		if waitTime == pageChargeInterval {
			if err := startWait(); err != nil {
				return err
			}
		}
		select {
		case <-time.After(pageChargeInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
		if waitTime%heartbeatInterval != 0 {
			continue
		}
		if err := sendHeartbeat(); err != nil {
			return err
		}
	}
	return nil
}

// chargeQueuedPages gives the available units to the first pages of the queue, and reports whether the page with
// remainingUnits is fully charged. Pages leave half of the bucket to other requests, and get at least half of the rate.
func (c *Caller) chargeQueuedPages(remainingUnits *float64) (isCharged bool) {
	rate := c.GetRights().rate
	if rate == 0 {
		return true
	}
	a := c.lockBucket(rate)
	defer a.mutex.Unlock()
	queue, halfRate := &a.pageQueue, float64(rate)/2
	availableUnits := max(halfRate-a.usedUnits, halfRate*min(a.refilledAt-queue.chargedAt, time.Second).Seconds())
	queue.chargedAt = a.refilledAt
	for availableUnits > 0 && queue.pages.Len() > 0 {
		firstPageUnits := queue.pages.Front().Value.(*float64)
		chargedUnits := min(*firstPageUnits, availableUnits)
		*firstPageUnits -= chargedUnits
		availableUnits -= chargedUnits
		a.usedUnits += chargedUnits
		if *firstPageUnits == 0 {
			queue.pages.Remove(queue.pages.Front())
		}
	}
	return *remainingUnits == 0
}
