package stream

import (
	"context"

	"github.com/muralto/cutline/internal/frontend/access"
)

// setCaller makes the session check the operations of caller, unless that is nil. It must
// precede the first request.
func (s *session) setCaller(caller *access.Caller) {
	if s.caller = caller; caller != nil {
		s.stopWatches = append(s.stopWatches, context.AfterFunc(caller.Trusted, func() { s.endRequests(access.ErrNotTrusted) }))
	}
}

// While a dispatcher is overloaded, it still takes the operations of principals with fewer than
// minorPrincipalOperations unanswered ones, up to twice its limit. The load that is shed is
// then that of the principals who cause it.
const minorPrincipalOperations = maxDispatchedOperations / 32

// isExemptFromShedding requires that d is overloaded. Without principals, a session is exempt while it has
// less than a quarter of an equal share, including its operationCount new operations.
func (d *dispatcher) isExemptFromShedding(source *session, operationCount int) bool {
	usedCount := d.usedCount.Load()
	switch {
	case usedCount >= 2*maxDispatchedOperations:
		return false
	case source.caller != nil:
		return source.caller.AddPending(0) < minorPrincipalOperations
	default:
		heldCount := int64(source.getRunningCount() + operationCount)
		return heldCount < minorPrincipalOperations && 4*heldCount*d.busySessionCount.Load() < usedCount
	}
}
