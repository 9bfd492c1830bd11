package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/freshness"
)

const (
	// A lease is renewed renewalsPerTTL times in each TTL, so that it survives a failed renewal.
	renewalsPerTTL = 3
	// Renewals start at multiples of renewalAlignment on the wall clock, unless they are less than minAlignedInterval
	// apart. Those of all clients then share the entries, fsyncs and wake-ups of the nodes (journal/idle-clients.md).
	renewalAlignment   = 100 * time.Millisecond
	minAlignedInterval = 5 * renewalAlignment
	// failoverDuration is the time without commits that a session outlasts, if its TTL permits.
	failoverDuration = 2 * time.Second
	// leaseRetryDelay separates the calls of a session or a lock after a failure.
	leaseRetryDelay = 50 * time.Millisecond
	// suspendCheckInterval bounds the time in which a session notices that its machine was suspended.
	suspendCheckInterval = 250 * time.Millisecond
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
	// checkAge is the result of startConfirming, or nil.
	checkAge func() (remaining time.Duration)
}

// OpenSession grants a lease and renews it until Close. ctx limits only this call. It fails with ErrRefused if each call
// for the lease takes over half of ttl until its timeout.
func (c *Client) OpenSession(ctx context.Context, ttl time.Duration) (*Session, error) {
	ctx, cancel := context.WithTimeout(ctx, c.getTimeout(ctx))
	defer cancel()
	requestedAt := c.getInstant()
	granted, err := c.GrantLease(ctx, ttl)
	if err != nil {
		return nil, err
	}
	requestedAt, err = c.refreshConfirmation(ttl, requestedAt, func() error {
		_, err := c.RenewLease(ctx, granted.ID)
		return err
	})
	if err != nil {
		c.abandonLease(ctx, granted.ID)
		if isTransient(err) {
			refusal := newUnavailable("no renewal of the new lease has taken less than half of its TTL of %v: %v", ttl, err)
			return nil, &Error{Detail: refusal, cause: ctx.Err()}
		}
		return nil, err
	}
	session := &Session{Lease: granted.ID, client: c}
	session.ctx, session.cancel = context.WithCancelCause(context.Background())
	session.checkAge = c.startConfirming(session.ctx, session.cancel, ttl, requestedAt, func(ctx context.Context) error {
		if err := c.renewSessionLease(ctx, session.Lease); err != nil {
			return fmt.Errorf("renew lease %v: %w", session.Lease, err)
		}
		return nil
	})
	return session, nil
}

// refreshConfirmation calls confirm while the last success, which started at confirmedAt, is older than half of ttl, and
// returns the start of the last call. A slow call, as through a failover, leaves too little of the TTL that is certain.
func (c *Client) refreshConfirmation(ttl time.Duration, confirmedAt freshness.Instant, confirm func() error) (_ freshness.Instant, err error) {
	for err == nil && c.measureAge(confirmedAt) > ttl/2 {
		confirmedAt = c.getInstant()
		err = confirm()
	}
	return confirmedAt, err
}

// startConfirming passes the result of confirmUntilEnd to cancel, which ends ctx. checkAge does so at once if the
// last confirmation is older than ttl, and depends on no timer. It returns the time until then.
func (c *Client) startConfirming(
	ctx context.Context, cancel context.CancelCauseFunc, ttl time.Duration, confirmedAt freshness.Instant, confirm func(context.Context) error,
) (checkAge func() (remaining time.Duration)) {
	var lastSuccessAt atomic.Pointer[freshness.Instant]
	lastSuccessAt.Store(&confirmedAt)
	go func() {
		cancel(c.confirmUntilEnd(ctx, ttl, confirmedAt, func(ctx context.Context) error {
			startedAt := c.getInstant()
			err := confirm(ctx)
			if err == nil {
				lastSuccessAt.Store(&startedAt)
			}
			return err
		}))
	}()
	return func() time.Duration {
		remaining := ttl - c.measureAge(*lastSuccessAt.Load())
		if remaining <= 0 {
			cancel(newUnconfirmedError(ttl))
		}
		return remaining
	}
}

