package client

import (
	"context"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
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

// scanPins keeps the snapshots of one read, if that takes longer than scanPinDelay.
type scanPins struct {
	client *Client
	// isNeeded is unset once the pins have been requested.
	isNeeded bool
	releases []func()
}

func (c *Client) newScanPins(settings readSettings) scanPins {
	return scanPins{client: c, isNeeded: !settings.skipsPin}
}

// keepSnapshots keeps keys readable at snapshots, which are cuts or times. Only the first call has an effect.
func (p *scanPins) keepSnapshots(keys Range, snapshots ...*cutlinev1.Snapshot) {
	if p.isNeeded {
		p.isNeeded = false
		for _, snapshot := range snapshots {
			p.releases = append(p.releases, p.client.KeepSnapshot(keys, convertSnapshot(snapshot), scanPinDelay))
		}
	}
}

func (p *scanPins) releasePins() {
	for _, release := range p.releases {
		release()
	}
}
