package client

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// A lease is renewed renewalsPerTTL times in each TTL, so that it survives a failed renewal.
	renewalsPerTTL = 3
	// Renewals start at multiples of renewalAlignment on the wall clock, unless they are less than minAlignedInterval
	// apart. Those of all clients then share the entries, fsyncs and wake-ups of the nodes (journal/idle-clients.md).
	renewalAlignment   = 100 * time.Millisecond
	minAlignedInterval = 5 * renewalAlignment
	// leaseRetryDelay separates the calls of a session or a lock after a failure.
	leaseRetryDelay = 50 * time.Millisecond
)

// ErrSessionEnded is the cause of the end of the context of a Session.
var ErrSessionEnded = errors.New("the session has ended")

// Session is a lease that renews itself.
type Session struct {
	// Lease is the argument for WithLease.
	Lease LeaseID

	client *Client
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// OpenSession grants a lease and renews it until Close. ctx limits only this call.
func (c *Client) OpenSession(ctx context.Context, ttl time.Duration) (*Session, error) {
	requestedAt := time.Now()
	granted, err := c.GrantLease(ctx, ttl)
	// A slow call, as through a failover, leaves too little of the TTL that is certain.
	for err == nil && time.Since(requestedAt) > ttl/2 {
		requestedAt = time.Now()
		_, err = c.RenewLease(ctx, granted.ID)
	}
	if err != nil {
		return nil, err
	}
	session := &Session{Lease: granted.ID, client: c}
	session.ctx, session.cancel = context.WithCancelCause(context.Background())
	go func() { session.cancel(session.renewUntilEnd(ttl, requestedAt)) }()
	return session, nil
}

// GetContext returns a context that ends once the lease may have ended: after Close, after a renewal
// has found it revoked, or when no renewal was acknowledged for a whole TTL. A paused process learns of
// that late, so only WithFence makes its writes safe.
func (s *Session) GetContext() context.Context { return s.ctx }

// renewUntilEnd returns the cause of the end. renewedAt is the start of the last successful call.
func (s *Session) renewUntilEnd(ttl time.Duration, renewedAt time.Time) error {
	for renewAt := getRenewalTime(renewedAt, ttl); sleepFor(s.ctx, time.Until(renewAt)); {
		expiresAt := renewedAt.Add(ttl)
		requestedAt := time.Now()
		ctx, cancel := context.WithDeadline(s.ctx, expiresAt)
		_, err := s.client.RenewLease(ctx, s.Lease)
		cancel()
		switch {
		case err == nil:
			renewedAt = requestedAt
			renewAt = getRenewalTime(renewedAt, ttl)
		case isTransient(err) && time.Until(expiresAt) > leaseRetryDelay:
			renewAt = time.Now().Add(leaseRetryDelay)
		default:
			return fmt.Errorf("%w: renew lease %v: %w", ErrSessionEnded, s.Lease, err)
		}
	}
	return ErrSessionEnded
}

// getRenewalTime returns when to renew a lease whose last successful renewal started at renewedAt.
func getRenewalTime(renewedAt time.Time, ttl time.Duration) time.Time {
	interval := ttl / renewalsPerTTL
	latest := renewedAt.Add(interval)
	if interval < minAlignedInterval {
		return latest
	}
	// Truncate alone would drop the monotonic reading, and a step of the wall clock could then delay the renewal.
	return latest.Add(-latest.Sub(latest.Truncate(renewalAlignment)))
}

// Close revokes the lease. If that fails, the lease expires by itself.
func (s *Session) Close(ctx context.Context) error {
	s.cancel(ErrSessionEnded)
	if _, err := s.client.RevokeLease(ctx, s.Lease); !errors.Is(err, ErrNotFound) {
		return err
	}
	return nil
}

func isTransient(err error) bool {
	return errors.Is(err, ErrRefused) || errors.Is(err, ErrOutcomeUnknown)
}

// sleepFor returns false if ctx ends first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
