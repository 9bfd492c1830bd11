package client

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// The levels of a grant. Each includes the lower ones.
const (
	LevelRead  = cutlinev1.AccessLevel_ACCESS_LEVEL_READ
	LevelWrite = cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE
	LevelAdmin = cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN
)

// UpdateAccess applies all changes of request, or none. Every node enforces them when it
// returns, except pendingNodes, which do at their next fetch from the root: 1 to 60 s after they reach it,
// depending on the size of their region. A request that deletes or lowers a grant fails
// with ErrOutcomeUnknown while any node has not saved it, although the reachable nodes enforce it.
func (c *Client) UpdateAccess(ctx context.Context, request *cutlinev1.UpdateAccessRequest) (pendingNodes []string, err error) {
	if failure := request.Validate(); failure != nil {
		return nil, ConvertError(failure)
	}
	response, err := callChange[cutlinev1.UpdateAccessResponse](ctx, c, cutlinev1.Access_UpdateAccess_FullMethodName, request)
	return response.GetPendingNodes(), err
}

// SetGrant gives principal level on the keys with prefix; see UpdateAccess.
func (c *Client) SetGrant(ctx context.Context, principal, prefix string, level cutlinev1.AccessLevel) (pendingNodes []string, err error) {
	return c.UpdateAccess(ctx, &cutlinev1.UpdateAccessRequest{Grants: []*cutlinev1.Grant{{Principal: principal, Prefix: []byte(prefix), Level: level}}})
}

// DeleteGrant removes the grant with exactly this prefix, or returns ErrNotFound; see UpdateAccess.
func (c *Client) DeleteGrant(ctx context.Context, principal, prefix string) (pendingNodes []string, err error) {
	return c.SetGrant(ctx, principal, prefix, cutlinev1.AccessLevel_ACCESS_LEVEL_NONE)
}

// SetRateLimit bounds the operations, or KiB, per second that each node accepts from principal.
// The principal "*" is the default, and a rate of 0 removes the limit; see UpdateAccess.
func (c *Client) SetRateLimit(ctx context.Context, principal string, rate uint32) (pendingNodes []string, err error) {
	return c.UpdateAccess(ctx, &cutlinev1.UpdateAccessRequest{Limits: []*cutlinev1.RateLimit{{Principal: principal, Rate: rate}}})
}

// ListAccess returns the caller's own grants and limits, and those that it may change. If
// principal is not empty, it returns only those of principal, and the default limit.
func (c *Client) ListAccess(ctx context.Context, principal string) (*cutlinev1.ListAccessResponse, error) {
	return callUnary[cutlinev1.ListAccessResponse](ctx, c, cutlinev1.Access_ListAccess_FullMethodName, &cutlinev1.ListAccessRequest{Principal: principal})
}
