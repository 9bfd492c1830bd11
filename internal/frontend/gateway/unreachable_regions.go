package gateway

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// A streamed call for an unreachable region waits here only while the retry queue holds less than this.
	maxUnreachableRetryBytes = maxRetryBytes / 32
	// A region without a recent response may still answer the next ping. One whose nodes are all down is
	// probably partitioned.
	silentRegionRetryAfterMs = 250
	lostRegionRetryAfterMs   = 1000
	// unreachableLookupInterval separates the look-ups of a node for all cells of unreachable regions.
	unreachableLookupInterval = 10 * time.Millisecond
)

func newUnreachableError(target *route) *cutlinev1.Error {
	return cutlinev1.Errorf(codeUnavailable, "no node of cell %d in region %s is reachable", target.cellID, target.cell.Region)
}

// failUnreachable ends an attempt of c for which no node is reachable.
//
// During a partition, every call for another region fails until its timeout. In the retry queue, those calls would
// displace the local ones. Returned without a delay, they would be repeated a dozen times each, and saturate this
// node and its clients. All but a few therefore wait in their client (journal/partitioned-regions.md).
func (f *FrontEnd) failUnreachable(c *call) {
	err := newUnreachableError(c.route)
	remoteNodes := c.route.remoteNodes
	if remoteNodes != nil {
		f.lookUpUnreachableRoute(c)
	}
	if remoteNodes == nil || !c.isStreamed || f.retries.sizeBytes < maxUnreachableRetryBytes {
		c.FinishAttempt(&cutlinev1.Result{Error: err})
		return
	}
	err.RetryAfterMs = lostRegionRetryAfterMs
	if slices.ContainsFunc(remoteNodes[:min(len(remoteNodes), pairedCandidateCount)], f.config.Endpoint.IsLive) {
		err.RetryAfterMs = silentRegionRetryAfterMs
	}
	c.failCall(err)
}

// lookUpUnreachableRoute asks whether the cell of c has left its region, in which no paired node can resolve the route.
func (f *FrontEnd) lookUpUnreachableRoute(c *call) {
	now, nextLookupAt := int64(f.now), &f.gateway.nextUnreachableLookupAt
	dueAt := nextLookupAt.Load()
	if now >= max(dueAt, c.route.nextLookupAt.Load()) && nextLookupAt.CompareAndSwap(dueAt, now+int64(unreachableLookupInterval)) {
		f.gateway.lookUpRoute(c.route, c.key)
	}
}
