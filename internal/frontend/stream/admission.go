package stream

import (
	"cmp"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/gateway"
)

const (
	// A session is not read while it has MaxStreamOperations operations, or maxStreamBytes bytes of
	// requests and results, that are not yet answered.
	MaxStreamOperations = 16 << 10
	maxStreamBytes      = 16 << 20
	// Beyond maxLoopOperations running operations, which take a saturated loop about maxLoopDelay, requests are
	// refused before they cost anything but their decoding.
	maxLoopOperations = 24 << 10
	maxLoopDelay      = 100 * time.Millisecond
	// An overloaded loop still takes the operations of principals with fewer than minorPrincipalOperations
	// running ones, up to maxLoopOperations more. The load that is shed is then that of the principals who cause it.
	minorPrincipalOperations = maxLoopOperations / 32
)

// isFull reports whether the carrier must stop reading requests.
func (s *session) isFull() bool {
	return s.runningCount+s.responses.resultCount >= MaxStreamOperations ||
		s.runningBytes+s.responses.sizeBytes >= maxStreamBytes
}

func (l *clientLoop) isOverloaded() bool {
	return l.runningCount >= maxLoopOperations && l.runningCount >= l.getMaxOperations()
}

// getMaxOperations adds the operations that a saturated loop has in transit, because they do not wait for the loop.
func (l *clientLoop) getMaxOperations() int {
	return int(maxLoopOperations * (maxLoopDelay + l.server.config.Status.GetTransitDelay()) / maxLoopDelay)
}

// admitOperations returns those operations of a request of messageBytes that may start, in the memory of
// operations. It answers the others with a refusal.
func (s *session) admitOperations(operations []*cutlinev1.Operation, messageBytes int) []*cutlinev1.Operation {
	if s.loop.isOverloaded() && !s.isExemptFromShedding(len(operations)) {
		s.loop.server.shedCount.Add(uint64(len(operations)))
		refusal := &cutlinev1.Result{Error: gateway.ErrNodeOverloaded}
		for _, operation := range operations {
			refusal.Id = operation.Id
			s.addRefusal(refusal)
		}
		return nil
	}
	if failure := ValidateBatch(len(operations), messageBytes); failure != nil {
		failure = cmp.Or(s.caller.ChargeInvalidCall(messageBytes), failure)
		for _, operation := range operations {
			s.addRefusal(&cutlinev1.Result{Id: operation.Id, Error: cmp.Or(operation.Validate(), failure)})
		}
		return nil
	}
	if checkAccess := s.loop.server.config.CheckRestoreAccess; checkAccess != nil {
		if refusal := checkAccess(s.restoreAttempt); refusal != nil {
			for _, operation := range operations {
				s.addRefusal(&cutlinev1.Result{Id: operation.Id, Error: refusal})
			}
			return nil
		}
	}
	s.meter.startedCount.Add(uint64(len(operations)))
	if s.caller != nil {
		operations = s.caller.AdmitOperations(operations, s.addRefusal)
		s.chargeCaller(s.runningCount + len(operations))
	}
	return operations
}

// chargeCaller sets this session's share of the pending operations of its principal. All loops share that
// counter, so it changes once for each request or turn, and not for each operation.
func (s *session) chargeCaller(pendingCount int) {
	if s.caller != nil && pendingCount != s.chargedCount {
		s.caller.AddPending(pendingCount - s.chargedCount)
		s.chargedCount = pendingCount
	}
}

// isExemptFromShedding requires that the loop is overloaded. Without principals, a session is exempt while
// it has less than a quarter of an equal share, including its operationCount new operations.
func (s *session) isExemptFromShedding(operationCount int) bool {
	switch {
	case s.loop.runningCount >= s.loop.getMaxOperations()+maxLoopOperations:
		return false
	case s.caller != nil:
		return s.caller.AddPending(0) < minorPrincipalOperations
	default:
		heldCount := s.runningCount + operationCount
		return heldCount < minorPrincipalOperations && 4*heldCount*s.loop.busySessionCount < s.loop.runningCount
	}
}
