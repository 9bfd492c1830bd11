package client

import (
	"cmp"
	"context"
	"iter"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// ListAuditRecords yields the pages of the administrative changes that match request, oldest first. They include every
// change that was acknowledged before the call, except those in the Gaps of a page. request may be nil, and its Limit
// applies to each page. An error ends the iteration.
func (c *Client) ListAuditRecords(
	ctx context.Context, request *cutlinev1.ListAuditRecordsRequest,
) iter.Seq2[*cutlinev1.ListAuditRecordsResponse, error] {
	const method = cutlinev1.Diagnostics_ListAuditRecords_FullMethodName
	return func(yield func(*cutlinev1.ListAuditRecordsResponse, error) bool) {
		next := cmp.Or(request.CloneVT(), new(cutlinev1.ListAuditRecordsRequest))
		for {
			page, err := callDiagnostics[cutlinev1.ListAuditRecordsResponse](ctx, c, method, next)
			if !yield(page, err) || !page.GetHasMore() {
				return
			}
			next.AfterNumber = page.Records[len(page.Records)-1].Number
		}
	}
}

// GetTopLoad returns the keys and the principals with the most operations in the last seconds, estimated from samples.
// request may be nil.
func (c *Client) GetTopLoad(
	ctx context.Context, request *cutlinev1.GetTopLoadRequest,
) (*cutlinev1.GetTopLoadResponse, error) {
	const method = cutlinev1.Diagnostics_GetTopLoad_FullMethodName
	request = cmp.Or(request, new(cutlinev1.GetTopLoadRequest))
	return callDiagnostics[cutlinev1.GetTopLoadResponse](ctx, c, method, request)
}

// ListSlowRequests returns the slowest operations that the nodes have recorded, with their time in each stage.
// request may be nil.
func (c *Client) ListSlowRequests(
	ctx context.Context, request *cutlinev1.ListSlowRequestsRequest,
) (*cutlinev1.ListSlowRequestsResponse, error) {
	const method = cutlinev1.Diagnostics_ListSlowRequests_FullMethodName
	request = cmp.Or(request, new(cutlinev1.ListSlowRequestsRequest))
	return callDiagnostics[cutlinev1.ListSlowRequestsResponse](ctx, c, method, request)
}

func callDiagnostics[Response any](
	ctx context.Context, c *Client, method string, request interface{ Validate() *cutlinev1.Error },
) (*Response, error) {
	if failure := request.Validate(); failure != nil {
		return nil, ConvertError(failure)
	}
	return callUnary[Response](ctx, c, method, request)
}
