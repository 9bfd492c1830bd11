package feed

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/frontend/gateway"
)

// The reads of a feed that is behind are background work, whose rate on a busy node is below the write rate. Within a
// region, each cursor therefore also has a pace (journal/feed-replay.md):
//
//  1. A page that covers a span of history makes the next read due after that span, divided by the pace factor.
//  2. If the throttle would admit a read before it is due, it passes the throttle. A feed thus uses spare capacity.
//  3. Otherwise it waits until it is due, and bypasses the throttle. Both kinds of read need a slot of their paceLane.
//
// Such reads delay requests: a feed costs as much as one live feed for each unit of its factor.
const (
	// The factor is that at which a cursor would catch up in catchUpDuration, within these bounds.
	minPaceFactor   = 2
	maxPaceFactor   = 3.5
	catchUpDuration = 10 * time.Second
	// A new cursor is overdue after firstReadDelay.
	firstReadDelay = 500 * time.Millisecond
	// A cursor is at most maxPaceDeficit behind its pace, and at most maxPaceLead ahead of it.
	maxPaceDeficit = time.Second
	maxPaceLead    = 2 * time.Second
	// These bound the unthrottled reads in progress. Concurrent ones from peers would fill the network interface.
	maxOverdueLocalReadCount = 4
	maxOverduePeerReadCount  = 1
	// The first page of a file takes a pass over it, which the throttle does not foresee. If all cursors of a feed sent
	// theirs at once, the last would wait for a worker until its cell counted as unreachable.
	maxThrottledReadCount = 8
	// If no read of a lane has ended for maxSlotWait, its slots may be waiting for a silent node, and other reads need none.
	maxSlotWait = time.Second
	// A page is a burst of work that delays requests, so an overdue one has minOverdueBytes. Its size doubles
	// with each overdueDoublingInterval that the cursor is behind its pace.
	minOverdueBytes         = 16 << 10
	overdueDoublingInterval = maxPaceDeficit / 6
)

// paceLane schedules the replays of local replicas, or of peers.
type paceLane struct {
	// These count the reads in progress that bypass the throttle, and the others.
	overdueCount, throttledCount int
	maxOverdueCount              int
	// waiting is in the order of arrival.
	waiting []*sharedRead
	// progressedAt is when a read last ended, or started in an idle lane.
	progressedAt time.Duration
	// wakeAt is the time of the earliest timer, or 0.
	wakeAt time.Duration
}

// paceRead calls sendRead, now or later.
func (h *Hub) paceRead(read *sharedRead) {
	routes, key := h.config.Gateway, read.query.Range.Start
	if read.key.isMerged || !routes.IsReplay(read.query.After) || !routes.HasRegionalReplica(key) {
		h.sendRead(read)
		return
	}
	read.lane = &h.catchUp.peerLane
	if _, isLocal := routes.FindLocalCell(key, read.query.After); isLocal {
		read.lane = &h.catchUp.localLane
	}
	read.lane.waiting = append(read.lane.waiting, read)
	h.advanceLane(read.lane)
}

// advanceLane sends the reads of lane that may start, and sets a timer for the others.
func (h *Hub) advanceLane(lane *paceLane) {
	if lane.overdueCount+lane.throttledCount == 0 {
		lane.progressedAt = h.now
	}
	wakeAt := lane.progressedAt + maxSlotWait
	isStalled, throttleDelay := wakeAt <= h.now, h.config.Gateway.GetReplayDelay()
	lane.waiting = slices.DeleteFunc(lane.waiting, func(read *sharedRead) bool {
		untilDue := read.getDueAt() - h.now
		isThrottleSooner := min(throttleDelay, gateway.MaxBackgroundDelay) <= max(untilDue, 0)
		switch {
		case untilDue <= 0 && lane.overdueCount < lane.maxOverdueCount:
			lane.overdueCount++
			read.overdueBytes = minOverdueBytes << (min(-untilDue, maxPaceDeficit) / overdueDoublingInterval)
		case isStalled || isThrottleSooner && lane.throttledCount < maxThrottledReadCount:
			lane.throttledCount++
		default:
			if untilDue > 0 {
				wakeAt = min(wakeAt, h.now+untilDue)
			}
			return false
		}
		h.sendRead(read)
		throttleDelay = h.config.Gateway.GetReplayDelay()
		return true
	})
	if len(lane.waiting) > 0 && (lane.wakeAt == 0 || wakeAt < lane.wakeAt) {
		lane.wakeAt = wakeAt
		h.postTask(wakeAt-h.now, func() {
			if lane.wakeAt == wakeAt {
				lane.wakeAt = 0
				h.advanceLane(lane)
			}
		})
	}
}

// releaseSlot follows the end of read.
func (h *Hub) releaseSlot(read *sharedRead) {
	lane := read.lane
	if lane == nil {
		return
	}
	if read.overdueBytes > 0 {
		lane.overdueCount--
	} else {
		lane.throttledCount--
	}
	lane.progressedAt = h.now
	h.advanceLane(lane)
}

// getDueAt returns when the first member of r falls behind its pace.
func (r *sharedRead) getDueAt() time.Duration {
	dueAt := r.members[0].readDueAt
	for _, c := range r.members[1:] {
		dueAt = min(dueAt, c.readDueAt)
	}
	return dueAt
}

// updatePace precedes a rise of the position of c to position, which is lag behind cluster time.
func (c *cursor) updatePace(position, lag int64, now time.Duration) {
	factor := min(max(1+float64(lag)/float64(catchUpDuration.Microseconds()), minPaceFactor), maxPaceFactor)
	interval := min(float64(max(position-c.position, 0))*float64(time.Microsecond)/factor, float64(maxPaceDeficit+maxPaceLead))
	c.readDueAt = min(max(c.readDueAt, now-maxPaceDeficit)+time.Duration(interval), now+maxPaceLead)
}
