package etcdapi

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// isolationTimeout is how long a call stays on a node that cannot reach its cell. An election does not count.
	isolationTimeout       = 2 * time.Second
	isolationCheckInterval = isolationTimeout / 4
)

// cancelOnIsolation returns a context that also ends once Backend.MayReachLeader has been false for isolationTimeout.
func (c *call) cancelOnIsolation(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	backend, prefix := c.service.backend, c.target.Prefix
	// Most requests end before the first check, and so need no goroutine.
	timer := time.AfterFunc(isolationCheckInterval, func() {
		defer cancel()
		// The checks are counted, so that a pause of this node is no isolation.
		for isolatedTime := time.Duration(0); ; {
			if isolatedTime += isolationCheckInterval; backend.MayReachLeader(prefix) {
				isolatedTime = 0
			} else if isolatedTime >= isolationTimeout {
				return
			}
			select {
			case <-time.After(isolationCheckInterval):
			case <-ctx.Done():
				return
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// executeUnlessIsolated gives up early on an isolated node, so that the client repeats its call on another one.
func (c *call) executeUnlessIsolated(ctx context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	backend := c.service.backend
	if findSessionCall(ctx) != nil && !requiresLeader(ctx) {
		return backend.Execute(ctx, operation) // A waiter for a lock keeps its position.
	}
	if !backend.MayReachLeader(c.target.Prefix) {
		// At a deadline, unlike at a cancellation, the backend knows whether it has sent a write.
		limited, cancel := context.WithTimeout(ctx, isolationTimeout)
		defer cancel()
		// The backend may still use an operation after a failure.
		result, err := backend.Execute(limited, proto.CloneOf(operation))
		isRefused := cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
		if !isRefused || ctx.Err() != nil || !backend.MayReachLeader(c.target.Prefix) {
			return result, err
		}
	}
	ctx, cancel := c.cancelOnIsolation(ctx)
	defer cancel()
	return backend.Execute(ctx, operation)
}
