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
//  3. Otherwise it waits until it is due, and then for a slot of its paceLane, and bypasses the throttle.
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
	// A read that has got no slot after maxSlotWait passes the throttle, since the slots may be waiting for a silent node.
	maxSlotWait = 500 * time.Millisecond
	// A page is a burst of work that delays requests, so an overdue one has minOverdueBytes. Its size doubles
	// with each overdueDoublingInterval that the cursor is behind its pace.
	minOverdueBytes         = 16 << 10
	overdueDoublingInterval = maxPaceDeficit / 6
)

// paceLane bounds the unthrottled reads of local replicas, or of peers.
type paceLane struct {
	freeSlotCount int
	// waiting holds overdue reads, in the order of their arrival.
	waiting []*sharedRead
}

// paceRead calls sendRead, now or later.
func (h *Hub) paceRead(read *sharedRead) {
	routes, key := h.config.Gateway, read.query.Range.Start
	if read.key.isMerged || !routes.IsReplay(read.query.After) || !routes.HasRegionalReplica(key) {
		h.sendRead(read)
		return
	}
	lane := &h.catchUp.peerLane
	if _, isLocal := routes.FindLocalCell(key, read.query.After); isLocal {
		lane = &h.catchUp.localLane
	}
	untilDue, throttleDelay := read.getDueAt()-h.now, routes.GetBackgroundDelay()
	switch {
	case untilDue <= 0 && lane.freeSlotCount > 0:
		h.sendOverdueRead(read, lane)
	case min(throttleDelay, gateway.MaxBackgroundDelay) <= max(untilDue, 0):
		h.sendRead(read)
	case untilDue > 0:
		h.postTask(untilDue, func() { h.paceRead(read) })
	default:
		lane.waiting = append(lane.waiting, read)
		h.postTask(maxSlotWait, func() {
			if index := slices.Index(lane.waiting, read); index >= 0 {
				lane.waiting = slices.Delete(lane.waiting, index, index+1)
				h.sendRead(read)
			}
		})
	}
}

// sendOverdueRead takes a free slot of lane, which releaseSlot returns.
func (h *Hub) sendOverdueRead(read *sharedRead, lane *paceLane) {
	lane.freeSlotCount--
	read.lane = lane
	deficit := min(max(h.now-read.getDueAt(), 0), maxPaceDeficit)
	read.overdueBytes = minOverdueBytes << (deficit / overdueDoublingInterval)
	h.sendRead(read)
}

// releaseSlot follows the end of read.
func (h *Hub) releaseSlot(read *sharedRead) {
	lane := read.lane
	if lane == nil {
		return
	}
	if lane.freeSlotCount++; len(lane.waiting) > 0 {
		next := lane.waiting[0]
		lane.waiting = slices.Delete(lane.waiting, 0, 1)
		h.sendOverdueRead(next, lane)
	}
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
