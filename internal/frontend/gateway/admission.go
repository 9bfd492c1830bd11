package gateway

import (
	"time"

	"golang.org/x/sys/cpu"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

// ConnectionShift is the position of the bits in the ID of an operation with which a front end may name
// the connection. Admission is fair among principals, and without them among these connections.
const ConnectionShift = 48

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
	// nextLargeRetryAt requires the mutex of the retry queue.
	nextLargeRetryAt time.Duration
}

// GetRequestBytes returns an estimate of the memory of the admitted operations.
func (g *Gateway) GetRequestBytes() int64 {
	return g.admission.reads.GetAdmittedBytes() + g.admission.writes.GetAdmittedBytes()
}

// selectAdmission returns the admission of c, and the window of its cell in it.
func (c *call) selectAdmission() (*flow.Admission, *flow.Window) {
	if c.operation.Type.IsWrite() {
		return &c.gateway.admission.writes, &c.route.windows.writes
	}
	return &c.gateway.admission.reads, &c.route.windows.reads
}

// acquireCredits returns the refusal of c, or nil. finishCall releases what it has acquired.
func (b *batch) acquireCredits(c *call) *cutlinev1.Error {
	if c.peerQuotaBytes != 0 {
		c.route.windows.writes.RecordPeerQuota(int64(c.peerQuotaBytes), b.now)
	}
	if refusal := b.checkQueueDelay(c); refusal != nil {
		return refusal
	}
	if valueBytes := len(c.operation.Value); valueBytes >= minLargeValueBytes && c.scope == scopeOrigin {
		if refusal := c.gateway.largeWrites.reserveBytes(valueBytes, b.now); refusal != nil {
			return refusal
		}
		c.reservedBytes = int32(valueBytes)
	}
	return nil
}

// checkQueueDelay applies to the first node that c reaches in the region of its cell. The distance between
// regions would look like a queue.
func (b *batch) checkQueueDelay(c *call) *cutlinev1.Error {
	isAdvance := c.operation.Type == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE
	if c.scope == scopeReplica || !c.isForeground() || isAdvance {
		return nil
	}
	admission, window := c.selectAdmission()
	request := flow.AdmissionRequest{
		Cell:      window,
		SizeBytes: c.getSizeBytes() - callOverheadBytes,
		Source:    c.operation.Principal,
		Random:    hashCall(b.now, c.id),
		// Only a FrontEnd has a reader. It serves frames, which the Go client uses.
		IsRetried: b.reader != nil,
	}
	if request.Source == 0 {
		request.Source = uint32(c.id >> ConnectionShift)
	}
	credit, decision := admission.AdmitRequest(request, b.now)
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

// releaseCredits returns what acquireCredits has acquired for c, which ends with result.
func (c *call) releaseCredits(result *cutlinev1.Result) {
	if c.reservedBytes > 0 {
		c.gateway.largeWrites.releaseBytes(int(c.reservedBytes))
	}
	if c.credit.IsHeld() {
		admission, _ := c.selectAdmission()
		if c.operation.Type.IsWrite() {
			admission.SetSyncLatency(c.gateway.config.Endpoint.GetSpeedStatus().MedianSyncLatency)
		}
		admission.ReleaseCredit(c.credit, result.Revision != 0, c.gateway.config.Clock.GetElapsed())
	}
}
