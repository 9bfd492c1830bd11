package proxy

import (
	"cmp"
	"context"
	"errors"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const (
	defaultTTL = 10 * time.Second
	// A stream ends a tenth of the TTL, and at most maxEndMargin, before its lease can expire.
	maxEndMargin = 500 * time.Millisecond
	// heartbeatsPerTTL responses are sent in each TTL, and at least one in maxHeartbeatInterval.
	heartbeatsPerTTL     = 4
	maxHeartbeatInterval = 5 * time.Second
)

// holdService implements Proxy.
type holdService struct {
	cutlinev1.UnimplementedProxyServer
	server *Server
}

// holder is a client.Session or a client.Lock.
type holder interface {
	GetContext() context.Context
	GetRemainingTime() time.Duration
	StopRenewing()
	Close(context.Context) error
}

func convertTTL(milliseconds uint64) (time.Duration, *cutlinev1.Error) {
	milliseconds = cmp.Or(milliseconds, uint64(defaultTTL.Milliseconds()))
	return time.Duration(milliseconds) * time.Millisecond, cutlinev1.ValidateTTL(milliseconds, cutlinev1.MinLeaseTTL)
}

func (s *holdService) HoldLease(request *cutlinev1.HoldLeaseRequest, stream cutlinev1.Proxy_HoldLeaseServer) error {
	ttl, invalidTTL := convertTTL(request.TtlMs)
	if failure := cmp.Or(invalidTTL, cutlinev1.CheckKnownFields(request)); failure != nil {
		return failure
	}
	session, err := s.server.store.OpenSession(stream.Context(), ttl)
	if err != nil {
		return err
	}
	return s.holdUntilEnd(stream.Context(), session, ttl, func(remainingMs uint64) error {
		return stream.Send(&cutlinev1.HoldLeaseResponse{Lease: int64(session.Lease), RemainingMs: remainingMs})
	})
}

func (s *holdService) HoldLock(request *cutlinev1.HoldLockRequest, stream cutlinev1.Proxy_HoldLockServer) error {
	ttl, invalidTTL := convertTTL(request.TtlMs)
	put := cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: request.Key, Value: request.Value}
	if failure := cmp.Or(invalidTTL, put.Validate(), cutlinev1.CheckKnownFields(request)); failure != nil {
		return failure
	}
	// A stream may keep its value for as long as it waits.
	reservation, reservedBytes := s.server.memory.UnaryInput.OpenShare(s), 0
	if !reservation.ResizeReservation(&reservedBytes, len(request.Value)) {
		return newLimitError(reservation.GetLimitBytes(), "bytes for the values of locks")
	}
	defer reservation.ResizeReservation(&reservedBytes, 0)
	lock, err := s.acquireLock(stream.Context(), request, ttl)
	if err != nil {
		return err
	}
	token := &cutlinev1.FencingToken{Lease: int64(lock.Token.Lease), Key: request.Key, Revision: lock.Token.Revision}
	return s.holdUntilEnd(stream.Context(), lock, ttl, func(remainingMs uint64) error {
		return stream.Send(&cutlinev1.HoldLockResponse{Token: token, RemainingMs: remainingMs})
	})
}

// acquireLock implements HoldLockRequest.wait_ms.
func (s *holdService) acquireLock(ctx context.Context, request *cutlinev1.HoldLockRequest, ttl time.Duration) (*client.Lock, error) {
	store, key := s.server.store, string(request.Key)
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var heldErr error
	if request.WaitMs != nil {
		// A deadline would also become the timeout of each request of the wait.
		timer := time.AfterFunc(time.Duration(min(*request.WaitMs, uint64(cutlinev1.MaxTTL.Milliseconds())))*time.Millisecond, cancel)
		defer timer.Stop()
		// However short the wait is, it does not interrupt the first attempt.
		lock, err := store.TryAcquireLock(ctx, key, request.Value, ttl)
		if !errors.Is(err, client.ErrConditionFailed) && !isTransient(err) {
			return lock, err
		}
		heldErr = err
	}
	for waitContext.Err() == nil {
		lock, err := store.AcquireLock(waitContext, key, request.Value, ttl)
		if !isTransient(err) {
			return lock, err
		}
		select {
		case <-waitContext.Done():
		case <-time.After(retryDelay):
		}
	}
	return nil, cmp.Or(heldErr, newUnavailableError("waiting for the lock %q: %v", key, ctx.Err()))
}

func isTransient(err error) bool {
	return errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrOutcomeUnknown)
}

// holdUntilEnd sends the responses of a stream with ctx, and returns why it has ended. Only a caller that has ended the
// stream is known to have stopped its work. In any other case the lease is left to expire, because a revocation would let
// the next holder start before this one has read the end of its stream.
func (s *holdService) holdUntilEnd(ctx context.Context, held holder, ttl time.Duration, send func(remainingMs uint64) error) error {
	hasResponded := false
	err := sendHeartbeats(ctx, held, ttl, func(remainingMs uint64) error {
		hasResponded = true
		return send(remainingMs)
	})
	held.StopRenewing()
	if hasCallerEnded := ctx.Err() != nil && !errors.Is(context.Cause(ctx), errStopping); hasCallerEnded || !hasResponded {
		s.server.revocations.Go(func() {
			if err := held.Close(context.Background()); err != nil {
				s.server.metrics.failedRevocations.Inc() // The lease expires by itself.
			}
		})
	}
	return err
}

// sendHeartbeats returns an error once ctx or held has ended, or the lease could expire within the margin of ttl.
func sendHeartbeats(ctx context.Context, held holder, ttl time.Duration, send func(remainingMs uint64) error) error {
	margin := min(ttl/10, maxEndMargin)
	for {
		remaining, cause := held.GetRemainingTime(), context.Cause(held.GetContext())
		switch {
		case ctx.Err() != nil:
			return newUnavailableError("%v", ctx.Err())
		case remaining <= margin || isTransient(cause):
			return newUnavailableError("the cluster has confirmed nothing for %v, so the lease with a TTL of %v may soon expire",
				(ttl - remaining).Round(time.Millisecond), ttl)
		case cutlinev1.FindError(cause) != nil:
			return cause
		case cause != nil:
			// The key of the lock has another holder.
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "%v", cause)
		}
		if err := send(uint64(remaining.Milliseconds())); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-held.GetContext().Done():
		case <-time.After(min(held.GetRemainingTime()-margin, ttl/heartbeatsPerTTL, maxHeartbeatInterval)):
		}
	}
}

func newUnavailableError(format string, arguments ...any) error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)
}
