package certificates

import (
	"sync"
	"time"
)

// wallClock signals expiries by the wall clock. A timer follows the monotonic clock, which ignores a correction
// and a suspend. The zero value is ready, and safe for concurrent use.
type wallClock struct {
	// getTime, if set, replaces time.Now.
	getTime func() time.Time

	mutex sync.Mutex
	// signals is indexed by the expiry in Unix seconds, so the connections of one certificate share an entry.
	signals map[int64]chan struct{}
}

func (c *wallClock) readTime() time.Time {
	if c.getTime != nil {
		return c.getTime()
	}
	return time.Now()
}

// getExpirySignal returns a channel that signalExpiries closes once the clock has reached expiry, a whole second.
func (c *wallClock) getExpirySignal(expiry time.Time) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.signals == nil {
		c.signals = map[int64]chan struct{}{}
	}
	if c.signals[expiry.Unix()] == nil {
		c.signals[expiry.Unix()] = make(chan struct{})
	}
	return c.signals[expiry.Unix()]
}

func (c *wallClock) signalExpiries() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.readTime().Unix()
	for expiry, signal := range c.signals {
		if expiry <= now {
			close(signal)
			delete(c.signals, expiry)
		}
	}
}
