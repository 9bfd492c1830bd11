package client

// maxImmediateCallbackCount bounds the recursion of callbacks that submit operations which fail at once.
const maxImmediateCallbackCount = 1024

// takeFinishedCalls returns the head of the list of finished calls, or nil, and empties the list.
func (c *Client) takeFinishedCalls() *call {
	finished := c.firstFinished
	c.firstFinished = nil
	c.lastFinished = nil
	return finished
}

// runCallbacks runs the callbacks of the list that starts at finished. The caller does not hold the mutex.
func runCallbacks(finished *call) {
	for finished != nil {
		next := finished.nextFinished
		finished.nextFinished = nil
		next.prefetchCallback()
		finished.runCallback()
		finished = next
	}
}

// finishSubmission is unlockAndFlush for startCall, whose caller may be a callback.
func (c *Client) finishSubmission() {
	finished := c.takeFinishedCalls()
	c.unlockAndFlush()
	if finished != nil {
		c.runImmediateCallbacks(finished)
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
