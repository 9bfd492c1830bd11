package certificates

import (
	"sync"
	"time"
)

// minStepDuration is the smallest step that wallClock reports. Smaller ones add up.
const minStepDuration = 100 * time.Millisecond

// wallClock reports steps of the wall clock. Certificates expire by that clock, whereas timers follow the
// monotonic one, which ignores a correction and a suspend. The zero value is ready, and safe for concurrent use.
type wallClock struct {
	// getTime, if set, replaces time.Now.
	getTime func() time.Time

	mutex sync.Mutex
	// stepped is nil while nothing waits for a step. The times are the readings at its creation.
	stepped                 chan struct{}
	wallTime, monotonicTime time.Time
}

// readTime returns a time without a monotonic reading.
func (c *wallClock) readTime() time.Time {
	if c.getTime != nil {
		return c.getTime().Round(0)
	}
	return time.Now().Round(0)
}

// getStepSignal returns a channel that detectStep closes after the next step.
func (c *wallClock) getStepSignal() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stepped == nil {
		c.stepped = make(chan struct{})
		c.wallTime = c.readTime()
		c.monotonicTime = time.Now()
	}
	return c.stepped
}

func (c *wallClock) detectStep() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	step := c.readTime().Sub(c.wallTime) - time.Since(c.monotonicTime)
	if c.stepped != nil && step.Abs() >= minStepDuration {
		close(c.stepped)
		c.stepped = nil
	}
}
