package gateway

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/replica"
)

const (
	// firstPageCost is charged in advance for the first page of a cell, and is the least cost of any page. Most scans
	// end within that page, and would wait for each other if each were charged a full one.
	firstPageCost = 8 << 10
	// rowBatchCostFactor is the cost of a written byte, which is replicated and stored, beside a scanned one.
	rowBatchCostFactor = 2
	// Background work that would wait for longer than maxBackgroundDelay is refused. That bounds the queue, and
	// the work that is done for callers who have given up.
	maxBackgroundDelay = 750 * time.Millisecond
)

// checkBackgroundDelay returns the refusal of new background work, or nil.
func (g *Gateway) checkBackgroundDelay() *cutlinev1.Error {
	delay := g.config.Background.GetDelay()
	if delay <= maxBackgroundDelay {
		return nil
	}
	refusal := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
		"background work is throttled to protect other requests, and would wait for %v", delay.Round(time.Millisecond))
	refusal.RetryAfterMs = uint32(maxBackgroundDelay.Milliseconds() / 2)
	return refusal
}

// pageSource reads a page from a local replica or from a peer.
type pageSource func(request replica.PageRequest, done func(*replica.Page, error))

// readThrottledPage reads a page as background work, unless it is a single key.
func (g *Gateway) readThrottledPage(request replica.PageRequest, readPage pageSource, done func(*replica.Page, error)) {
	if request.IsSingleKey() {
		readPage(request, done)
		return
	}
	if refusal := g.checkBackgroundDelay(); refusal != nil {
		done(nil, refusal)
		return
	}
	throttle := g.config.Background
	request.MaxBytes = throttle.GetPageBytes(g.config.Replicas.GetPageBytes(&request))
	cost := request.MaxBytes
	minCost := min(cost, firstPageCost)
	if !request.IsContinuation {
		cost = minCost
	}
	throttle.AdmitWork(cost, func() {
		readPage(request, func(page *replica.Page, err error) {
			usedBytes := 0
			if err == nil {
				usedBytes = max(page.CostBytes, minCost)
			}
			throttle.ReturnBytes(cost - usedBytes)
			done(page, err)
		})
	})
}

// startRowBatch makes the first attempt of c, a bulk write, as background work.
func (g *Gateway) startRowBatch(c *call) {
	if refusal := g.checkBackgroundDelay(); refusal != nil {
		c.finishCall(&cutlinev1.Result{Error: refusal})
		return
	}
	g.config.Background.AdmitWork(rowBatchCostFactor*len(c.operation.Value), func() {
		batch := g.newBatch()
		c.route = batch.routes.findRoute(c.operation.Key)
		if batch.now < c.deadline {
			batch.startAttempt(c)
		} else {
			c.finishCall(newFailure(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, "background work was throttled until its timeout"))
		}
		batch.submitAttempts()
	})
}

// isForeground reports whether the latency of c shows how much background work its region can bear.
func (c *call) isForeground() bool {
	return c.route.remoteNodes == nil && c.operation.Type != cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS
}
