package client

import (
	"time"

	"github.com/muralto/cutline/internal/flow"
)

// Operations from minLargeBytes on have their own backlog, so that small ones do not wait behind a burst of large ones.
const minLargeBytes = 2 << 10

// backlog holds the calls of one size class that wait for a ready connection, or for space in its window.
type backlog struct {
	window flow.SendWindow
	// rerouted holds the calls that were on a connection before. They are older than the unsent ones, and go first.
	rerouted, unsent callQueue
	// late holds the calls that takeCall has passed over. They go last.
	late callQueue
}

func (b *backlog) countCalls() int { return b.rerouted.count + b.unsent.count + b.late.count }

func (b *backlog) addCall(pending *call) {
	if pending.wasRouted {
		b.rerouted.addCall(pending)
	} else {
		b.unsent.addCall(pending)
	}
}

// takeCall removes the oldest call that is not about to time out, if there is one. b must not be empty.
//
// In strict order, a backlog that is as long as the timeout would leave every call too little time. Taking the newest
// call instead lets the second oldest one get late too, and so fails most of a backlog that could have been served.
func (b *backlog) takeCall(now time.Duration) *call {
	for _, queue := range []*callQueue{&b.rerouted, &b.unsent} {
		for queue.count > 0 {
			oldest := queue.takeOldestCall()
			if !oldest.isNearTimeout(now) {
				return oldest
			}
			b.late.addCall(oldest)
		}
	}
	return b.late.takeOldestCall()
}

// removeCalls has the contract of callQueue.removeCalls.
func (b *backlog) removeCalls(limit time.Duration, failCall func(*call)) {
	b.rerouted.removeCalls(limit, failCall)
	b.unsent.removeCalls(limit, failCall)
	b.late.removeCalls(limit, failCall)
}

func (p *call) getSizeBytes() int {
	return flow.RequestOverheadBytes + len(p.operation.Key) + len(p.operation.Value)
}

func (c *Client) selectBacklog(pending *call) *backlog {
	if pending.getSizeBytes() < minLargeBytes {
		return &c.backlogs[0]
	}
	return &c.backlogs[1]
}

func (c *Client) hasBacklog() bool { return c.backlogs[0].countCalls()+c.backlogs[1].countCalls() > 0 }

// failBacklogs removes the calls whose sendBy is before limit, and passes the unfinished ones to failCall.
func (c *Client) failBacklogs(limit time.Duration, failCall func(*call)) {
	for index := range c.backlogs {
		c.backlogs[index].removeCalls(limit, failCall)
	}
}

func (c *Client) canRouteCalls() bool { return c.primary != nil }

// routeCall queues the next attempt of pending on a connection, or in its backlog.
func (c *Client) routeCall(pending *call, now time.Duration) {
	pending.releaseWindow()
	waiting := pending.backlog
	switch {
	case pending.isFinished():
	case c.isClosed:
		c.abandonCall(pending, closedReason)
	case !c.canRouteCalls():
		waiting.addCall(pending)
	case waiting.countCalls() == 0 && waiting.window.CheckSpace(now):
		c.queueAttempt(pending, now)
	case waiting.window.IsShedding():
		c.shedCall(pending)
	default:
		waiting.addCall(pending)
	}
}

// routeBacklogs queues as many waiting calls on connections as their windows permit.
func (c *Client) routeBacklogs(now time.Duration) {
	for index := range c.backlogs {
		waiting := &c.backlogs[index]
		for waiting.countCalls() > 0 && c.canRouteCalls() && waiting.window.CheckSpace(now) {
			if pending := waiting.takeCall(now); !pending.isFinished() {
				c.queueAttempt(pending, now)
			}
		}
	}
}

// queueAttempt requires canRouteCalls.
func (c *Client) queueAttempt(pending *call, now time.Duration) {
	selected := c.selectAttemptConnection(pending, now)
	pending.windowBytes = pending.getSizeBytes()
	pending.backlog.window.AddUsedBytes(pending.windowBytes)
	pending.queuedAt = now
	pending.wasRouted = true
	selected.queue = append(selected.queue, pending)
	selected.queuedBytes += pending.windowBytes
	selected.window.recordQueuedCall(pending.sendBy - now)
	c.requestSend(selected, now)
}

// releaseWindow does nothing if p holds no part of its window.
func (p *call) releaseWindow() {
	p.backlog.window.AddUsedBytes(-p.windowBytes)
	p.windowBytes = 0
}
