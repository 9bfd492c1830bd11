package client

import (
	"context"
	"time"
)

const (
	// scanPinDelay is how long a scan runs before it pins its snapshot. Shorter scans
	// cost the root nothing.
	scanPinDelay     = 500 * time.Millisecond
	pinRetryInterval = 2 * time.Second
)

// WithoutPin keeps a long Scan from pinning its snapshot, for a caller that already holds it.
func WithoutPin() ReadOption {
	return func(settings *readSettings) { settings.skipsPin = true }
}

// KeepSnapshot holds keys of snapshot, a cut or a time, from delay until release is called.
// Unlike HoldSnapshot it neither waits nor fails: reads do not need the root, so it keeps
// trying in the background while they go on. release does not wait either, but Close does.
func (c *Client) KeepSnapshot(keys Range, snapshot Snapshot, delay time.Duration) (release func()) {
	released, ended := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(delay, func() {
		defer close(ended)
		for {
			// A release does not cancel the request, which could leave a pin behind.
			ctx, cancel := context.WithTimeout(context.Background(), pinRetryInterval)
			hold, err := c.HoldSnapshot(ctx, keys, snapshot)
			if cancel(); err == nil {
				<-released
				hold.Release()
				return
			}
			select {
			case <-time.After(pinRetryInterval):
			case <-released:
				return
			}
		}
	})
	return func() {
		if close(released); !timer.Stop() {
			c.pinReleases.RLock()
			go func() {
				<-ended
				c.pinReleases.RUnlock()
			}()
		}
	}
}
