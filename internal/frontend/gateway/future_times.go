package gateway

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/clock"
)

// getMaxRevisionLead returns how far the after_revision of an operation may be ahead of cluster time before the
// operation waits. An advance, which reads and watches of a future revision send, waits until that time has come.
// Otherwise any reader could make a cell assign revisions ahead of all clocks.
func getMaxRevisionLead(operationType cutlinev1.OperationType) int64 {
	if operationType == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE {
		return 0
	}
	if operationType == cutlinev1.OperationDecide {
		// The home may be ahead of this node. If it is not, its leader must know that the coordinator waits.
		return clock.MaxSkew
	}
	return clock.MaxRevisionLead
}

// getMinDeadlineLead returns the lowest timeout, in microseconds, from which a node derives the deadline of a write.
// Leaders release and repair leases with short timeouts, so those steps would otherwise have expired in each cell of a
// region that is ahead. They are idempotent, and harmless up to the deadline of a call with cutlinev1.MaxTimeout.
func getMinDeadlineLead(operationType cutlinev1.OperationType) int64 {
	if operationType == cutlinev1.OperationReleaseKeys || operationType == cutlinev1.OperationAttachToLease {
		return clock.MaxSkew
	}
	return 0
}

// selectFutureTimeCode returns the code for a time of a caller that is more than maxLead ahead of cluster time. Cluster time is behind
// after a suspend until a peer answers, so that time is invalid only if it is also that far ahead of the wall clock.
func (g *Gateway) selectFutureTimeCode(requested, maxLead int64) cutlinev1.ErrorCode {
	if requested > g.config.Endpoint.GetWallTime()+maxLead {
		return cutlinev1.ErrorCode_ERROR_CODE_INVALID
	}
	return codeUnavailable
}

// checkDowntime refuses a write whose revision may be days before its real time. Reads need advances, and the steps of a
// transaction follow the check of its request.
func (g *Gateway) checkDowntime(operation *cutlinev1.Operation) *cutlinev1.Error {
	downtime := g.config.GetUnconfirmedDowntime()
	if downtime == 0 || !operation.Type.IsWrite() || operation.Type == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE || operation.Type.IsCommitStep() {
		return nil
	}
	return cutlinev1.Errorf(codeUnavailable, "the cluster has started with wall clocks that are %v ahead of its recorded time; "+
		"correct them, or if they are right, restart one node with --accept-time", downtime.Round(time.Hour))
}
