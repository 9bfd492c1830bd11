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
	// maxOverdueReadCount bounds the unthrottled reads in progress, each of which may take a pass over a history file.
	maxOverdueReadCount = 4
)

func (c *cursor) isOverdue() bool {
	hub := c.subscription.consumer.hub
	return !c.subscription.hasLastCut && hub.now >= c.readDueAt && c.position >= hub.config.Gateway.GetClusterTime()-maxPacedLag
}

// updatePace precedes a rise of the position of c to position.
func (c *cursor) updatePace(position int64, now time.Duration) {
	span := time.Duration(min(max(position-c.position, 0), paceFactor*maxPaceLead.Microseconds())) * time.Microsecond
	c.readDueAt = min(max(c.readDueAt, now-maxPaceDeficit)+span/paceFactor, now+maxPaceLead)
}
