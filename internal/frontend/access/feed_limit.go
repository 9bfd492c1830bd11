package access

import (
	"context"
	"math"
	"time"
)

// queuedResponse is a response of a feed that waits for the rate limit.
type queuedResponse struct {
	unitCount int
	// charged is closed once the response has left the queue with its charge.
	charged chan struct{}
}

// ChargeFeedResponse returns once unitCount is charged, which follows the payment of all earlier responses of the
// principal's feeds. It uses startWait and sendHeartbeat as ChargePage does.
//
// Other principals decide the size of a response. Its charge is therefore deferred, and delays only other feeds.
func (c *Caller) ChargeFeedResponse(ctx context.Context, unitCount int, startWait, sendHeartbeat func() error) error {
	a, response := c.account, &queuedResponse{unitCount, make(chan struct{})}
	a.mutex.Lock()
	queued := a.feedQueue.PushBack(response)
	a.mutex.Unlock()
	defer func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.feedQueue.Remove(queued)
	}()
	heartbeatAt := c.guard.getElapsed() + heartbeatInterval
	for isFirst := true; ; isFirst = false {
		delay := c.chargeQueuedResponses()
		select {
		case <-response.charged:
			return nil
		default:
		}
		if isFirst {
			if err := startWait(); err != nil {
				return err
			}
		}
		if c.guard.getElapsed() >= heartbeatAt {
			if err := sendHeartbeat(); err != nil {
				return err
			}
			heartbeatAt = c.guard.getElapsed() + heartbeatInterval
		}
		select {
		case <-response.charged:
			return nil
		case <-time.After(min(max(delay, pageChargeInterval), heartbeatAt-c.guard.getElapsed())):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// chargeQueuedResponses advances the queue for all its responses, so that a client that blocks its heartbeat delays no
// other. It returns the least time until the next response can be charged.
func (c *Caller) chargeQueuedResponses() time.Duration {
	rate := c.GetRights().rate
	for {
		a := c.account
		if rate == 0 {
			a.mutex.Lock()
			a.deferredUnits = 0
		} else {
			c.lockBucket(rate)
		}
		first, deferredUnits := a.feedQueue.Front(), a.deferredUnits
		if first == nil || deferredUnits > 0 {
			a.mutex.Unlock()
			return time.Duration(math.Ceil(deferredUnits/float64(max(rate, 1))*1000)) * time.Millisecond
		}
		response := a.feedQueue.Remove(first).(*queuedResponse)
		a.deferredUnits = float64(response.unitCount)
		close(response.charged)
		a.mutex.Unlock()
	}
}
