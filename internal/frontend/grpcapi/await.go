package grpcapi

import (
	"context"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// maxDeadlineMargin bounds the part of a call's time that is reserved for its response.
const maxDeadlineMargin = 500 * time.Millisecond

// getTimeout returns how long a backend may try, so that its refusal arrives before
// the deadline of ctx.
func getTimeout(ctx context.Context) time.Duration {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return cutlinev1.DefaultTimeout
	}
	remaining := time.Until(deadline)
	return min(max(remaining-min(remaining/4, maxDeadlineMargin), time.Millisecond), cutlinev1.MaxTimeout)
}

func newStoppingError() error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is stopping")
}

// backendCall starts a request on backend, which calls done once.
type backendCall[Value any] func(backend *storeBackend, done func(Value, error))

// awaitRead runs a request without side effects. It is refused if ctx ends or the
// server stops first.
func awaitRead[Value any](ctx context.Context, s *Server, start backendCall[Value]) (Value, error) {
	return awaitOutcome(ctx, s, s.stopping.Done(), cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, start)
}

// awaitChange runs a request with side effects. Its outcome is unknown if ctx ends first.
func awaitChange[Value any](ctx context.Context, s *Server, start backendCall[Value]) (Value, error) {
	return awaitOutcome(ctx, s, nil, cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, start)
}

func awaitOutcome[Value any](
	ctx context.Context, s *Server, stopping <-chan struct{}, cancellationCode cutlinev1.ErrorCode, start backendCall[Value],
) (value Value, err error) {
	backend, err := s.getCallBackend(ctx)
	if err != nil {
		return value, err
	}
	type outcome struct {
		value Value
		err   error
	}
	outcomes := make(chan outcome, 1)
	start(backend, func(value Value, err error) {
		if err == nil {
			err = reserveResult(ctx, value)
		}
		if err != nil {
			outcomes <- outcome{err: err}
			return
		}
		outcomes <- outcome{value: value}
	})
	select {
	case finished := <-outcomes:
		if finished.err != nil {
			return value, cutlinev1.ConvertError(finished.err)
		}
		return finished.value, nil
	case <-stopping:
		return value, newStoppingError()
	case <-ctx.Done():
		return value, cutlinev1.Errorf(cancellationCode, "%v", ctx.Err())
	}
}
