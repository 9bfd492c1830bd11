package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// fakeSessions grants and renews lease 1.
type fakeSessions struct {
	fakeLeases
	// onRevoke may be nil.
	onRevoke func()
}

func (f fakeSessions) GrantLease(context.Context, *cutlinev1.GrantLeaseRequest) (*cutlinev1.Lease, error) {
	return &cutlinev1.Lease{Id: 1}, f.renewLease(1)
}

func (f fakeSessions) RevokeLease(context.Context, *cutlinev1.RevokeLeaseRequest) (*cutlinev1.WriteResponse, error) {
	if f.onRevoke != nil {
		f.onRevoke()
	}
	return new(cutlinev1.WriteResponse), nil
}

func newFakeSessions() fakeSessions {
	return fakeSessions{fakeLeases: fakeLeases{renewLease: func(int64) error { return nil }}}
}

// advanceWallClock returns a function that moves the wall clock of c ahead of its monotonic clock.
func advanceWallClock(c *Client) func(time.Duration) {
	var offset atomic.Int64
	c.getWallTime = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	return func(step time.Duration) { offset.Add(int64(step)) }
}

func TestLockContextEndsAfterTakeover(t *testing.T) {
	const ttl = time.Hour
	for name, row := range map[string]*cutlinev1.Row{
		"deleted":       nil,
		"other lease":   {Lease: 2, CreateRevision: 10, Revision: 20},
		"created again": {Lease: 1, CreateRevision: 20, Revision: 20},
	} {
		t.Run(name, func(t *testing.T) {
			c := connectClient(t, startNode(t, &fakeNode{
				leases:          newFakeSessions(),
				handleOperation: func(*cutlinev1.Operation) *cutlinev1.Result { return &cutlinev1.Result{Revision: 30, Row: row} },
			}))
			step := advanceWallClock(c)
			session, err := c.OpenSession(t.Context(), ttl)
			checkError(t, err, nil)
			defer session.cancel(nil)
			lock := session.newLock(FencingToken{Lease: 1, Revision: 10, Key: "lock"}, ttl, c.getInstant())
			step(ttl / 2)
			waitUntil(t, func() bool { return lock.GetContext().Err() != nil })
			checkError(t, session.GetContext().Err(), nil)
		})
	}
}

func TestConfirmationEndsAfterSuspend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ttl = 30 * time.Second
		start := time.Now()
		c := &Client{getElapsed: func() time.Duration { return time.Since(start) }}
		step := advanceWallClock(c)
		const suspendedAt = 61 * time.Second
		time.AfterFunc(suspendedAt, func() { step(ttl) })
		callCount := 0
		err := c.confirmUntilEnd(t.Context(), ttl, c.getInstant(), func(context.Context) error {
			callCount++
			return nil
		})
		delay := time.Since(start) - suspendedAt
		if !errors.Is(err, ErrSessionEnded) || delay < 0 || delay > suspendCheckInterval || callCount != 6 {
			t.Errorf("the session ended %v after the suspend and %d renewals, with %v", delay, callCount, err)
		}
	})
}

func TestOpenSessionEndsWhileEachCallTakesOverHalfOfTTL(t *testing.T) {
	const ttl = time.Hour
	var step atomic.Pointer[func(time.Duration)]
	sessions := newFakeSessions()
	sessions.renewLease = func(int64) error {
		(*step.Load())(ttl)
		return nil
	}
	c := connectConfiguredClient(t, Config{Timeout: 2 * time.Second}, startNode(t, &fakeNode{leases: sessions}))
	step.Store(new(advanceWallClock(c)))
	_, err := c.OpenSession(context.WithoutCancel(t.Context()), ttl)
	if !isTransient(err) {
		t.Errorf("OpenSession returned %v; expected a refusal", err)
	}
}

func TestFailedAcquisitionDoesNotWaitForRevocationAfterItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	hasReturned, isRevoked := make(chan struct{}), make(chan bool, 1)
	sessions := newFakeSessions()
	sessions.onRevoke = func() {
		select {
		case <-hasReturned:
			isRevoked <- true
		case <-time.After(abandonTimeout * 3 / 4):
			isRevoked <- false
		}
	}
	c := connectClient(t, startNode(t, &fakeNode{leases: sessions, handleTxn: func(call context.Context) (*cutlinev1.TxnResponse, error) {
		cancel()
		<-call.Done()
		return nil, call.Err()
	}}))
	_, err := c.TryAcquireLock(ctx, "lock", nil, time.Hour)
	close(hasReturned)
	checkError(t, err, ErrOutcomeUnknown)
	if !<-isRevoked {
		t.Error("TryAcquireLock has waited for the revocation after the end of its context")
	}
}
