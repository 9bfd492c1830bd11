package client

import "runtime"

const (
	// maxImmediateCallbackCount bounds the recursion of callbacks that submit operations which fail at once.
	maxImmediateCallbackCount = 1024
	// A goroutine yields its processor after yieldCallCount calls that wait in a backlog or fail. Only responses end an
	// overload, and in a saturated process their reader would otherwise wait for a time slice of each such goroutine.
	yieldCallCount = 64
)

// takeFinishedCalls returns the head of the list of finished calls, or nil, and empties the list.
func (c *Client) takeFinishedCalls() *call {
	finished := c.firstFinished
	c.firstFinished = nil
	c.lastFinished = nil
	return finished
}

// runCallbacks runs the callbacks of the list that starts at finished. The caller does not hold the mutex.
func runCallbacks(finished *call) {
	for failedCount := 0; finished != nil; {
		if finished.failure != nil {
			if failedCount++; failedCount%yieldCallCount == 0 {
				runtime.Gosched()
			}
		}
		next := finished.next
		finished.next = nil
		finished.runCallback()
		finished = next
	}
}

// finishSubmission is unlockAndFlush for startCall, whose caller may be a callback.
func (c *Client) finishSubmission() {
	finished := c.takeFinishedCalls()
	// With NewOnLoop, the submitter is also the reader of the responses.
	if c.loop == nil && (finished != nil || c.hasBacklog()) {
		c.excessCount++
	}
	isYieldDue := c.excessCount == yieldCallCount
	if isYieldDue {
		c.excessCount = 0
	}
	c.unlockAndFlush()
	if finished != nil {
		c.runImmediateCallbacks(finished)
	}
	if isYieldDue {
		runtime.Gosched()
	}
}

// runImmediateCallbacks is runCallbacks for calls that have failed within startCall. Beyond
// maxImmediateCallbackCount, they run on a new stack.
func (c *Client) runImmediateCallbacks(finished *call) {
	defer c.immediateCallbackCount.Add(-1)
	if c.immediateCallbackCount.Add(1) > maxImmediateCallbackCount {
		c.startTimer(0, func() { runCallbacks(finished) })
		return
	}
	runCallbacks(finished)
}