// abandonLease revokes the lease of a failed call. Once ctx has ended, only Close waits for that.
func (c *Client) abandonLease(ctx context.Context, lease LeaseID) {
	ended := make(chan struct{})
	c.pinReleases.RLock()
	go func() {
		defer close(ended)
		defer c.pinReleases.RUnlock()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonTimeout)
		defer cancel()
		_, _ = c.RevokeLease(ctx, lease)
	}()
	select {
	case <-ended:
	case <-ctx.Done():
	}
}

// GetContext returns a context that ends once the lease may have ended: after Close, after a renewal
// has found it revoked, or when no renewal was acknowledged for a whole TTL, by the monotonic or the wall clock.
// Each call compares the clocks itself. A context from an earlier call ends late in a paused process, and a pause
// can follow any check, so only WithFence makes writes safe.
func (s *Session) GetContext() context.Context {
	if s.checkAge != nil {
		s.checkAge()
	}
	return s.ctx
}

// GetRemainingTime returns how long the lease lasts at least without another renewal, unless it is revoked.
func (s *Session) GetRemainingTime() time.Duration {
	if s.checkAge == nil {
		return 0
	}
	return max(s.checkAge(), 0)
}

// StopRenewing ends the context of s, and leaves its lease to expire.
func (s *Session) StopRenewing() { s.cancel(ErrSessionEnded) }

func newUnconfirmedError(ttl time.Duration) error {
	return fmt.Errorf("%w: nothing was confirmed within the TTL of %v", ErrSessionEnded, ttl)
}

func (c *Client) measureAge(start freshness.Instant) time.Duration {
	return start.MeasureAge(c.getInstant())
}

// confirmUntilEnd calls confirm renewalsPerTTL times in each ttl, until ctx ends, confirm fails for good, or no call
// that started within ttl has succeeded. It returns the cause of the end. confirmedAt is the start of the last success.
func (c *Client) confirmUntilEnd(
	ctx context.Context, ttl time.Duration, confirmedAt freshness.Instant, confirm func(context.Context) error,
) error {
	getDelay := func() time.Duration {
		duration := c.measureAge(confirmedAt)
		return time.Until(getRenewalTime(time.Now().Add(-duration), ttl)) - getRenewalLead(ttl, duration)
	}
	for dueAt := time.Now().Add(getDelay()); sleepFor(ctx, min(time.Until(dueAt), suspendCheckInterval)); {
		remaining := ttl - c.measureAge(confirmedAt)
		if remaining <= 0 {
			return newUnconfirmedError(ttl)
		}
		if time.Now().Before(dueAt) && remaining > ttl-ttl/renewalsPerTTL {
			continue
		}
		requestedAt := c.getInstant()
		callContext, cancel := context.WithTimeout(ctx, remaining)
		err := confirm(callContext)
		cancel()
		switch {
		case err == nil:
			confirmedAt = requestedAt
			dueAt = time.Now().Add(getDelay())
		case isTransient(err) && ttl-c.measureAge(confirmedAt) > leaseRetryDelay:
			dueAt = time.Now().Add(leaseRetryDelay)
		default:
			return fmt.Errorf("%w: %w", ErrSessionEnded, err)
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

// getRenewalLead returns how long before getRenewalTime to renew, if the last renewal has taken duration. A failover
// can interrupt one such renewal, and is followed by another. The lead at most doubles the rate of renewals.
func getRenewalLead(ttl, duration time.Duration) time.Duration {
	if ttl <= failoverDuration {
		return 0
	}
	interval := ttl / renewalsPerTTL
	missing := failoverDuration + 2*duration - (ttl - interval)
	return min(max(missing, 0), interval/2).Truncate(renewalAlignment)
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
