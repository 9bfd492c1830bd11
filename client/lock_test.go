package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/metadata"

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
				leases: newFakeSessions(),
				handleGet: func(context.Context) (*cutlinev1.GetResponse, error) {
					return &cutlinev1.GetResponse{Revision: 30, Row: row}, nil
				},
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

func TestLockCheckPassesOtherOperations(t *testing.T) {
	const ttl = time.Hour
	var checkCount atomic.Int64
	node := startNode(t, &fakeNode{
		leases:          newFakeSessions(),
		handleOperation: respondInSequence(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED),
		handleGet: func(ctx context.Context) (*cutlinev1.GetResponse, error) {
			checkCount.Add(int64(len(metadata.ValueFromIncomingContext(ctx, cutlinev1.LockCheckHeader))))
			return &cutlinev1.GetResponse{Revision: 30, Row: &cutlinev1.Row{Lease: 1, CreateRevision: 10, Revision: 10}}, nil
		},
	})
	c := connectClient(t, node)
	step := advanceWallClock(c)
	session, err := c.OpenSession(t.Context(), ttl)
	checkError(t, err, nil)
	defer session.cancel(nil)
	lock := session.newLock(FencingToken{Lease: 1, Revision: 10, Key: "lock"}, ttl, c.getInstant())
	step(ttl / 2)
	waitUntil(t, func() bool { return checkCount.Load() > 0 || len(node.getAttempts()) > 0 })
	if attempts := node.getAttempts(); len(attempts) > 0 {
		t.Errorf("the check of the lock was the ordinary operation %v", attempts[0])
	}
	checkError(t, lock.GetContext().Err(), nil)
}

func TestAttemptOfLockCheckOutlastsStartOfNext(t *testing.T) {
	// Each attempt succeeds once the next one has started.
	var latest atomic.Pointer[chan struct{}]
	handleGet := func(ctx context.Context) (*cutlinev1.GetResponse, error) {
		hasSuccessor := make(chan struct{})
		if previous := latest.Swap(&hasSuccessor); previous != nil {
			close(*previous)
		}
		select {
		case <-hasSuccessor:
			return &cutlinev1.GetResponse{Row: &cutlinev1.Row{Lease: 1}}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	c := connectClient(t, startNode(t, &fakeNode{handleGet: handleGet}))
	_, err := c.readLockRow(t.Context(), "lock")
	checkError(t, err, nil)
}

// A cell across regions needs commitDuration for a renewal, and starts none during a failover.
func TestShortSessionOutlastsFailoverAcrossRegions(t *testing.T) {
	const ttl, commitDuration, failoverDuration = 3 * time.Second, 200 * time.Millisecond, 1700 * time.Millisecond
	for failsAt := ttl; failsAt < 2*ttl; failsAt += 30 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			c := &Client{getElapsed: func() time.Duration { return time.Since(start) }, getWallTime: time.Now}
			err := c.confirmUntilEnd(limitTime(t, 4*ttl), ttl, c.getInstant(), func(ctx context.Context) error {
				duration := commitDuration
				if now := c.getElapsed(); now+commitDuration > failsAt {
					duration += max(0, failsAt+failoverDuration-now)
				}
				if !sleepFor(ctx, duration) {
					return ErrOutcomeUnknown
				}
				return nil
			})
			if c.getElapsed() < 4*ttl {
				t.Errorf("with a failover at %v, the session ended at %v: %v", failsAt, c.getElapsed(), err)
			}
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

// The goroutine of the session checks the clocks only every suspendCheckInterval, and later if its timer is late.
func TestGetContextEndsSessionWithoutItsTimer(t *testing.T) {
	const ttl = time.Hour
	c := connectClient(t, startNode(t, &fakeNode{leases: newFakeSessions()}))
	step := advanceWallClock(c)
	session, err := c.OpenSession(t.Context(), ttl)
	if err != nil {
		t.Fatal(err)
	}
	lock := session.newLock(FencingToken{Lease: session.Lease, Key: "lock"}, ttl, c.getInstant())
	if err := lock.GetContext().Err(); err != nil {
		t.Fatalf("the context of a new lock has the error %v", err)
	}
	step(ttl)
	if cause := context.Cause(lock.GetContext()); !errors.Is(cause, ErrSessionEnded) {
		t.Fatalf("after the TTL, the context of the lock has the cause %v; expected ErrSessionEnded", cause)
	}
}

func TestGetContextEndsLockWithoutItsTimer(t *testing.T) {
	const ttl = time.Hour
	c := connectClient(t, startNode(t, &fakeNode{leases: newFakeSessions()}))
	step := advanceWallClock(c)
	session, err := c.OpenSession(t.Context(), 100*ttl)
	checkError(t, err, nil)
	defer session.cancel(nil)
	lock := session.newLock(FencingToken{Lease: session.Lease, Key: "lock"}, ttl, c.getInstant())
	step(ttl)
	checkError(t, context.Cause(lock.GetContext()), ErrSessionEnded)
	checkError(t, session.GetContext().Err(), nil)
}

func TestAcquisitionReadsKeyAfterLateResponse(t *testing.T) {
	const ttl = time.Hour
	ownRow := &cutlinev1.Row{Lease: 1, CreateRevision: 10, Revision: 10}
	for name, test := range map[string]struct {
		putDuration       time.Duration
		row               *cutlinev1.Row
		expectedError     error
		expectedReadCount int64
	}{
		"prompt":     {0, ownRow, nil, 0},
		"held":       {ttl * 3 / 4, ownRow, nil, 1},
		"deleted":    {ttl * 3 / 4, nil, ErrOutcomeUnknown, 1},
		"taken over": {ttl * 3 / 4, &cutlinev1.Row{Lease: 2, CreateRevision: 20, Revision: 20}, ErrOutcomeUnknown, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var step atomic.Pointer[func(time.Duration)]
			var readCount atomic.Int64
			var isRevoked atomic.Bool
			sessions := newFakeSessions()
			sessions.onRevoke = func() { isRevoked.Store(true) }
			c := connectClient(t, startNode(t, &fakeNode{
				leases: sessions,
				handleTxn: func(context.Context) (*cutlinev1.TxnResponse, error) {
					(*step.Load())(test.putDuration)
					return &cutlinev1.TxnResponse{Succeeded: true, Revision: 10, Results: []*cutlinev1.TxnResult{{}}}, nil
				},
				handleGet: func(context.Context) (*cutlinev1.GetResponse, error) {
					readCount.Add(1)
					return &cutlinev1.GetResponse{Revision: 30, Row: test.row}, nil
				},
			}))
			step.Store(new(advanceWallClock(c)))
			lock, err := c.TryAcquireLock(t.Context(), "lock", nil, ttl)
			checkError(t, err, test.expectedError)
			if readCount.Load() != test.expectedReadCount || isRevoked.Load() != (err != nil) {
				t.Errorf("the acquisition has read the key %d times, expected %d; isRevoked is %t",
					readCount.Load(), test.expectedReadCount, isRevoked.Load())
			}
			if err == nil {
				checkError(t, lock.GetContext().Err(), nil)
				checkError(t, lock.Close(t.Context()), nil)
			}
		})
	}
}
