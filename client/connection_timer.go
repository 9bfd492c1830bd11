package client

import "time"

// connectionTimer runs a task for one connection. If a shared loop owns the connection, the task runs there, after the
// loop has read its sockets. A timer of the runtime would start a goroutine each time, which wakes another core and
// competes with the loop for the mutex.
type connectionTimer struct {
	isSet bool
	// dueAt is valid while isSet, and during the task.
	dueAt time.Duration
	// restartTimer is nil before the first use.
	restartTimer func(delay time.Duration)
}

// setConnectionTimer runs task with the mutex after delay. target always gets the same task. If target is set,
// task may also run at the previous dueAt.
func (c *Client) setConnectionTimer(
	carrier *connection, target *connectionTimer, delay, now time.Duration, task func(*Client, *connection, time.Duration),
) {
	target.isSet = true
	target.dueAt = now + delay
	if target.restartTimer != nil {
		target.restartTimer(delay)
		return
	}
	handleExpiry := func() {
		c.mutex.Lock()
		defer c.unlockAndFlush()
		target.isSet = false
		task(c, carrier, c.getElapsed())
	}
	if shared, isShared := carrier.transport.(*loopTransport); isShared && c.simulation == nil {
		target.restartTimer = func(delay time.Duration) { shared.loop.PostAfter(delay, handleExpiry) }
		target.restartTimer(delay)
	} else {
		target.restartTimer = c.startTimer(delay, handleExpiry).Reset
	}
}
