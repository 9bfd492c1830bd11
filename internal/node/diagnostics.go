package node

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// ListAuditRecords returns a page of the root's audit log. done runs once, on any goroutine.
func (n *Node) ListAuditRecords(
	request *cutlinev1.ListAuditRecordsRequest, timeout time.Duration,
	done func(*cutlinev1.ListAuditRecordsResponse, error),
) {
	n.Root.ListAuditRecords(request, timeout, done)
}

// GetTopLoad is tracing.Service.GetTopLoad.
func (n *Node) GetTopLoad(
	request *cutlinev1.GetTopLoadRequest, timeout time.Duration, done func(*cutlinev1.GetTopLoadResponse, error),
) {
	n.traces.GetTopLoad(request, timeout, done)
}

// ListSlowRequests is tracing.Service.ListSlowRequests.
func (n *Node) ListSlowRequests(
	request *cutlinev1.ListSlowRequestsRequest, timeout time.Duration,
	done func(*cutlinev1.ListSlowRequestsResponse, error),
) {
	n.traces.ListSlowRequests(request, timeout, done)
}
