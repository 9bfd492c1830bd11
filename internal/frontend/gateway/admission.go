package gateway

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/flow"
)

var (
	errCellOverloaded = &cutlinev1.Error{
		Code:         cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
		Message:      "too many operations are waiting for the cell of the key",
		RetryAfterMs: 50,
	}
	// ErrNodeOverloaded is shared by all results, and must not be modified.
	ErrNodeOverloaded = &cutlinev1.Error{
		Code:         cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
		Message:      "the node is overloaded",
		RetryAfterMs: 50,
		NodeWide:     true,
	}
)

// nodeAdmission separates reads from writes, because a slow disk delays only writes.
type nodeAdmission struct {
	_             cpu.CacheLinePad
	reads, writes flow.Admission
}

// cellWindows outlives the routes of its cell.
type cellWindows struct {
	reads, writes flow.Window
	// nextLargeRetryAt is an elapsed time.
	nextLargeRetryAt atomic.Int64
	freshness        cellFreshness
}

// GetRequestBytes returns an estimate of the memory of the admitted and the deferred operations.
func (g *Gateway) GetRequestBytes() int64 {
	return g.admission.reads.GetAdmittedBytes() + g.admission.writes.GetAdmittedBytes() + g.deferredBytes.Load()
}

// GetTransitDelay returns the time that the congestion of the network may add to an operation.
func (g *Gateway) GetTransitDelay() time.Duration { return g.config.Endpoint.GetTransitDelay() }

// selectAdmission returns the admission of c, and the window of its cell in it.
func (c *call) selectAdmission() (*flow.Admission, *flow.Window) {
	if c.operation.Type.IsWrite() {
		return &c.front.gateway.admission.writes, &c.route.windows.writes
	}
	return &c.front.gateway.admission.reads, &c.route.windows.reads
}

// acquireCredits returns the refusal of c, or nil. finishCall releases what it has acquired.
func (f *FrontEnd) acquireCredits(c *call) *cutlinev1.Error {
	if refusal := f.checkQueueDelay(c); refusal != nil {
		return refusal
	}
	if valueBytes := len(c.operation.Value); valueBytes >= minLargeValueBytes && c.scope == scopeOrigin {
		if refusal := c.front.gateway.largeWrites.reserveBytes(valueBytes, f.now); refusal != nil {
			return refusal
		}
		c.reservedBytes = int32(valueBytes)
	}
	return nil
}

// checkQueueDelay applies to the first node that c reaches in the region of its cell. The distance between
// regions would look like a queue.
func (f *FrontEnd) checkQueueDelay(c *call) *cutlinev1.Error {
	if c.scope == scopeReplica || !c.isForeground() || replica.IsNodeAdvance(c.operation) {
		return nil
	}
	// A transaction is admitted with its Prepares. Refusing a later step would only keep their keys locked.
	if c.operation.Type.IsCommitStep() && c.operation.Type != cutlinev1.OperationPrepare {
		return nil
	}
	// The streams of a loop bound their own operations, and a get waits for nothing but that loop and its peers.
	if c.isStreamed && c.operation.Type == cutlinev1.OperationType_OPERATION_TYPE_GET {
		return nil
	}
	admission, window := c.selectAdmission()
	request := flow.AdmissionRequest{
		Cell:         window,
		SizeBytes:    len(c.operation.Key) + len(c.operation.End) + len(c.operation.Value),
		Source:       c.operation.Principal,
		Random:       c.random,
		IsRetried:    c.isStreamed,
		IsDeferrable: !c.isStreamed && c.scope == scopeOrigin && isDeferrable(c.operation.Type),
	}
	if request.Source == 0 {
		request.Source = uint32(c.caller.Connection)
	}
	credit, decision := admission.AdmitRequest(request, f.now)
	if decision == flow.NodeOverloaded && c.operation.Type.IsWrite() {
		f.gateway.config.Replicas.RecordOverload(f.now)
	}
	switch {
	case decision == flow.Admitted:
		c.credit = credit
		return nil
	case decision == flow.NodeOverloaded && c.scope == scopeOrigin:
		return ErrNodeOverloaded
	default:
		return errCellOverloaded
	}
}

// releaseCredits returns what acquireCredits has acquired for c.
func (c *call) releaseCredits(isServed bool) {
	if c.reservedBytes > 0 {
		c.front.gateway.largeWrites.releaseBytes(int(c.reservedBytes))
	}
	if c.credit.IsHeld() {
		admission, _ := c.selectAdmission()
		if c.operation.Type.IsWrite() {
			admission.SetSyncLatency(c.front.config.Endpoint.GetSpeedStatus().MedianSyncLatency)
		}
		admission.SetTransitDelay(c.front.config.Endpoint.GetTransitDelay())
		admission.ReleaseCredit(c.credit, isServed, c.front.config.Clock.GetElapsed())
	}
}
