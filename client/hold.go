package client

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	holdTTL           = 2 * time.Minute
	holdRenewInterval = holdTTL / 6
	// holdReleaseTimeout is short, because an unreleased pin only lasts until its TTL ends.
	holdReleaseTimeout = 2 * time.Second
)

// Hold is a temporary pin that renews itself. If the process ends without Release, the pin
// expires within 2 minutes.
type Hold struct {
	// Snapshot is the cut or the time that is held.
	Snapshot Snapshot

	client       *Client
	name         string
	stopRenewing context.CancelFunc
}

// HoldSnapshot keeps keys readable at snapshot until Release or Close; ctx limits only this
// call. If renewals fail for 2 minutes, the pin may expire, and reads then fail with ErrExpired.
func (c *Client) HoldSnapshot(ctx context.Context, keys Range, snapshot Snapshot) (*Hold, error) {
	makeTemporary := func(request *cutlinev1.CreatePinRequest) { request.Temporary = true }
	pin, err := c.CreatePin(ctx, "hold-"+rand.Text(), snapshot, holdTTL, PinKeys(keys), makeTemporary)
	if err != nil {
		return nil, err
	}
	renewalContext, stopRenewing := context.WithCancel(context.Background())
	hold := &Hold{Snapshot: pin.Snapshot, client: c, name: pin.Name, stopRenewing: stopRenewing}
	if snapshot.IsAsReported() && hold.Snapshot.GetCut() != 0 {
		// A pin keeps both views of its cut, and stores neither.
		hold.Snapshot = hold.Snapshot.AsReported()
	}
	go hold.renewUntilStopped(renewalContext, holdRenewInterval)
	return hold, nil
}

func (h *Hold) renewUntilStopped(ctx context.Context, interval time.Duration) {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		_, err := callUnary[cutlinev1.Pin](ctx, h.client, cutlinev1.Store_RenewPin_FullMethodName, &cutlinev1.RenewPinRequest{Name: h.name})
		h.client.mutex.Lock()
		isClosed := h.client.isClosed
		h.client.mutex.Unlock()
		if isClosed || errors.Is(err, ErrNotFound) {
			return
		}
	}
}

// Release removes the pin. It waits at most 2 s; if it fails, the pin expires by itself.
func (h *Hold) Release() {
	h.stopRenewing()
	ctx, cancel := context.WithTimeout(context.Background(), holdReleaseTimeout)
	defer cancel()
	_ = h.client.DeletePin(ctx, h.name)
}
