package feed

import "time"

// A feed that follows new writes must outpace them, whatever the rate of background work. Its cursors are therefore due
// to read paceFactor seconds of history per second, and the read of an overdue cursor is not throttled. Such reads delay
// requests on a busy node (journal/lagging-feeds.md), so a faster or an older replay remains background work.
const (
	paceFactor  = 2
	maxPacedLag = int64(time.Minute / time.Microsecond)
	// A new cursor is overdue after firstReadDelay.
	firstReadDelay = 500 * time.Millisecond
	// A cursor is at most maxPaceDeficit behind its pace, and at most maxPaceLead ahead of it.
	maxPaceDeficit = time.Second
	maxPaceLead    = 10 * time.Second
	// These bound the unthrottled reads in progress. Concurrent ones from peers would fill the network interface.
	maxOverdueLocalReadCount = 4
	maxOverduePeerReadCount  = 1
	// A page from a peer delays the requests on its link, so an overdue one has minOverdueBytes. Its size doubles
	// with each overdueDoublingInterval that the cursor is behind its pace.
	minOverdueBytes         = 16 << 10
	overdueDoublingInterval = maxPaceDeficit / 4
)

// takeOverdueSlot sets read.overdueBytes if a member is overdue and a slot is free. A read of another
// region is always throttled, so it takes no slot. The caller must call releaseSlot when the read ends.
func (h *Hub) takeOverdueSlot(read *sharedRead) (releaseSlot func()) {
	readCount, maxReadCount := &h.catchUp.overduePeerReadCount, maxOverduePeerReadCount
	if _, isLocal := h.config.Gateway.FindLocalCell(read.query.Range.Start, read.query.After); isLocal {
		readCount, maxReadCount = &h.catchUp.overdueLocalReadCount, maxOverdueLocalReadCount
	}
	if *readCount < maxReadCount && h.config.Gateway.HasRegionalReplica(read.query.Range.Start) {
		for _, c := range read.members {
			read.overdueBytes = max(read.overdueBytes, c.getOverdueBytes())
		}
	}
	if read.overdueBytes == 0 {
		return func() {}
	}
	*readCount++
	return func() { *readCount-- }
}

// getOverdueBytes returns the size of an unthrottled page from a peer, or 0 if c is not overdue.
func (c *cursor) getOverdueBytes() int {
	hub := c.subscription.consumer.hub
	if c.subscription.hasLastCut || hub.now < c.readDueAt || c.position < hub.config.Gateway.GetClusterTime()-maxPacedLag {
		return 0
	}
	return minOverdueBytes << (min(hub.now-c.readDueAt, maxPaceDeficit) / overdueDoublingInterval)
}

// updatePace precedes a rise of the position of c to position.
func (c *cursor) updatePace(position int64, now time.Duration) {
	span := time.Duration(min(max(position-c.position, 0), paceFactor*maxPaceLead.Microseconds())) * time.Microsecond
	c.readDueAt = min(max(c.readDueAt, now-maxPaceDeficit)+span/paceFactor, now+maxPaceLead)
}
